//! `embank import`.

use anyhow::Result;
use embank_admin::ImportOptions;
use embank_rows::Optimizer;
use indicatif::HumanCount;
use serde_json::json;

use crate::checkpoint::TransferArgs;

/// Make a table from an export, or from a matrix in a safetensors file
///
/// A file with no tensor `ids` gives rows 0, 1, 2 and so on, as in an nn.Embedding. The optimizer's state
/// starts afresh: to carry on training exactly, restore a checkpoint instead.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank import 127.0.0.1:7400 ads ./serving/ads
  embank import 127.0.0.1:7400 items model.safetensors --tensor items.weight --optimizer adagrad --lr 0.01")]
pub(crate) struct Args {
    /// Which tensor holds the weights [default: `weights`, or the only matrix]
    #[arg(long, value_name = "NAME")]
    tensor: Option<String>,
    /// How the table will be trained [default: as the exported one was]
    #[arg(long, value_name = "KIND", requires = "lr")]
    optimizer: Option<OptimizerKind>,
    /// That optimizer's learning rate
    #[arg(long, value_name = "RATE", requires = "optimizer")]
    lr: Option<f32>,
    /// Replace a live table of this name
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    transfer: TransferArgs,
    /// The new table's name
    #[arg(help_heading = None)]
    table: String,
    /// The folder of an export, or a .safetensors file; either may be on S3
    #[arg(help_heading = None)]
    url: String,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum OptimizerKind {
    Sgd,
    Adagrad,
    RowwiseAdagrad,
    Adam,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let optimizer = args.optimizer.zip(args.lr).map(|(kind, lr)| kind.with_rate(lr));
    let options = ImportOptions { optimizer, init: None, tensor: args.tensor, overwrite: args.overwrite };
    args.transfer.run(|transfers| {
        let imported = transfers.import(&args.table, &args.url, &options)?;
        let sentence = format!(
            "imported {} rows of {} values as {}",
            HumanCount(imported.rows),
            imported.dim,
            args.table
        );
        Ok((sentence, json!(imported)))
    })
}

impl OptimizerKind {
    fn with_rate(self, lr: f32) -> Optimizer {
        match self {
            Self::Sgd => Optimizer::sgd(lr),
            Self::Adagrad => Optimizer::adagrad(lr),
            Self::RowwiseAdagrad => Optimizer::rowwise_adagrad(lr),
            Self::Adam => Optimizer::adam(lr),
        }
    }
}
