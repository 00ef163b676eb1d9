//! A location belongs to one namespace, since its manifests call tables by their names there.
//!
//! Each manifest records its namespace. No other may add to the location, or restore from it without naming the tables.
//!
//! Release 0.5 recorded none, and let namespaces share a location. But a cluster never uses a table's id again. So a live
//! table with that id shows whose a manifest is, and so does another manifest that calls it by a longer or a shorter path.

use std::collections::{BTreeMap, BTreeSet};

use embank_checkpoint::export::version::Version;
use embank_checkpoint::{Checkpoint, Location};
use embank_rows::{ShardId, TableId};
use embank_wire::control::ServerCall;
use embank_wire::{Catalog, Cause, ClusterId, FileFault, Namespace};

use crate::save::is_tagged;
use crate::{Error, Result, Transfers};

/// Whose a manifest is, as the caller sees it.
#[derive(Clone, Copy, PartialEq)]
enum Owner {
    Caller,
    /// A namespace that includes the caller's.
    Above,
    /// One below the caller's, or one that has dropped its tables.
    Below,
    /// Any other, as far as the caller can tell.
    Outside,
    Unknown,
}

impl Owner {
    fn is_other(self) -> bool {
        matches!(self, Self::Above | Self::Below | Self::Outside)
    }

    /// Given the owners of a location's manifests, the latest first, the place of one that keeps the caller out.
    ///
    /// The outermost of the namespaces that have shared a location keeps it, or else the one that came first.
    fn find_rival(owners: &[Self]) -> Option<usize> {
        let above = owners.iter().position(|&it| it == Self::Above);
        let first = owners.iter().rposition(|it| matches!(it, Self::Caller | Self::Outside));
        let are_all_others = !owners.is_empty() && owners.iter().all(|it| it.is_other());
        above.or(first.filter(|&at| owners[at] == Self::Outside)).or(are_all_others.then_some(0))
    }
}

impl Transfers {
    pub(crate) fn namespace(&self) -> &Namespace {
        self.control.options().security.namespace()
    }

    /// Refuses to add a checkpoint to another namespace's location.
    ///
    /// In a folder of saves, only finished saves count. So a caller who `has_checked_saves` there passes over the
    /// checkpoints that saves have made.
    pub(crate) fn check_may_checkpoint(&self, location: &Location, has_checked_saves: bool) -> Result<()> {
        let refuse = |Checkpoint { id, namespace, .. }: &Checkpoint| {
            Err(self.not_ours(location, format!("checkpoint {id}"), namespace.as_ref()))
        };
        let mut earlier = Vec::new();
        for checkpoint in readable(location)? {
            let checkpoint = checkpoint?;
            match &checkpoint.namespace {
                Some(owner) if owner == self.namespace() => return Ok(()),
                _ if has_checked_saves && is_tagged(&checkpoint) => {}
                Some(_) => return refuse(&checkpoint),
                None => earlier.push(checkpoint),
            }
        }
        Owner::find_rival(&self.owners(&earlier)?).map_or(Ok(()), |at| refuse(&earlier[at]))
    }

    /// Refuses to add a version to another namespace's location, given its `versions`, the latest first.
    pub(crate) fn check_may_publish(
        &self,
        location: &Location,
        versions: impl Iterator<Item = Result<Version>>,
    ) -> Result<()> {
        let refuse = |Version { number, namespace, .. }: &Version| {
            Err(self.not_ours(location, format!("version {number}"), namespace.as_ref()))
        };
        let mut earlier = Vec::new();
        for version in versions {
            let version = version?;
            match &version.namespace {
                Some(owner) if owner == self.namespace() => return Ok(()),
                Some(_) => return refuse(&version),
                None => earlier.push(version),
            }
        }
        let mut live = Live::new(self)?;
        let owners = earlier.iter().map(|version| match version.cluster == self.id {
            true => live.owner_of(version.tables.iter().map(|it| (it.id, &*it.name))),
            false => Ok(Owner::Unknown),
        });
        Owner::find_rival(&owners.collect::<Result<Vec<_>>>()?).map_or(Ok(()), |at| refuse(&earlier[at]))
    }

