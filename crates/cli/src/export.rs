//! `embank export`.

use anyhow::Result;
use embank_admin::Location;
use indicatif::HumanCount;
use serde_json::json;

use crate::checkpoint::TransferArgs;

/// Write a table's ids and weights as safetensors, for serving
///
/// Each file has the tensors `ids` (int64) and `weights` (float32); index.json, written last, lists the files.
/// Training may go on meanwhile.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank export 127.0.0.1:7400 ads ./serving/ads
  embank export 127.0.0.1:7400 ads s3://models/serving/ads-monday")]
pub(crate) struct Args {
    #[command(flatten)]
    transfer: TransferArgs,
    /// The table's name
    #[arg(help_heading = None)]
    table: String,
    /// A folder, or s3://BUCKET/PREFIX, that holds no export yet
    #[arg(help_heading = None)]
    url: String,
}

pub(crate) fn run(Args { transfer, table, url }: Args) -> Result<()> {
    let location = Location::open(&url)?;
    transfer.run(|transfers| {
        let exported = transfers.export(&table, &location)?;
        let (rows, files) = (HumanCount(exported.rows), exported.parts.len());
        Ok((format!("exported {rows} rows of {table} to {files} files in {location}"), json!(exported)))
    })
}
