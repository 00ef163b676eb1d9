//! `embank restore`.

use anyhow::Result;
use embank_admin::RestoreOptions;
use embank_rows::Storage;
use serde_json::json;

use crate::checkpoint::{TransferArgs, describe};

/// Load a checkpoint into a cluster of any size
///
/// Without --table this starts a new history: every running worker gets an error, and must open its tables
/// again. Tables that the checkpoint lacks keep their rows. It changes everything or nothing: the rows are loaded
/// beside the live tables, which serve until the new ones take their place, so the servers need room for both.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank restore 127.0.0.1:7400 ./checkpoints
  embank restore a:7400,b:7400 s3://models/ads --checkpoint 12 --overwrite
  embank restore 127.0.0.1:7400 ./checkpoints --table ads=trial7.ads --min-updates 100")]
pub(crate) struct Args {
    /// Which one [default: each table's latest]
    #[arg(long, value_name = "N")]
    checkpoint: Option<u64>,
    // Off by default: see `RestoreOptions` in crates/admin/src/restore.rs.
    /// Load only this table, and leave the other tables' workers running. NAME=NEW gives it another name. May be repeated
    #[arg(long = "table", value_name = "NAME")]
    tables: Option<Vec<String>>,
    // Off by default: see `RestoreOptions` in crates/admin/src/restore.rs.
    /// Replace live tables of the same names
    #[arg(long)]
    overwrite: bool,
    // Off by default: see `RestoreOptions` in crates/admin/src/restore.rs.
    /// Leave out the rows that have taken fewer optimizer steps
    #[arg(long, value_name = "N", default_value = "0")]
    min_updates: u64,
    // Off by default: see `RestoreOptions` in crates/admin/src/restore.rs.
    /// Pass the rows through this command even if the servers could read them
    #[arg(long)]
    relay: bool,
    /// How the servers keep the values of the tables that it loads: f32 or int16 [default: as saved]
    #[arg(long, value_name = "TYPE")]
    storage: Option<Storage>,
    #[command(flatten)]
    transfer: TransferArgs,
    /// A folder, or s3://BUCKET/PREFIX
    #[arg(help_heading = None)]
    url: String,
}

pub(crate) fn run(
    Args { transfer, url, checkpoint, tables, overwrite, relay, min_updates, storage }: Args,
) -> Result<()> {
    let names = |given: &String| {
        let (from, to) = given.split_once('=').unwrap_or((given, given));
        (from.into(), to.into())
    };
    let tables = tables.map(|tables| tables.iter().map(names).collect());
    transfer.run_at(&url, |transfers, location| {
        let restored = transfers.restore(
            location,
            RestoreOptions {
                checkpoint,
                tables,
                overwrite,
                relay,
                min_updates,
                storage,
                ..Default::default()
            },
        )?;
        Ok((format!("restored {}", describe(&restored)), json!(restored.summary())))
    })
}