    /// Refuses a restore from these `sources` that would take another namespace's tables for the caller's.
    ///
    /// A caller who `names_tables` may copy them. But where several namespaces have written, it must also name the checkpoint.
    pub(crate) fn check_may_restore(
        &self,
        location: &Location,
        sources: &[Checkpoint],
        names_tables: bool,
    ) -> Result<()> {
        let ours = self.namespace();
        let refuse = |source: &Checkpoint, whose: String, or_else: String| {
            let inside = source.tables.iter().find_map(|it| Some((&*it.name, ours.relative(&it.name)?)));
            let first = source.tables.first().map_or("NAME", |it| &it.name);
            let (from, to) = inside.unwrap_or((first, first));
            let to = to.rsplit('/').next().unwrap_or(to);
            Err(Error::Invalid(format!(
                "checkpoint {} in {location} {whose}, and this restore is in the namespace {ours}. {or_else}Restore it \
                 in its own namespace, or name the tables that you want, as with `--table {from}={to}`",
                source.id
            )))
        };
        for source in sources.iter().filter(|_| !names_tables) {
            if let Some(owner) = source.namespace.as_ref().filter(|&it| it != ours) {
                return refuse(source, format!("is of the namespace {owner}"), String::new());
            }
        }
        if sources.iter().all(|it| it.namespace.is_some()) {
            return Ok(());
        }
        // One that cannot be read is no evidence, and the restore does not need it.
        let all = Vec::from_iter(Checkpoint::each(location)?.flatten());
        let owners = BTreeMap::from_iter(all.iter().map(|it| it.id).zip(self.owners(&all)?));
        let latest_own = owners.iter().rfind(|it| *it.1 == Owner::Caller).map(|it| it.0);
        let is_shared = latest_own.is_some() || !strays(&all).is_empty();
        for source in sources.iter().filter(|it| it.namespace.is_none()) {
            let owner = owners.get(&source.id).copied().unwrap_or(Owner::Unknown);
            if owner.is_other() && (is_shared || !names_tables) {
                let own = latest_own.or(owners.iter().rfind(|it| !it.1.is_other()).map(|it| it.0));
                let or_else = own.map(|id| format!("You may want `--checkpoint {id}`. ")).unwrap_or_default();
                let and = if names_tables { "Give its number to take its tables anyway. " } else { "" };
                return refuse(source, "is of another namespace".into(), or_else + and);
            }
            // It may be the whole cluster's, with every team's rows.
            let has_paths = source.tables.iter().any(|it| it.name.contains('/'));
            if owner == Owner::Unknown && has_paths && !names_tables && !ours.is_root() {
                let whose = "has the tables of several namespaces and does not say in which it was taken";
                return refuse(source, whose.into(), String::new());
            }
        }
        Ok(())
    }

    fn not_ours(&self, location: &Location, what: String, owner: Option<&Namespace>) -> Error {
        let owner = owner.map_or("another namespace".into(), |it| format!("the namespace {it}"));
        let ours = self.namespace();
        Cause::Conflict(format!(
            "{location} holds {what} of {owner}, and this caller is in the namespace {ours}. Give each namespace a URL of \
             its own"
        ))
        .into()
    }

    /// The owners of all a location's `checkpoints`.
    fn owners(&self, checkpoints: &[Checkpoint]) -> Result<Vec<Owner>> {
        if checkpoints.is_empty() {
            return Ok(Vec::new());
        }
        let (mut live, strays, ours) = (Live::new(self)?, strays(checkpoints), self.namespace());
        let may_be_ours = |inner: &str| format!("/{}", ours.as_str()).ends_with(&format!("/{inner}"));
        let owner_of = |checkpoint: &Checkpoint| {
            let tables = checkpoint.tables.iter().map(|it| (it.id, &*it.name));
            let owner = match &checkpoint.namespace {
                Some(owner) if owner == ours => Owner::Caller,
                Some(_) => Owner::Outside,
                None if checkpoint.cluster == self.id => live.owner_of(tables)?,
                None => Owner::Unknown,
            };
            // Only a namespace further up calls a table by the caller's own path, unless that repeats its name.
            let has_our_path = checkpoint.tables.iter().any(|it| ours.relative(&it.name).is_some());
            Ok(match strays.get(&checkpoint.id) {
                _ if owner == Owner::Outside && has_our_path => Owner::Above,
                _ if owner != Owner::Unknown => owner,
                Some(inner) if !may_be_ours(inner) => Owner::Below,
                None if strays.values().any(|it| may_be_ours(it)) => Owner::Above,
                _ if has_our_path && !ours.is_root() => Owner::Above,
                _ => Owner::Unknown,
            })
        };
        checkpoints.iter().map(owner_of).collect()
    }
}

/// What the cluster says about the ids in its own manifests.
struct Live<'a> {
    transfers: &'a Transfers,
    catalog: Catalog,
    /// The names of the caller's tables, by their ids and those of the tables that they have replaced.
    names: BTreeMap<TableId, String>,
    dropped: BTreeSet<TableId>,
}

