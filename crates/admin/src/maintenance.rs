//! Lists, verifies and prunes the checkpoints in a location. None of it needs a cluster.
//!
//! A prune refuses if a checkpoint that it would keep lacks a file. It also reads those files of the oldest kept one,
//! and of each table's latest, that a removed one does without, and refuses if one is damaged. `checkpoint --keep` prunes
//! even if the new checkpoint failed.

use std::collections::{BTreeMap, BTreeSet};

use embank_checkpoint::manifest::{self, Checkpoint, ROWS};
use embank_checkpoint::row_file;
use embank_checkpoint::{Census, INVITATION, Location, Surplus, WriteLock};
use embank_rows::ShardId;
use embank_wire::transfer::RowFile;
use embank_wire::{Cause, FileFault};

use crate::ownership::strays;
use crate::save::has_tag;
use crate::task_pool::TaskPool;
use crate::transfers::{MAX_RELAYED_SHARDS, Transfers};
use crate::{Error, Result};

/// At 30 ms each, that stays under the 3,500 a second which S3 takes for one prefix.
const REMOVALS_AT_ONCE: usize = 64;

/// With a checkpoint's number, the empty file that `embank.torch.save` leaves at a `tables_url` once it has finished.
const SAVE_NOTE: &str = "saved-";
/// The same for `embank.torch.save_tables`.
const TABLES_NOTE: &str = "saved-tables-";
/// Stands for either from before a job's checkpoint exists until its save has ended.
pub(crate) const SAVING_NOTE: &str = "saving-";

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
    manifest::with_listing(location, |ids, notes| {
        let mut listed = Vec::new();
        for &id in ids {
            let read = |is_void: bool| (!is_void).then(|| Checkpoint::read(location, id)).transpose();
            match manifest::is_void(location, id, notes).and_then(read).transpose() {
                Some(Err(gone @ Error::Refused(Cause::File { fault: FileFault::Missing, .. })))
                    if !manifest::ids(location)?.contains(&id) =>
                {
                    return Err(gone);
                }
                read => listed.extend(read.map(|it| (id, it))),
            }
            location.check_interrupt()?;
        }
        Ok(listed)
    })
}

/// Reads and checks every byte that checkpoint `id`, or with none the latest, would need in a restore. Like a restore, it
/// also counts each table's rows and versions.
pub fn verify(location: &Location, id: Option<u64>, pool: TaskPool) -> Result<Checkpoint> {
    let mut checkpoints = Checkpoint::load_in_force(location, id, None)?;
    for checkpoint in &checkpoints {
        checkpoint.check_present(location)?;
        count_rows(location, checkpoint, pool)?;
    }
    Ok(checkpoints.swap_remove(0))
}

/// Fails unless the files give each table the rows that the manifest records, but for the surplus that it returns.
pub(crate) fn count_rows(location: &Location, checkpoint: &Checkpoint, pool: TaskPool) -> Result<Surplus> {
    let threads = Census::shards_at_once(checkpoint, MAX_RELAYED_SHARDS);
    let shards = pool.run("verify", checkpoint.shards.len(), threads, |shard, on_progress| {
        Census::take(location, checkpoint, shard, on_progress)
    })?;
    Surplus::find(location, checkpoint, &shards)
}

/// Removes all but the latest `keep` checkpoints and those that are being restored, and the files that only they needed.
///
/// It refuses unless the oldest that it would keep and each table's latest are as sound as any that it would remove. Manifests
/// go first, so a prune that is cut short leaves no checkpoint without its files.
pub fn prune(location: &Location, keep: usize, interrupted: fn() -> bool) -> Result<PruneSummary> {
    let pool = TaskPool { show_progress: false, interrupted };
    let verify = |checkpoint: &Checkpoint, is_wanted: IsWanted<'_>| {
        let files = Vec::from_iter(checkpoint.files().filter(|file| is_wanted(file)));
        let verified = pool.run("verify", files.len(), MAX_RELAYED_SHARDS, |number, on_progress| {
            row_file::verify(location, std::slice::from_ref(files[number]), on_progress)
        });
        verified.map(drop)
    };
    remove_under_lock(location, Choice::AllButLatest(keep, &verify), interrupted)
}

/// Removes the checkpoints that are no longer needed and not being restored. The caller vouches for the others.
///
/// The row files with `abandoned_tags` go too, however new they are, unless a checkpoint that stays needs them.
pub fn remove_checkpoints(
    location: &Location,
    is_needless: &dyn Fn(u64) -> bool,
    abandoned_tags: &[u64],
    interrupted: fn() -> bool,
) -> Result<PruneSummary> {
    remove_under_lock(location, Choice::These(is_needless, abandoned_tags), interrupted)
}

