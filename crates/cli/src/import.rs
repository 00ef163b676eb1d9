//! `embank import`.

use anyhow::{Result, ensure};
use embank_admin::{IdSource, ImportOptions};
use embank_rows::{Optimizer, Storage};
use indicatif::HumanCount;
use serde_json::json;

use crate::checkpoint::TransferArgs;

/// Make a table from a safetensors file, a list of such parts, or an export
///
/// A file with no tensor that could hold ids gives rows 0, 1, 2 and so on, as in an nn.Embedding. The optimizer's state
/// comes from tensors such as `state.sum`, which `embank export --state` writes. Without them it starts afresh.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank import 127.0.0.1:7400 ads ./serving/ads
  embank import 127.0.0.1:7400 items model.safetensors --tensor items.weight --optimizer adagrad --lr 0.01
  embank import 127.0.0.1:7400 users ./users --parts 'part-{0..63}.safetensors' --optimizer adagrad --lr 0.01")]
pub(crate) struct Args {
    /// The files to read from a folder that has no index, in the order of their rows. Quote a range such as
    /// 'part-{0..63}.safetensors', or repeat the flag
    #[arg(long, value_name = "NAMES")]
    parts: Option<Vec<String>>,
    /// Which tensor holds the weights [default: `weights`, or the only matrix]
    #[arg(long, value_name = "NAME")]
    tensor: Option<String>,
    /// Which tensor holds the rows' ids [default: `ids`]
    #[arg(long, value_name = "NAME")]
    ids: Option<String>,
    /// Number the rows 0, 1, 2 and so on, whatever else the file holds
    #[arg(long, conflicts_with = "ids")]
    no_ids: bool,
    // Off by default: see `ImportOptions` in crates/admin/src/import/files.rs.
    /// Start the optimizer afresh, whatever state the files hold
    #[arg(long)]
    no_state: bool,
    /// How the table will be trained [default: as the exported one was]
    #[arg(long, value_name = "KIND", requires = "lr")]
    optimizer: Option<OptimizerKind>,
    /// That optimizer's learning rate
    #[arg(long, value_name = "RATE", requires = "optimizer")]
    lr: Option<f32>,
    // This and the two penalties below are off by default: see `Optimizer` in crates/rows/src/optimizer.rs.
    /// That optimizer's decay of the rows in use, unless it is FTRL [default: 0]
    #[arg(long, value_name = "FACTOR", requires = "optimizer")]
    weight_decay: Option<f32>,
    /// FTRL's L1 penalty, which makes values exactly zero [default: 0]
    #[arg(long, value_name = "FACTOR", requires = "optimizer")]
    l1: Option<f32>,
    /// FTRL's L2 penalty [default: 0]
    #[arg(long, value_name = "FACTOR", requires = "optimizer")]
    l2: Option<f32>,
    /// How the servers keep the values: f32, or int16 to save memory [default: as exported, or else f32]
    #[arg(long, value_name = "TYPE")]
    storage: Option<Storage>,
    // Off by default: see `ImportOptions` in crates/admin/src/import/files.rs.
    /// Replace a live table of this name
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    transfer: TransferArgs,
    /// The new table's name
    #[arg(help_heading = None)]
    table: String,
    /// A .safetensors file, the folder of an export, or that of the --parts; any may be on S3
    #[arg(help_heading = None)]
    url: String,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum OptimizerKind {
    Sgd,
    Adagrad,
    RowwiseAdagrad,
    Adam,
    Ftrl,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let optimizer = args.optimizer.zip(args.lr).map(|(kind, lr)| args.optimizer(kind, lr)).transpose()?;
    let ids = match args.ids {
        Some(name) => IdSource::Tensor(name),
        None if args.no_ids => IdSource::Positions,
        None => IdSource::Usual,
    };
    let options = ImportOptions {
        optimizer,
        init: None,
        storage: args.storage,
        tensor: args.tensor,
        parts: args.parts,
        ids,
        no_state: args.no_state,
        overwrite: args.overwrite,
    };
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

impl Args {
    /// The settings that have no flag are the defaults of Python's classes.
    fn optimizer(&self, kind: OptimizerKind, lr: f32) -> Result<Optimizer> {
        if matches!(kind, OptimizerKind::Ftrl) {
            ensure!(self.weight_decay.is_none(), "FTRL has no --weight-decay: give it --l1 or --l2");
        } else {
            ensure!(self.l1.or(self.l2).is_none(), "--l1 and --l2 are for FTRL: use --weight-decay");
        }
        let [weight_decay, l1, l2] = [self.weight_decay, self.l1, self.l2].map(Option::unwrap_or_default);
        let (eps, initial_accumulator) = (Optimizer::ADAGRAD_EPS, Optimizer::INITIAL_ACCUMULATOR);
        let [beta1, beta2] = Optimizer::ADAM_BETAS;
        Ok(match kind {
            OptimizerKind::Sgd => Optimizer::Sgd { lr, weight_decay },
            OptimizerKind::Adagrad => Optimizer::Adagrad { lr, eps, initial_accumulator, weight_decay },
            OptimizerKind::RowwiseAdagrad => {
                Optimizer::RowwiseAdagrad { lr, eps, initial_accumulator, weight_decay }
            }
            OptimizerKind::Adam => Optimizer::Adam {
                lr,
                beta1,
                beta2,
                eps: Optimizer::ADAM_EPS,
                weight_decay,
                corrects_eps: false,
                decays_first: false,
                skips_correction: false,
            },
            OptimizerKind::Ftrl => Optimizer::Ftrl { lr, l1, l2, beta: eps, initial_accumulator },
        })
    }
}
