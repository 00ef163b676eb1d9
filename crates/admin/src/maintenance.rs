//! Lists, verifies and prunes the checkpoints in a location. None of it needs a cluster.

use std::collections::{BTreeMap, BTreeSet};

use embank_checkpoint::manifest::{self, Checkpoint, ROWS};
use embank_checkpoint::row_file;
use embank_checkpoint::{Location, WriteLock};
use embank_shard::RowBlock;
use embank_wire::transfer::RowFile;

use crate::task_pool::TaskPool;
use crate::transfers::{MAX_RELAYED_SHARDS, Transfers};
use crate::{Error, Result};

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
    let (ids, notes) = (manifest::ids(location)?, manifest::unconfirmed(location)?);
    let mut listed = Vec::new();
    for id in ids {
        match manifest::is_void(location, id, &notes) {
            Ok(true) => {}
            judged => listed.push((id, judged.and_then(|_| Checkpoint::read(location, id)))),
        }
        location.check_interrupt()?;
    }
    Ok(listed)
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

/// Makes sure that checkpoint `id` is as sound as any before it, for a caller who is about to give those up.
pub fn verify_added(location: &Location, id: u64, interrupted: fn() -> bool) -> Result<()> {
    let checkpoint = Checkpoint::load(location, Some(id))?;
    let mut old = list(location)?;
    old.retain(|&(other, _)| other < id);
    checkpoint.check_present(location)?;
    read_unshared(location, &checkpoint, &old, &mut BTreeSet::new(), interrupted)
}

/// Removes all but the latest `keep` checkpoints and those that are being restored, and the files that only they needed.
///
/// It refuses unless the oldest and the latest that it would keep are as sound as any that it would remove. Manifests
/// go first, so a prune that is cut short leaves no checkpoint without its files.
pub fn prune(location: &Location, keep: usize, interrupted: fn() -> bool) -> Result<PruneSummary> {
    prune_after(location, keep, None, interrupted)
}

/// As [`prune`], but does not read the checkpoint again that has just been [`verified`](verify_added).
pub fn prune_after(
    location: &Location,
    keep: usize,
    verified: Option<u64>,
    interrupted: fn() -> bool,
) -> Result<PruneSummary> {
    if keep == 0 {
        return Err(Error::Invalid("keep must be at least 1".into()));
    }
    if location.list("")?.is_empty() && location.list(ROWS)?.is_empty() {
        // Taking the lock would create a folder whose name may be a typing mistake.
        return Ok(PruneSummary::default());
    }
    location.with_write_lock(interrupted, |lock| remove_old(location, lock, keep, verified, interrupted))
}

impl Transfers {
    /// As [`prune`], and ended by the same interrupts as a checkpoint.
    pub fn prune(&self, location: &Location, keep: usize) -> Result<PruneSummary> {
        prune(location, keep, self.pool.interrupted)
    }
}

fn remove_old(
    location: &Location,
    lock: &WriteLock<'_>,
    keep: usize,
    verified: Option<u64>,
    interrupted: fn() -> bool,
) -> Result<PruneSummary> {
    manifest::note_late_manifests(location)?;
    // Listed before the manifests, so that no file is judged without the manifest that names it.
    let files = location.list(ROWS)?;
    // As of now, since a manifest may come at any time after this.
    let is_abandoned = |age| age > manifest::ABANDONED_AFTER;
    let abandoned = files.iter().filter(|file| file.modified.elapsed().is_ok_and(is_abandoned));
    let abandoned = BTreeSet::from_iter(abandoned.map(|file| &file.name));
    let (taken, notes) = (manifest::ids(location)?, manifest::unconfirmed(location)?);
    let mut old = list(location)?;
    // A void manifest goes only once a later one keeps its number from being used again.
    let is_void = |id: &u64| old.last().is_some_and(|it| it.0 > *id) && old.iter().all(|it| it.0 != *id);
    let void = Vec::from_iter(taken.into_iter().filter(is_void));
    // An older checkpoint must not go for the sake of one that could not be restored.
    let refuse = |error: Error| error.reword_file_error(|why| format!("nothing was pruned, because {why}"));
    let (mut first_kept, mut counted) = (old.len(), 0);
    while first_kept > 0 && counted < keep {
        first_kept -= 1;
        counted += usize::from(!manifest::is_late(location, old[first_kept].0, &notes).map_err(refuse)?);
    }
    let kept = old.split_off(first_kept).into_iter();
    let kept = kept.map(|(_, kept)| kept.and_then(|kept| kept.check_present(location).map(|()| kept)));
    let mut kept = kept.collect::<Result<Vec<_>>>().map_err(refuse)?;
    let mut read = BTreeSet::new();
    for checkpoint in kept.last().into_iter().chain(kept.first()).filter(|it| Some(it.id) != verified) {
        read_unshared(location, checkpoint, &old, &mut read, interrupted).map_err(refuse)?;
    }
    // As late as can be, since the reading above may have taken hours.
    let held = location.held_checkpoints()?;
    for (id, checkpoint) in old.extract_if(.., |(id, _)| held.contains(id)) {
        tracing::warn!("checkpoint {id} stays, since a restore has needed it, or may have, within a day");
        kept.push(checkpoint.map_err(refuse)?);
    }
    let needed: BTreeSet<_> = kept.iter().flat_map(Checkpoint::files).map(|file| &file.name).collect();
    let released: BTreeSet<_> =
        old.iter().flat_map(|(_, old)| old).flat_map(Checkpoint::files).map(|file| &file.name).collect();

    lock.renew()?;
    let mut pruned = PruneSummary::default();
    void.into_iter().try_for_each(|id| manifest::remove(location, id, &notes))?;
    for &(id, _) in &old {
        manifest::remove(location, id, &notes)?;
        pruned.checkpoints.push(id);
    }
    for file in files.iter().filter(|file| file.name.ends_with(".rows") && !needed.contains(&file.name)) {
        if released.contains(&file.name) || abandoned.contains(&file.name) {
            location.remove(&file.name)?;
            pruned.bytes += file.bytes;
        }
    }
    Ok(pruned)
}

/// Reads each file of the `kept` that one of the `old` does without and that has not been `read`.
///
/// Damage to a file that all of the old ones need too leaves them no better than the kept.
fn read_unshared<'a>(
    location: &Location,
    kept: &'a Checkpoint,
    old: &[(u64, Result<Checkpoint>)],
    read: &mut BTreeSet<&'a str>,
    interrupted: fn() -> bool,
) -> Result<()> {
    let mut sharers = BTreeMap::<&str, usize>::new();
    for file in old.iter().flat_map(|(_, old)| old).flat_map(Checkpoint::files) {
        *sharers.entry(&file.name).or_default() += 1;
    }
    let is_unshared = |file: &RowFile| sharers.get(&*file.name).copied().unwrap_or_default() < old.len();
    let files = Vec::from_iter(kept.files().filter(|file| is_unshared(file) && read.insert(&file.name)));
    let pool = TaskPool { show_progress: false, interrupted };
    let outcome = pool.run("verify", files.len(), MAX_RELAYED_SHARDS, |number, on_progress| {
        row_file::verify(location, std::slice::from_ref(files[number]), on_progress)
    });
    outcome.map(drop).map_err(|error| {
        error.reword_file_error(|why| format!("{why}. The next checkpoint will not build on that file"))
    })
}