/// The checkpoints that were taken with this [`crate::SaveOptions::tag`]. Each shard's last file is a checkpoint's own.
pub fn tagged(location: &Location, tag: u64) -> Result<Vec<u64>> {
    let readable = list(location)?.into_iter().flat_map(|it| it.1);
    let is_tagged = |it: &Checkpoint| it.files().last().is_some_and(|file| has_tag(&file.name, tag));
    Ok(readable.filter(is_tagged).map(|it| it.id).collect())
}

impl Transfers {
    /// As [`prune`], but the servers read the files if they may.
    pub fn prune(&self, location: &Location, keep: usize, relay: bool) -> Result<PruneSummary> {
        if relay || !self.is_direct(location).unwrap_or(false) {
            return prune(location, keep, self.pool.interrupted);
        }
        let verify = |checkpoint: &Checkpoint, is_wanted: IsWanted<'_>| {
            self.verify_some(location, checkpoint, true, is_wanted)
        };
        remove_under_lock(location, Choice::AllButLatest(keep, &verify), self.pool.interrupted)
    }

    /// Makes sure that checkpoint `id` is as sound as the one before it, for a caller who may give that up.
    pub fn verify_added(&self, location: &Location, id: u64) -> Result<()> {
        let checkpoint = Checkpoint::load(location, Some(id))?;
        checkpoint.check_present(location)?;
        let Some(earlier) = manifest::ids(location)?.into_iter().rfind(|&other| other < id) else {
            return Ok(());
        };
        let earlier = Checkpoint::read(location, earlier);
        let shared = BTreeSet::from_iter(earlier.iter().flat_map(Checkpoint::files).map(|file| &file.name));
        self.verify_or_note(
            location,
            &checkpoint,
            self.is_direct(location)?,
            &|file| !shared.contains(&file.name),
            id,
        )
    }

    /// If a file is damaged, that is noted for checkpoint `owner`.
    pub(crate) fn verify_or_note(
        &self,
        location: &Location,
        checkpoint: &Checkpoint,
        is_direct: bool,
        is_wanted: IsWanted<'_>,
        owner: u64,
    ) -> Result<()> {
        let verified = self.verify_some(location, checkpoint, is_direct, is_wanted);
        if let Err(Error::Refused(Cause::File { .. })) = verified {
            location.publish(&manifest::damage_note(owner), Default::default())?;
        }
        verified.map_err(|error| {
            error.reword_file_error(|why| format!("{why}. The next save will not build on that file"))
        })
    }

    fn verify_some(
        &self,
        location: &Location,
        checkpoint: &Checkpoint,
        is_direct: bool,
        is_wanted: IsWanted<'_>,
    ) -> Result<()> {
        let shards = &checkpoint.shards;
        let verified =
            self.pool.run("verify", shards.len(), self.shards_at_once(is_direct), |shard, on_progress| {
                let files =
                    Vec::from_iter(shards[shard].files.iter().filter(|file| is_wanted(file)).cloned());
                // It may be the checkpoint of a cluster with more shards.
                self.verify_files(
                    ShardId(shard as u32 % self.shards),
                    location,
                    &files,
                    is_direct,
                    on_progress,
                )
            });
        verified.map(drop)
    }
}

