//! `embank salvage`.

use std::path::PathBuf;

use anyhow::Result;
use embank_admin::{Location, Salvaged};

use crate::print_line;

/// Get the rows out of a copy of a shard that no server will use
///
/// It needs no cluster, but memory for all of the shard's rows. It writes a folder for each table, with the ids, weights
/// and optimizer's state in safetensors files, which `embank import` takes.
///
/// It reads past damaged extents, and names them. The rows that they held may then be missing, lack updates, or be
/// back after a removal. All others are exact. If the log is damaged, rows lack the updates from there on.
/// If that was during a flush, the tables that it names lack all since the flush before.
/// It changes nothing in the folder, which may be read-only.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank salvage /data/orphan-7 ./rescued")]
pub(crate) struct Args {
    /// A server's `orphan-N`, or a copy of a `shard-N` in another place
    folder: PathBuf,
    /// Where to write: a folder, or s3://BUCKET/PREFIX
    url: String,
}

pub(crate) fn run(Args { folder, url }: Args) -> Result<()> {
    let Salvaged { tables, damage } = embank_admin::salvage(&folder, &Location::open(&url)?)?;
    tables.iter().for_each(|(name, rows)| print_line(format!("{name}: {rows} rows")));
    damage.iter().for_each(|what| print_line(format!("some rows may be missing or outdated: {what}")));
    Ok(())
}
