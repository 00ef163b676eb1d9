//! Lists, verifies and prunes the checkpoints in a location. None of it needs a cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use embank_checkpoint::manifest::{self, Checkpoint, ROWS};
use embank_checkpoint::row_file;
use embank_checkpoint::{Location, WriteLock};
use embank_shard::RowBlock;
use embank_wire::transfer::RowFile;

use crate::task_pool::TaskPool;
use crate::transfers::MAX_RELAYED_SHARDS;
use crate::{Error, Result};

/// A file that no manifest names may belong to a checkpoint that is still being taken, until it is this old.
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3600);

/// What a prune removed.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct PruneSummary {
    /// The numbers of the checkpoints.
    pub checkpoints: Vec<u64>,
    /// The size of the row files.
    pub bytes: u64,
}

/// Each checkpoint's number, oldest first, with its manifest or the reason why that cannot be read.
pub fn list(location: &Location) -> Result<Vec<(u64, Result<Checkpoint>)>> {
    Ok(manifest::ids(location)?.into_iter().map(|id| (id, Checkpoint::read(location, id))).collect())
}

/// Reads and checks every byte that checkpoint `id`, or with none the latest, would need in a restore.
pub fn verify(location: &Location, id: Option<u64>, pool: TaskPool) -> Result<Checkpoint> {
    let checkpoint = Checkpoint::load(location, id)?;
    checkpoint.check_present(location)?;
    pool.run("verify", checkpoint.shards.len(), MAX_RELAYED_SHARDS, |shard, on_progress| {
        let check_width = |file: &RowFile, table, block: RowBlock, _: &_| {
            let Some(table) = checkpoint.tables.iter().find(|saved| saved.id == table) else { return Ok(()) };
            block.rows(table.spec.row_floats()).map(drop).map_err(|why| location.damaged(&file.name, why))
        };
        row_file::read(location, &checkpoint.shards[shard].files, check_width, on_progress)
    })?;
    Ok(checkpoint)
}

/// Removes all but the latest `keep` checkpoints, and the files that only they needed.
///
/// Manifests go first, so a prune that is cut short leaves no checkpoint without its files.
pub fn prune(location: &Location, keep: usize, interrupted: fn() -> bool) -> Result<PruneSummary> {
    if keep == 0 {
        return Err(Error::Invalid("keep must be at least 1".into()));
    }
    if location.list("")?.is_empty() && location.list(ROWS)?.is_empty() {
        // Taking the lock would create a folder whose name may be a typing mistake.
        return Ok(PruneSummary::default());
    }
    location.with_write_lock(interrupted, |lock| remove_old(location, lock, keep))
}

fn remove_old(location: &Location, lock: &WriteLock<'_>, keep: usize) -> Result<PruneSummary> {
    // Listed before the manifests, so that no file is judged without the manifest that names it.
    let files = location.list(ROWS)?;
    let mut old = list(location)?;
    let mut needed = BTreeSet::new();
    for (_, kept) in old.split_off(old.len().saturating_sub(keep)) {
        // An older checkpoint must not go for the sake of one that could not be restored.
        let kept = kept.and_then(|kept| kept.check_present(location).map(|()| kept));
        let kept = kept
            .map_err(|error| error.reword_file_error(|why| format!("nothing was pruned, because {why}")))?;
        needed.extend(kept.files().map(|file| file.name.clone()));
    }
    let released: BTreeSet<_> =
        old.iter().flat_map(|(_, old)| old).flat_map(Checkpoint::files).map(|file| &file.name).collect();

    lock.renew()?;
    let mut pruned = PruneSummary::default();
    for &(id, _) in &old {
        location.remove(&manifest::name(id))?;
        pruned.checkpoints.push(id);
    }
    for file in files.iter().filter(|file| file.name.ends_with(".rows") && !needed.contains(&file.name)) {
        if released.contains(&file.name) || file.modified.elapsed().is_ok_and(|age| age > ABANDONED_AFTER) {
            location.remove(&file.name)?;
            pruned.bytes += file.bytes;
        }
    }
    Ok(pruned)
}
