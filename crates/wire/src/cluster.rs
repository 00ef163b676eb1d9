//! The names of a cluster's parts, and the two pieces of its map that travel furthest.

use std::collections::BTreeMap;

use embank_rows::{Invalid, ShardId, ShardSalt, TableId, TableSpec, number};

use serde::{Deserialize, Serialize};

use crate::frame;
use crate::read::OpenTables;
use crate::retention::Retention;
use crate::staleness::Staleness;
use crate::table_map::TableMap;

number! {
    /// A hash of a job's name.
    JobId(u64)
}

number! {
    /// Drawn at random when a cluster is created, so that disks and workers cannot stray into another.
    ClusterId(u64)
}

impl ClusterId {
    /// Few enough to survive every reader of JSON.
    pub const BITS: u32 = 53;
}

number! {
    /// A server, as long as its data folder lasts.
    ServerId(u32)
}

/// What a shard's third holder keeps, in a cluster that tolerates the loss of two machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ThirdRole {
    /// The log and the rows, as the backup does, so it can take over at once.
    Copy,
    /// Only files: a base with all rows, and the log since. It must load them before it can serve.
    Archive,
}

number! {
    /// Raised with every change to who holds a shard.
    Epoch(u64)
}

number! {
    /// An entry's place in a shard's log, from 1. As a position: just after that entry.
    #[derive(zerocopy::FromBytes, zerocopy::IntoBytes, zerocopy::Immutable, zerocopy::KnownLayout)]
    LogIndex(u64)
}

number! {
    /// Raised by a restore or an accepted loss. Nothing of an older history may touch a newer one.
    History(u64)
}

number! {
    /// A hash of some tables' names and specs. Two conflicting maps may give one id to two tables, which this tells apart.
    /// 0 stands for none.
    Fingerprint(u32)
}

impl Fingerprint {
    /// The fingerprint of several tables together, or `None` if one of theirs is not known.
    pub fn of(tables: impl Iterator<Item = Option<Self>>) -> Option<Self> {
        tables.map(|it| it.map(|it| u64::from(it.0))).sum::<Option<u64>>().map(|sum| Self(sum as u32))
    }
}

/// A table as the whole cluster knows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableInfo {
    /// What messages call it.
    pub id: TableId,
    /// What people call it. In the map, that is its [path](crate::Namespace).
    pub name: String,
    /// Its [fixed part](TableSpec::fixed_part) never changes.
    pub spec: TableSpec,
    /// Its limits on staleness.
    pub staleness: Staleness,
    /// The [`Catalog::revision`] at which `staleness` or `spec` was set. Readers name it, so that none relies
    /// on marks that the shard no longer makes.
    pub revision: u64,
    /// Whether an import or a restore is still filling it. It is then [hidden](Self::is_hidden) or [closed](Self::is_closed).
    pub loading: bool,
    /// Which rows it keeps. Hosts learn of a change from the shards' answers, so that leaves `revision` alone.
    #[serde(default)]
    pub retention: Retention,
    /// Whether its rows came from an operator's import or restore, and not from trainers or their converted model.
    #[serde(default)]
    pub is_imported: bool,
    /// Whether it was created with fixed leases and a `max_rows`, and so [has short leases](crate::transfer::RoundHistory::has_short_leases) from the start.
    #[serde(default)]
    pub starts_with_short_leases: bool,
    /// If it has the rows of the table that it replaced, from release 0.3 or on a shard that missed the load: that one's [`Self::rows_id`].
    #[serde(default)]
    pub inherits: Option<TableId>,
    /// Its [`Self::shard_salt`], unless that follows from its name. A restore under another name keeps the source's.
    #[serde(default)]
    pub salt: Option<ShardSalt>,
    /// Only release 0.3 set it, in a table that it closed.
    #[serde(default)]
    pub closed_by: u64,
    /// If a restore has put it in the place of a table of the same shape: that one's [`Self::id_in_cursors`].
    #[serde(default)]
    pub cursor_id: Option<TableId>,
    /// Above 0 in a restore's hidden table. See [`Catalog::restores`].
    #[serde(default)]
    pub heartbeats: u64,
    /// The history that its moments go by, if only restores of other tables have begun the later ones.
    #[serde(default)]
    pub branch_history: Option<History>,
    /// If it has taken a live table's place: that one's [`Self::first_of_line`], unless `cursor_id` says the same.
    #[serde(default)]
    pub imported_over: Option<TableId>,
    /// The id with which its trainers pad. Readers of its files give zeros for it, unless it has a row.
    #[serde(default)]
    pub padding: Option<u64>,
    /// Whether the operator's token has opened it first, or has named limits for it. Release 0.3 did not record it, nor 0.4 a `false`.
    #[serde(default)]
    pub is_operators: Option<bool>,
    /// The first id for which the TorchRec model that trains it takes row 0. Readers of its files do the same.
    #[serde(default)]
    pub num_embeddings: Option<u64>,
}