impl<'a> Live<'a> {
    fn new(transfers: &'a Transfers) -> Result<Self> {
        let catalog = transfers.catalog()?;
        let names = catalog
            .tables
            .iter()
            .flat_map(|it| [it.id, it.id_in_cursors(), it.first_of_line()].map(|id| (id, it.name.clone())));
        Ok(Self { transfers, names: names.collect(), catalog, dropped: BTreeSet::new() })
    }

    fn owner_of<'b>(&mut self, tables: impl Iterator<Item = (TableId, &'b str)> + Clone) -> Result<Owner> {
        for (id, saved) in tables.clone() {
            match self.names.get(&id) {
                Some(name) if name == saved => return Ok(Owner::Caller),
                Some(name) if prefix(name, saved).is_some() => return Ok(Owner::Below),
                Some(name) if prefix(saved, name).is_some() => return Ok(Owner::Above),
                _ => {}
            }
        }
        for (id, _) in tables.clone() {
            if self.is_outside(id)? {
                return Ok(Owner::Outside);
            }
        }
        // The caller's table has had that name since before the saved one was made.
        let is_older = |(id, saved)| self.catalog.named(saved).is_some_and(|it| it.id < id);
        let mut made_here = tables.filter(|it| it.0 <= self.catalog.last_table);
        Ok(if made_here.any(is_older) { Owner::Below } else { Owner::Unknown })
    }

    /// Whether there is such a table, although the caller does not see it. A shard knows all of them.
    fn is_outside(&mut self, id: TableId) -> Result<bool> {
        let (control, cluster, shard) = (&self.transfers.control, self.transfers.id, ShardId(0));
        if self.transfers.namespace().is_root()
            || id > self.catalog.last_table
            || self.names.contains_key(&id)
            || self.dropped.contains(&id)
        {
            return Ok(false);
        }
        match control.call_primary(shard, ServerCall::TableStats { cluster, shard, tables: [id].into() }) {
            Ok(_) | Err(Error::Denied(_)) => Ok(true),
            Err(Error::Refused(Cause::TableDropped { .. })) => Ok(!self.dropped.insert(id)),
            Err(error) => Err(error),
        }
    }
}

/// The checkpoints in a location, the latest first, but for those whose manifests are damaged.
///
/// One that is listed and cannot be read just now is an error.
pub(crate) fn readable(location: &Location) -> Result<impl Iterator<Item = Result<Checkpoint>>> {
    let advice = "Try again, or if only that manifest stays unreadable, move it away";
    Ok(Checkpoint::each(location)?
        .filter(|read| !matches!(read, Err(Error::Refused(Cause::File { fault: FileFault::Damaged, .. }))))
        .map(move |read| read.map_err(|error| error.reword_file_error(|why| format!("{why}. {advice}")))))
}

/// Refuses to take `latest` for the latest of its location, if a namespace further down has put it there.
pub fn check_is_no_stray(location: &Location, latest: &Checkpoint) -> Result<()> {
    if latest.namespace.is_some() {
        return Ok(());
    }
    let all = Vec::from_iter(Checkpoint::each(location)?.flatten());
    strays(&all).get(&latest.id).map_or(Ok(()), |inner| {
        Err(Error::Invalid(format!(
            "several namespaces have shared {location}, and its latest checkpoint, {}, is of {inner}. Take a new \
             checkpoint first",
            latest.id
        )))
    })
}

/// Those of the `checkpoints` that record no namespace, and are of one below another's: for each number, the path down to it.
pub(crate) fn strays<'a>(
    checkpoints: impl IntoIterator<Item = &'a Checkpoint> + Clone,
) -> BTreeMap<u64, String> {
    let mut longest = BTreeMap::<(ClusterId, TableId), &str>::new();
    for checkpoint in checkpoints.clone() {
        for table in &checkpoint.tables {
            let path = longest.entry((checkpoint.cluster, table.id)).or_default();
            *path = std::cmp::max_by_key(*path, &table.name, |it| it.len());
        }
    }
    let stray = |it: &Checkpoint| {
        let inner =
            it.tables.iter().find_map(|table| prefix(longest[&(it.cluster, table.id)], &table.name))?;
        it.namespace.is_none().then(|| (it.id, inner.into()))
    };
    checkpoints.into_iter().filter_map(stray).collect()
}

/// The namespace in which the table at `path` has this `name`, if that is shorter.
fn prefix<'a>(path: &'a str, name: &str) -> Option<&'a str> {
    path.strip_suffix(name)?.strip_suffix('/')
}
