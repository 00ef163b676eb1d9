//! `embank salvage`.

use std::path::PathBuf;

use anyhow::Result;
use embank_admin::{Location, Salvaged};

use crate::print_line;

/// Get the rows out of a copy of a shard that no server will use
///
/// It needs no cluster, but memory for all of the shard's rows. It writes a folder for each table, with the ids, weights
/// and optimizer's state in safetensors files, and an index by which `embank import` takes them.
///
/// It reads past damaged extents, and names them. The rows that they held may then be missing, lack updates, or be
/// back after a removal. All others are exact. If the log is damaged, rows lack the updates from the first record that no copy has.
/// A table that was dropped after that comes out as `NAME@dropped`. If the files cannot tell which rows were removed after
/// that, a table comes out twice: as it was last flushed, and with the log as `NAME@unverified`.
/// It changes nothing in the folder, which may be read-only.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank salvage /data/orphan-7 ./rescued
  embank salvage /data/orphan-7 ./rescued --with /mnt/other/orphan-7")]
pub(crate) struct Args {
    /// A server's `orphan-N`, or a copy of a `shard-N` in another place
    folder: PathBuf,
    /// Where to write: a folder, or s3://BUCKET/PREFIX
    url: String,
    /// Another server's copy of the same shard. Each row then comes from whichever has it sound
    #[arg(long, value_name = "FOLDER")]
    with: Option<PathBuf>,
}

pub(crate) fn run(Args { folder, url, with }: Args) -> Result<()> {
    let folders = Vec::from_iter([folder].into_iter().chain(with));
    let Salvaged { tables, damage } = embank_admin::salvage(&folders, &Location::open(&url)?)?;
    tables.iter().for_each(|(name, rows)| print_line(format!("{name}: {rows} rows")));
    damage.iter().for_each(|what| print_line(format!("some rows may be missing or outdated: {what}")));
    Ok(())
}