pub(crate) type IsWanted<'a> = &'a (dyn Fn(&RowFile) -> bool + Sync);
type Verify<'a> = &'a dyn Fn(&Checkpoint, IsWanted<'_>) -> Result<()>;

/// Which checkpoints go.
#[derive(Clone, Copy)]
enum Choice<'a> {
    AllButLatest(usize, Verify<'a>),
    These(&'a dyn Fn(u64) -> bool, &'a [u64]),
}

fn remove_under_lock(
    location: &Location,
    choice: Choice<'_>,
    interrupted: fn() -> bool,
) -> Result<PruneSummary> {
    if let Choice::AllButLatest(0, _) = choice {
        return Err(Error::Invalid("keep must be at least 1".into()));
    }
    if location.list("")?.is_empty() && location.list(ROWS)?.is_empty() {
        // Taking the lock would create a folder whose name may be a typing mistake.
        return Ok(PruneSummary::default());
    }
    location.with_write_lock(interrupted, |lock| remove_old(location, lock, choice, interrupted))
}

fn remove_old(
    location: &Location,
    lock: &WriteLock<'_>,
    choice: Choice<'_>,
    interrupted: fn() -> bool,
) -> Result<PruneSummary> {
    manifest::note_late_manifests(location)?;
    // Listed before the manifests, so that no file is judged without the manifest that names it.
    let files = location.list(ROWS)?;
    // As of now, since a manifest may come at any time after this.
    let is_abandoned = |age| age > manifest::ABANDONED_AFTER;
    let tags = if let Choice::These(_, tags) = choice { tags } else { &[] };
    let abandoned = files.iter().filter(|file| {
        file.modified.elapsed().is_ok_and(is_abandoned) || tags.iter().any(|&it| has_tag(&file.name, it))
    });
    let abandoned = BTreeSet::from_iter(abandoned.map(|file| &file.name));
    let (taken, notes) = (manifest::ids(location)?, manifest::unconfirmed(location)?);
    let mut old = list(location)?;
    // A void manifest goes only once a later one keeps its number from being used again.
    let is_void = |id: &u64| old.last().is_some_and(|it| it.0 > *id) && old.iter().all(|it| it.0 != *id);
    let void = Vec::from_iter(taken.into_iter().filter(is_void));
    // An older checkpoint must not go for the sake of one that could not be restored.
    let refuse = |error: Error| error.reword_file_error(|why| format!("nothing was pruned, because {why}"));
    let mut kept: Vec<Checkpoint>;
    match choice {
        Choice::These(is_needless, _) => {
            let needed = old.extract_if(.., |&mut (id, _)| !is_needless(id));
            kept = needed.map(|(_, kept)| kept).collect::<Result<_>>().map_err(refuse)?;
        }
        Choice::AllButLatest(keep, verify) => {
            let readable = Vec::from_iter(old.iter().flat_map(|it| &it.1));
            let strays = strays(readable.iter().copied());
            let saved = of_saves(location, keep, &readable, interrupted).map_err(refuse)?;
            let (mut first_kept, mut counted) = (old.len(), 0);
            while first_kept > 0 && counted < keep {
                first_kept -= 1;
                counted +=
                    usize::from(!manifest::is_late(location, old[first_kept].0, &notes).map_err(refuse)?);
            }
            let latest = old.split_off(first_kept).into_iter();
            kept = latest.map(|(_, kept)| kept).collect::<Result<_>>().map_err(refuse)?;
            let oldest_counted = kept.first().map(|it| it.id);
            kept.reverse();
            keep_unsuperseded(&mut old, &mut kept, &strays).map_err(refuse)?;
            for (id, checkpoint) in old.extract_if(.., |(id, _)| saved.contains(id)) {
                tracing::warn!("checkpoint {id} stays, since a save needs it");
                kept.push(checkpoint.map_err(refuse)?);
            }
            let (mut read, mut names) = (BTreeSet::new(), BTreeSet::new());
            for checkpoint in &kept {
                checkpoint.check_present(location).map_err(refuse)?;
                let latest_tables =
                    checkpoint.tables.iter().filter(|table| names.insert(&table.name)).count();
                if latest_tables > 0 || Some(checkpoint.id) == oldest_counted {
                    read_unshared(checkpoint, &old, &mut read, verify).map_err(refuse)?;
                }
            }
        }
    }
    // As late as can be, since the reading above may have taken hours.
    let held = location.held_checkpoints()?;
    for (id, checkpoint) in old.extract_if(.., |(id, _)| held.contains(id)) {
        // Nobody has asked a save to prune, and it would say this every time.
        if matches!(choice, Choice::AllButLatest(..)) {
            tracing::warn!("checkpoint {id} stays, since a restore has needed it, or may have, within a day");
        }
        kept.push(checkpoint.map_err(refuse)?);
    }
    keep_last_whole(&mut old, &mut kept);

    lock.renew()?;
    let mut gone = void.into_iter().chain(old.iter().map(|it| it.0));
    gone.try_for_each(|id| manifest::remove(location, id, &notes))?;
    // A restore may have begun since the holds were read, and still have found its manifest.
    let (held, first_back) = (location.held_checkpoints()?, kept.len());
    kept.extend(old.extract_if(.., |(id, it)| held.contains(id) && it.is_ok()).flat_map(|it| it.1));
    keep_last_whole(&mut old, &mut kept);
    kept[first_back..].iter().rev().try_for_each(|checkpoint| checkpoint.put_back(location, lock))?;

    let mut pruned = PruneSummary { checkpoints: old.iter().map(|it| it.0).collect(), bytes: 0 };
    let needed: BTreeSet<_> = kept.iter().flat_map(Checkpoint::files).map(|file| &file.name).collect();
    let released: BTreeSet<_> =
        old.iter().flat_map(|(_, old)| old).flat_map(Checkpoint::files).map(|file| &file.name).collect();
    let is_ours = |name: &str| name.ends_with(".rows") || name.ends_with(INVITATION);
    let is_needless = |name| !needed.contains(name) && (released.contains(name) || abandoned.contains(name));
    let needless = Vec::from_iter(files.iter().filter(|file| is_ours(&file.name) && is_needless(&file.name)));
    let pool = TaskPool { show_progress: false, interrupted };
    pool.run("prune", needless.len(), REMOVALS_AT_ONCE, |number, _| location.remove(&needless[number].name))?;
    pruned.bytes = needless.iter().map(|file| file.bytes).sum();
    let notes = BTreeSet::from_iter(pruned.checkpoints.iter().map(|&id| manifest::damage_note(id)));
    let mut listed = location.list("")?.into_iter().filter(|file| {
        notes.contains(&file.name)
            || [SAVE_NOTE, TABLES_NOTE, SAVING_NOTE]
                .iter()
                .any(|kind| save_note(&file.name, kind).is_some_and(|it| pruned.checkpoints.contains(&it.0)))
            || is_draft(&file.name) && file.modified.elapsed().is_ok_and(is_abandoned)
    });
    listed.try_for_each(|file| location.remove(&file.name))?;
    Ok(pruned)
}

/// Whether a process that was killed while it added a small file would have left this `name`.
fn is_draft(name: &str) -> bool {
    let random = name.strip_suffix(".draft").and_then(|it| it.rsplit_once('.'));
    random.is_some_and(|(_, it)| it.len() == 16 && it.bytes().all(|digit| digit.is_ascii_hexdigit()))
}

/// A note's checkpoint, and the one that it lasts as long as. A roll-back to an earlier save adds `saved-ID-LATEST`.
fn save_note(name: &str, kind: &str) -> Option<(u64, u64)> {
    let numbers = name.strip_prefix(kind)?;
    let (id, latest) = numbers.split_once('-').unwrap_or((numbers, numbers));
    id.parse().ok().zip(latest.parse().ok())
}

/// The checkpoints that jobs' saves need, whatever backups have followed them.
///
/// In a save's subfolder `tables` its manifests name them. Elsewhere they are the latest `keep` with each kind of note of a
/// finished save, and each table's latest. A save that is under way has a day, and stays until later ones have finished.
fn of_saves(
    location: &Location,
    keep: usize,
    checkpoints: &[&Checkpoint],
    interrupted: fn() -> bool,
) -> Result<BTreeSet<u64>> {
    // Before the manifests of saves, since a save removes its note after it has added its manifest.
    let files = location.list("")?;
    let notes = |kind| Vec::from_iter(files.iter().filter_map(|it| save_note(&it.name, kind)));
    let recent =
        files.iter().filter(|it| it.modified.elapsed().unwrap_or_default() < manifest::ABANDONED_AFTER);
    let mut needed = BTreeSet::from_iter(recent.filter_map(|it| Some(save_note(&it.name, SAVING_NOTE)?.0)));
    // Such a save may have finished just before it was killed, so only a finished one supersedes it.
    for note in notes(SAVING_NOTE) {
        let latest = latest_of_each_table(location, checkpoints, [notes(SAVE_NOTE), vec![note]].concat());
        needed.extend(latest.contains(&note.0).then_some(note.0));
    }
    for notes in [notes(SAVE_NOTE), notes(TABLES_NOTE)] {
        let latest = BTreeSet::from_iter(notes.iter().map(|it| it.1));
        let oldest_kept = latest.into_iter().rev().take(keep).next_back().unwrap_or(u64::MAX);
        needed.extend(notes.iter().filter(|it| it.1 >= oldest_kept).map(|it| it.0));
        needed.extend(latest_of_each_table(location, checkpoints, notes));
    }
    let url = location.path("");
    let Some(folder) = url.strip_suffix("/tables/").filter(|&it| it != "s3:/") else { return Ok(needed) };
    let folder = Location::open(&format!("{folder}/"))?.interrupted_by(interrupted);
    for file in folder.list("")? {
        if file.name.starts_with("save-") && file.name.ends_with(".json") {
            let text = match folder.read_small(&file.name) {
                Err(Error::Refused(Cause::File { fault: FileFault::Missing, .. })) => continue,
                read => read?,
            };
            // Python writes these for a saved value that is not finite, and JSON has no such words.
            let text = String::from_utf8_lossy(&text).replace("NaN", "0").replace("Infinity", "0");
            let manifest: serde_json::Value =
                serde_json::from_str(&text).map_err(|why| folder.damaged(&file.name, why))?;
            if manifest["save"]["tables_url"].is_null() {
                needed.extend(manifest["save"]["checkpoint"].as_u64());
            }
        }
    }
    Ok(needed)
}

/// Those of the `checkpoints` that have some table's latest of these [notes](save_note).
fn latest_of_each_table(
    location: &Location,
    checkpoints: &[&Checkpoint],
    mut notes: Vec<(u64, u64)>,
) -> Vec<u64> {
    notes.sort_unstable_by_key(|&(_, latest)| std::cmp::Reverse(latest));
    let mut latest_of_table = BTreeMap::new();
    notes.retain(|&(id, latest)| {
        let Some(checkpoint) = checkpoints.iter().find(|it| it.id == id) else {
            // A manifest that cannot be read may be of any table.
            return is_out_of_reach(location, id);
        };
        let own = checkpoint.tables.iter().filter(|table| {
            // Without a namespace, only its id tells a table from another team's of the same name.
            let mut is_latest =
                |key| *latest_of_table.entry((table.name.clone(), key)).or_insert(latest) == latest;
            is_latest(Some((checkpoint.cluster, table.id)))
                && (checkpoint.namespace.is_none() || is_latest(None))
        });
        own.count() > 0
    });
    notes.into_iter().map(|it| it.0).collect()
}

/// Whether a manifest that could not be read may be there and sound.
fn is_out_of_reach(location: &Location, id: u64) -> bool {
    !matches!(
        Checkpoint::read(location, id),
        Err(Error::Refused(Cause::File { fault: FileFault::Missing | FileFault::Damaged, .. }))
    )
}

/// A partial checkpoint takes the place of no other table's rows, and nor does one of the [`strays`]. So back to the last
/// checkpoint of the whole cluster, each table keeps its latest.
fn keep_unsuperseded(
    old: &mut Vec<(u64, Result<Checkpoint>)>,
    kept: &mut Vec<Checkpoint>,
    strays: &BTreeMap<u64, String>,
) -> Result<()> {
    let paths = |it: &Checkpoint| {
        let inner = strays.get(&it.id).map(|inner| format!("{inner}/")).unwrap_or_default();
        Vec::from_iter(it.tables.iter().map(|table| format!("{inner}{}", table.name)))
    };
    for at in (0..old.len()).rev() {
        if kept.iter().any(|it| !it.is_partial && !strays.contains_key(&it.id)) {
            break;
        }
        let names = BTreeSet::from_iter(kept.iter().flat_map(paths));
        match &old[at] {
            (id, Ok(checkpoint)) => {
                let Some(table) = paths(checkpoint).into_iter().find(|it| !names.contains(it)) else {
                    continue;
                };
                tracing::warn!("checkpoint {id} stays, since it is the latest of table {table:?}");
            }
            (_, Err(Error::Refused(Cause::File { fault: FileFault::Damaged, .. }))) => continue,
            // One that cannot be read just now may be some table's latest.
            (_, Err(_)) => {}
        }
        kept.push(old.remove(at).1?);
    }
    Ok(())
}

/// A restore looks no further back than the last checkpoint of the whole cluster. Without that one it would take dropped
/// tables from any older one that stays.
fn keep_last_whole(old: &mut Vec<(u64, Result<Checkpoint>)>, kept: &mut Vec<Checkpoint>) {
    let last = old.iter().rposition(|(_, it)| it.as_ref().is_ok_and(|it| !it.is_partial));
    if let Some((at, id)) = last.map(|at| (at, old[at].0))
        && kept.iter().any(|it| it.id < id)
        && kept.iter().all(|it| it.id < id || it.is_partial)
    {
        kept.extend(old.remove(at).1);
    }
}

/// Reads each file of the `kept` that one of the `old` does without and that has not been `read`.
///
/// Damage to a file that all of the old ones need too leaves them no better than the kept.
fn read_unshared<'a>(
    kept: &'a Checkpoint,
    old: &[(u64, Result<Checkpoint>)],
    read: &mut BTreeSet<&'a str>,
    verify: Verify<'_>,
) -> Result<()> {
    let mut sharers = BTreeMap::<&str, usize>::new();
    for file in old.iter().flat_map(|(_, old)| old).flat_map(Checkpoint::files) {
        *sharers.entry(&file.name).or_default() += 1;
    }
    let is_unshared = |file: &RowFile| sharers.get(&*file.name).copied().unwrap_or_default() < old.len();
    let files = BTreeSet::from_iter(
        kept.files().filter(|file| is_unshared(file) && read.insert(&file.name)).map(|file| &file.name),
    );
    verify(kept, &|file| files.contains(&file.name)).map_err(|error| {
        error.reword_file_error(|why| format!("{why}. The next checkpoint will not build on that file"))
    })
}
