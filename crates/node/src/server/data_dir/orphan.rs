//! The map that is kept with a replica that is set aside, from which an operator builds a cluster around it.
//!
//! Unlike `embank salvage`, that keeps the rows' versions, but the orphan must be sound. Do it **on a machine that cannot
//! reach the real cluster**:
//!
//! 1. Copy the server's `identity` and `orphan-N/map` into a new folder, and `orphan-N` as `shard-N`. The server's own `map`
//!    may lack the orphan's tables. If the orphan has no `map`, restart its server, which makes one or logs why not.
//! 2. Start a server there with a new coordinator, and run `embank rewrite-map ADDRESS --without` all the other servers.
//! 3. Start a second server, on an empty folder and another `--machine`.
//! 4. After about ten seconds the status shows the other servers as dead. `embank forget` them, `embank accept-loss` every
//!    shard, and export the tables. They have the rows of shard N alone.
//!
//! The server's own map will not do for that. A restore, an import or a drop takes tables out of the catalog, and a
//! shard drops every table that its map lacks. So this one lists the tables that the replica's own files have.

use std::fs::File;
use std::io::IoSlice;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use embank_placement::{ClusterMap, MAX_MAP_BYTES};
use embank_shard::{Loader, LogEntry};
use embank_store::{Command, Completion, Disk, DiskConfig, Fs, RealFs};
use embank_wire::Catalog;

use super::{MAP_FILE, encode_map};
use crate::locked_dir::sealed_twice;

/// With less than this free, a write might wait for room, and the server with it.
const MIN_FREE_BYTES: u64 = 4 * MAX_MAP_BYTES as u64;
const READ_BYTES: usize = 4 << 20;
const DRAFT: &str = "map.draft";

/// Saves in the replica's `folder` the server's `map`, but with that replica's tables.
pub(super) fn save_map(folder: &Path, mut map: ClusterMap) -> Result<()> {
    let mut fs = RealFs::open(folder)?.keeping_open(RealFs::FEWEST_OPEN_FILES);
    ensure!(fs.free_bytes()? >= MIN_FREE_BYTES, "the disk is full: free some, and restart the server");
    let (own, mut fs) = last_catalog(fs)?;
    // A backup's log may be ahead of its server's map.
    if own.revision > map.catalog.revision {
        map.catalog = own;
    } else {
        map.catalog.tables = own.tables;
    }
    fs.create(DRAFT)?;
    fs.write(DRAFT, 0, &mut [IoSlice::new(&sealed_twice(&encode_map(&map)))])?;
    Ok(fs.publish(DRAFT, MAP_FILE)?)
}

/// Copies a replica's files into a new folder. A finished extent never changes, so a second name for it will do.
pub(super) fn copy_files(from: &Path, to: &Path) -> Result<()> {
    let mut fs = RealFs::open(to)?;
    for entry in std::fs::read_dir(from)? {
        let entry = entry?;
        let (name, source) = (entry.file_name().to_string_lossy().into_owned(), entry.path());
        if name.ends_with(".draft") || !source.is_file() {
            continue;
        }
        let copy = to.join(&name);
        if !name.starts_with("extent-") || std::fs::hard_link(&source, &copy).is_err() {
            ensure!(fs.free_bytes()? >= source.metadata()?.len() + MIN_FREE_BYTES, "the disk is full");
            std::fs::copy(&source, &copy)?;
        }
        File::open(copy)?.sync_all()?;
    }
    Ok(File::open(to)?.sync_all()?)
}

/// The catalog that the replica has once all of its log is applied.
fn last_catalog(fs: RealFs) -> Result<(Catalog, RealFs)> {
    let (mut disk, found) = Disk::open(fs, DiskConfig::default())?;
    if let Some(damage) = found.damage {
        bail!("it is damaged: {damage}");
    }
    let (mut catalog, mut read) = match &found.manifest {
        Some(manifest) => (Loader::catalog_in(&manifest.header)?, manifest.position),
        None => (Catalog::default(), found.base.1),
    };
    while let Some(Completion::Records { records, .. }) =
        disk.run(Command::Read { from: read.next(), max_bytes: READ_BYTES })?
        && let Some(last) = records.last()
    {
        for record in &records {
            match LogEntry::decode(&record.payload)? {
                LogEntry::Catalog(logged) if logged.revision > catalog.revision => catalog = logged,
                LogEntry::CatalogChange(change) => _ = change.apply_to(&mut catalog),
                _ => {}
            }
        }
        read = last.index;
    }
    Ok((catalog, disk.into_fs()))
}