impl TableInfo {
    /// A table of a catalog's first revision, with the default bounds, that keeps all rows.
    pub fn new(id: TableId, name: String, spec: TableSpec) -> Self {
        let (staleness, retention, loading, is_imported, starts_with_short_leases) = Default::default();
        Self {
            id,
            name,
            spec,
            staleness,
            revision: 1,
            loading,
            retention,
            is_imported,
            starts_with_short_leases,
            inherits: None,
            salt: None,
            closed_by: 0,
            cursor_id: None,
            branch_history: None,
            heartbeats: 0,
            imported_over: None,
            is_operators: None,
            num_embeddings: None,
            padding: None,
        }
    }

    /// Whether its limits are known not to be the operator's. Only then may workers lift them.
    pub fn is_workers(&self) -> bool {
        self.is_operators == Some(false) && !self.is_imported
    }

    /// Whether it has limits that workers may lift. An operator who names them makes them its own.
    pub fn has_workers_limits(&self) -> bool {
        self.is_workers() && self.retention.removes_more_than(&Retention::default())
    }

    /// What extents call its rows.
    pub fn rows_id(&self) -> TableId {
        self.inherits.unwrap_or(self.id)
    }

    /// What deltas and versions call it. Unlike its id, this outlasts a restore.
    pub fn id_in_cursors(&self) -> TableId {
        self.cursor_id.unwrap_or(self.rows_id())
    }

    /// The history that its moments go by, in a cluster that is in the `present` one.
    pub fn history_in_moments(&self, present: History) -> History {
        self.branch_history.unwrap_or(present)
    }

    /// From this table on, only imports and restores over live tables have led to it, with no drop in between.
    pub fn first_of_line(&self) -> TableId {
        self.imported_over.unwrap_or(self.id_in_cursors())
    }

    /// Whether an import or a restore is filling it. Its name is then followed by a space and a token, and workers
    /// cannot find it.
    pub fn is_hidden(&self) -> bool {
        self.loading && self.name.contains(' ')
    }

    /// Whether release 0.3 has left it half restored. Workers can open it, but it serves nothing until it is replaced.
    pub fn is_closed(&self) -> bool {
        self.loading && !self.is_hidden()
    }

    /// What decides, with a row's id, which shard holds the row.
    pub fn shard_salt(&self) -> ShardSalt {
        let name = self.name.split_once(' ').map_or(&*self.name, |(name, _)| name);
        self.salt.unwrap_or_else(|| ShardSalt::of_table(name))
    }

    /// It stays the same for as long as the table exists.
    pub fn fingerprint(&self) -> Fingerprint {
        let mut bytes = Vec::with_capacity(128);
        frame::serialize(&(self.id, self.shard_salt().0, self.spec.fixed_part()), &mut bytes);
        Fingerprint(embank_rows::mix(frame::checksum(&bytes).into()) as u32)
    }

    /// Names end up in commands and scripts, so this refuses any that could pass for a path or a flag.
    pub fn check_name(name: &str) -> Result<(), Invalid> {
        const MAX_BYTES: usize = 128;
        let is_plain = !name.starts_with(['.', '-'])
            && name.chars().all(|it| it.is_alphanumeric() || "_-.".contains(it));
        if is_plain && (1..=MAX_BYTES).contains(&name.len()) {
            return Ok(());
        }
        Err(Invalid(format!(
            "a table's name must be 1 to {MAX_BYTES} bytes of letters, digits, '_', '-' and '.', not beginning with the last two"
        )))
    }
}

/// All tables. The map owns it, and each primary copies every new revision into its log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    /// Raised with every change.
    pub revision: u64,
    /// The history that the tables' rows belong to.
    pub history: History,
    /// The newest id ever given out. A missing table up to this one was dropped.
    pub last_table: TableId,
    /// In order of id.
    pub tables: Vec<TableInfo>,
    /// The latest history that began with an accepted loss, and not with a restore. Zero if there is none.
    pub last_loss: History,
}

