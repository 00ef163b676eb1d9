//! Lists, verifies and prunes the checkpoints in a place. None of it needs a cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use embank_shard::RowBlock;
use embank_wire::transfer::RowFile;

use crate::cluster::RELAYED_AT_ONCE;
use crate::crew::Audience;
use crate::manifest::{self, Checkpoint, ROWS};
use crate::place::Place;
use crate::{Error, Result, row_file};

/// A file that no manifest names may belong to a checkpoint that is still being taken, until it is this old.
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3600);

/// What a prune removed.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Pruned {
    /// The numbers of the checkpoints.
    pub checkpoints: Vec<u64>,
    /// The size of the row files.
    pub bytes: u64,
}

/// Each checkpoint's number, oldest first, with its manifest or the reason why that cannot be read.
pub fn list(place: &Place) -> Result<Vec<(u64, Result<Checkpoint>)>> {
    Ok(manifest::ids(place)?.into_iter().map(|id| (id, Checkpoint::read(place, id))).collect())
}

/// Reads and checks every byte that checkpoint `id`, or with none the latest, would need in a restore.
pub fn verify(place: &Place, id: Option<u64>, audience: Audience) -> Result<Checkpoint> {
    let checkpoint = Checkpoint::load(place, id)?;
    checkpoint.check_present(place)?;
    audience.run("verify", checkpoint.shards.len(), RELAYED_AT_ONCE, |shard, report| {
        let check_width = |file: &RowFile, table, block: RowBlock| {
            let Some(table) = checkpoint.tables.iter().find(|saved| saved.id == table) else { return Ok(()) };
            block.rows(table.spec.row_floats()).map(drop).map_err(|why| place.damaged(&file.name, why))
        };
        row_file::read(place, &checkpoint.shards[shard].files, check_width, report)
    })?;
    Ok(checkpoint)
}

/// Removes all but the latest `keep` checkpoints, and the files that only they needed.
///
/// Manifests go first, so a prune that is cut short leaves no checkpoint without its files.
pub fn prune(place: &Place, keep: usize) -> Result<Pruned> {
    if keep == 0 {
        return Err(Error::Invalid("keep must be at least 1".into()));
    }
    // Listed before the manifests, so that no file is judged without the manifest that names it.
    let files = place.list(ROWS)?;
    let mut old = list(place)?;
    let mut needed = BTreeSet::new();
    for (_, kept) in old.split_off(old.len().saturating_sub(keep)) {
        // An older checkpoint must not go for the sake of one that could not be restored.
        let kept = kept.and_then(|kept| kept.check_present(place).map(|()| kept));
        let kept = kept.map_err(|error| Error::Refused(format!("nothing was pruned, because {error}")))?;
        needed.extend(kept.files().map(|file| file.name.clone()));
    }
    let released: BTreeSet<_> =
        old.iter().flat_map(|(_, old)| old).flat_map(Checkpoint::files).map(|file| &file.name).collect();

    let mut pruned = Pruned::default();
    for &(id, _) in &old {
        place.remove(&manifest::name(id))?;
        pruned.checkpoints.push(id);
    }
    for file in files.iter().filter(|file| file.name.ends_with(".rows") && !needed.contains(&file.name)) {
        if released.contains(&file.name) || file.modified.elapsed().is_ok_and(|age| age > ABANDONED_AFTER) {
            place.remove(&file.name)?;
            pruned.bytes += file.bytes;
        }
    }
    Ok(pruned)
}