impl Catalog {
    /// The table with this id, loading or not.
    pub fn table(&self, id: TableId) -> Option<&TableInfo> {
        self.tables.binary_search_by_key(&id, |table| table.id).ok().map(|at| &self.tables[at])
    }

    /// Those of its tables that have a value in `map`, in order of id, each with that value.
    pub fn tables_in<'a, T: Copy + PartialEq>(
        &'a self,
        map: &'a TableMap<T>,
    ) -> impl Iterator<Item = (&'a TableInfo, T)> + Clone {
        map.runs().flat_map(|(ids, value)| {
            let from = &self.tables[self.tables.partition_point(|table| table.id < *ids.start())..];
            from.iter().take_while(move |table| table.id <= *ids.end()).map(move |table| (table, value))
        })
    }

    /// The table that workers get under this name.
    pub fn named(&self, name: &str) -> Option<&TableInfo> {
        self.tables.iter().find(|table| table.name == name && !table.is_hidden())
    }

    /// The hidden tables of each restore that is under way, by what follows their names. Its caller keeps raising the
    /// sum of their [`TableInfo::heartbeats`], and a coordinator drops them once that stands still.
    pub fn restores(&self) -> BTreeMap<&str, Vec<&TableInfo>> {
        let mut restores = BTreeMap::<_, Vec<_>>::new();
        for table in self.tables.iter().filter(|table| table.loading && table.heartbeats > 0) {
            if let Some((_, token)) = table.name.split_once(' ') {
                restores.entry(token).or_default().push(table);
            }
        }
        restores
    }

    /// A restore reserves the names that it is about to add: such a table is neither missing nor free to be created.
    pub fn check_not_reserved(&self, name: &str) -> Result<(), crate::Error> {
        let is_twin = |it: &&TableInfo| it.name.split_once(' ').is_some_and(|(to_be, _)| to_be == name);
        if self.named(name).is_none() && self.restores().values().flatten().any(is_twin) {
            return Err(crate::Error::unavailable(format!("the table {name:?} is still being restored")));
        }
        Ok(())
    }

    /// Whether all of a host's `tables` are here, and are others than it means. This looks at each, so keep the result.
    pub fn contradicts(&self, tables: &OpenTables) -> bool {
        let ours = || self.tables_in(&tables.ids).map(|(table, ())| table);
        tables.fingerprint != Fingerprint(0)
            && ours().count() as u64 == tables.ids.count()
            && Fingerprint::of(ours().map(|table| Some(table.fingerprint()))) != Some(tables.fingerprint)
    }

    /// Whether a table of an `older` catalog has been dropped, or given another retention.
    pub fn may_remove_rows_of(&self, older: &Self) -> bool {
        crate::CatalogChange::between(older, self).may_remove_rows_of(older)
    }
}

/// Where each shard is served. All that a worker needs of the map, and small enough to send to a
/// thousand workers at every failover.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routes {
    /// Whose routes these are.
    pub cluster: ClusterId,
    /// The revision of the map that they come from. Older routes are ignored.
    pub revision: u64,
    /// The current history.
    pub history: History,
    /// The addresses of servers.
    pub addresses: Vec<String>,
    /// For each shard, its primary's place in `addresses`, unless it has none.
    pub primaries: Vec<Option<u32>>,
    /// The shards whose primaries are handing over, each with the place of the server to ask once its primary refuses.
    pub successors: Vec<(ShardId, u32)>,
    /// See [`Catalog::last_loss`].
    pub last_loss: History,
    /// Whether `embank.local()` runs the cluster, which then ends with a program. Only a coordinator tells that.
    pub is_local: bool,
    /// From a coordinator: those of the servers that have joined it.
    pub coordinators: crate::CoordinatorNames,
}

impl Routes {
    /// Where to send requests for `shard`.
    pub fn address(&self, shard: ShardId) -> Option<&str> {
        let place = (*self.primaries.get(shard.0 as usize)?)?;
        self.addresses.get(place as usize).map(String::as_str)
    }

    /// Notes that the primary of `shard` has refused a request. Returns whether it had a successor, which takes its place.
    pub fn pass_to_successor(&mut self, shard: ShardId) -> bool {
        let Some(at) = self.successors.iter().position(|&(its, _)| its == shard) else { return false };
        let (_, place) = self.successors.swap_remove(at);
        self.primaries.get_mut(shard.0 as usize).map(|primary| *primary = Some(place)).is_some()
    }
}
