//! Changes that people ask for. Asking twice does no harm, so a caller may retry after a lost reply.

use embank_rows::{ShardId, TableId, TableSpec};
use embank_wire::{Catalog, Cause, Epoch, Full, Retention, ServerId, Staleness, TableInfo};

use crate::map::{ClusterMap, Member, Pair, ServerState};
use crate::monitor::Monitor;
use crate::report::RowsHeld;

/// Keeps the map far below the size of value that etcd accepts.
const MAX_TABLES: usize = 4096;

/// A change to the map that does not follow from the servers' reports.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Change {
    /// Creates the table, or checks its spec and sets whichever other settings are given.
    OpenTable { name: String, spec: TableSpec, staleness: Option<Staleness>, retention: Option<Retention> },
    /// Drops the table if it exists.
    DropTable { name: String },
    /// Stores the next revision of the catalog, unless another change came first.
    ReplaceCatalog(Catalog),
    /// Moves every shard off a server, or with `drained: false` puts it back into service.
    Drain { server: ServerId, drained: bool },
    /// Stops waiting for a dead server, and takes it out of the map once no shard names it.
    Forget { server: ServerId },
    /// Restarts a shard that has no eligible primary from its best remaining copy, in a new history.
    AcceptLoss { shard: ShardId },
}

pub(crate) fn apply(map: &mut ClusterMap, monitor: &Monitor, change: &Change) -> Result<(), Cause> {
    match change {
        Change::OpenTable { name, spec, staleness, retention } => {
            open_table(&mut map.catalog, name, spec, *staleness, *retention)
        }
        Change::DropTable { name } => {
            if let Some(id) =
                map.catalog.tables.iter().find(|table| table.name == *name).map(|table| table.id)
            {
                map.catalog.tables.retain(|table| table.id != id);
                map.catalog.revision += 1;
            }
            Ok(())
        }
        Change::ReplaceCatalog(catalog) => replace_catalog(&mut map.catalog, catalog),
        Change::Drain { server, drained } => drain(map, *server, *drained),
        Change::Forget { server } => forget(map, *server),
        Change::AcceptLoss { shard } => accept_loss(map, monitor, *shard),
    }
}

fn ensure(holds: bool, otherwise: impl FnOnce() -> String) -> Result<(), Cause> {
    if holds { Ok(()) } else { Err(Cause::Other(otherwise())) }
}

fn open_table(
    catalog: &mut Catalog,
    name: &str,
    spec: &TableSpec,
    staleness: Option<Staleness>,
    retention: Option<Retention>,
) -> Result<(), Cause> {
    TableInfo::check_name(name)
        .and(spec.check())
        .and(staleness.iter().try_for_each(Staleness::check))
        .and(retention.iter().try_for_each(Retention::check))
        .map_err(|invalid| Cause::Other(invalid.0))?;

    let revision = catalog.revision + 1;
    if let Some(table) = catalog.tables.iter_mut().find(|table| table.name == name && !table.loading) {
        if table.spec != *spec {
            let (stored, requested) =
                (table.spec.describe_difference(spec), spec.describe_difference(&table.spec));
            return Err(Cause::TableMismatch { table: name.into(), stored, requested });
        }
        let before = table.clone();
        if let Some(staleness) = staleness.filter(|given| *given != table.staleness) {
            (table.staleness, table.revision) = (staleness, revision);
        }
        table.retention = retention.unwrap_or(table.retention);
        if *table == before {
            return Ok(());
        }
    } else {
        if catalog.tables.len() >= MAX_TABLES || catalog.last_table >= TableId::MAX {
            return Err(Full::Tables.into());
        }
        catalog.last_table = catalog.last_table.next();
        let (id, name) = (catalog.last_table, name.to_owned());
        catalog.tables.push(TableInfo {
            id,
            name,
            spec: *spec,
            staleness: staleness.unwrap_or_default(),
            revision,
            loading: false,
            retention: retention.unwrap_or_default(),
        });
    }
    catalog.revision = revision;
    Ok(())
}

fn replace_catalog(catalog: &mut Catalog, next: &Catalog) -> Result<(), Cause> {
    if next == catalog {
        return Ok(());
    }
    if next.revision != catalog.revision + 1 {
        return Err(Cause::Conflict("the tables changed meanwhile: try again".into()));
    }
    let keeps_its_spec = |table: &TableInfo| match catalog.table(table.id) {
        Some(old) => old.spec == table.spec,
        None => catalog.last_table < table.id && table.id <= next.last_table,
    };
    let is_valid = next.history >= catalog.history
        && (catalog.last_table..=TableId::MAX).contains(&next.last_table)
        && next.tables.len() <= MAX_TABLES
        && next.tables.is_sorted_by(|one, other| one.id < other.id)
        && next.tables.iter().all(keeps_its_spec);
    ensure(is_valid, || "the new catalog reuses a table's id, or goes back in history".to_owned())?;
    for table in &next.tables {
        let checked = table.spec.check().and(table.staleness.check()).and(table.retention.check());
        checked.map_err(|invalid| Cause::Other(invalid.0))?;
    }
    catalog.clone_from(next);
    Ok(())
}

fn drain(map: &mut ClusterMap, server: ServerId, drained: bool) -> Result<(), Cause> {
    if map.retired.iter().any(|retired| retired.server == server) {
        map.retired.retain(|retired| drained || retired.server != server);
        return Ok(());
    }
    let others: Vec<ServerId> = (map.servers.iter())
        .filter(|(id, entry)| **id != server && entry.state == ServerState::Up && !entry.drained)
        .map(|(id, _)| *id)
        .collect();
    let has_room = others.iter().any(|&other| map.are_apart(others[0], other));
    let entry =
        map.servers.get_mut(&server).ok_or_else(|| Cause::Other(format!("there is no server {server}")))?;
    ensure(has_room || !drained || entry.drained, || {
        format!("draining server {server} would leave fewer than two machines: add a server first")
    })?;
    (entry.drained, entry.forgotten) = (drained, entry.forgotten && drained);
    Ok(())
}

fn forget(map: &mut ClusterMap, server: ServerId) -> Result<(), Cause> {
    let Some(entry) = map.servers.get_mut(&server) else {
        let is_gone = map.retired.iter().any(|retired| retired.server == server);
        return ensure(is_gone, || format!("there is no server {server}"));
    };
    ensure(entry.state == ServerState::Dead, || format!("server {server} is not dead: drain it instead"))?;
    (entry.drained, entry.forgotten) = (true, true);
    Ok(())
}

/// Whether the shard has no primary, and no running server could become one and get the rows.
pub(crate) fn is_lost(map: &ClusterMap, monitor: &Monitor, shard: ShardId) -> bool {
    let can_get_rows =
        |member| monitor.reports().any(|other| has_rows_for(monitor, shard, other.member, member));
    map.placement(shard)
        .active
        .is_some_and(|pair| !pair.members().any(|member| monitor.is_server_overdue(map, member.server)))
        && !monitor.eligible(map, shard).into_iter().any(can_get_rows)
}

/// Whether `retiring` has rows that `primary`'s log carries on from. They may be the same server.
fn has_rows_for(monitor: &Monitor, shard: ShardId, retiring: Member, primary: Member) -> bool {
    let base = monitor.replica(primary, shard).map(|log| log.base).unwrap_or_default();
    let kept = monitor.replica(retiring, shard);
    kept.map_or(retiring == primary, |kept| kept.rows != RowsHeld::Missing && kept.tip >= base)
}

fn accept_loss(map: &mut ClusterMap, monitor: &Monitor, shard: ShardId) -> Result<(), Cause> {
    ensure(shard.0 < map.settings.shards, || format!("there is no shard {shard}"))?;
    ensure(is_lost(map, monitor, shard), || {
        format!("shard {shard} is not lost: a server holds all of it, or has not been silent for long")
    })?;
    let copy = |member: &Member| monitor.replica(*member, shard);
    let mut members: Vec<Member> = monitor.reports().map(|report| report.member).collect();
    members.retain(|&member| map.is_running(member));
    members.sort_by_key(|member| std::cmp::Reverse(copy(member).map(|copy| copy.tip)));

    // The newest log that has rows to go with it, its own or a partner's.
    let pair_up = |primary: Member| {
        let has_rows = has_rows_for(monitor, shard, primary, primary);
        let backup = members.iter().copied().find(|&other| {
            if has_rows {
                map.are_apart(primary.server, other.server)
            } else {
                has_rows_for(monitor, shard, other, primary)
            }
        });
        (has_rows || backup.is_some()).then_some((primary, backup))
    };
    let best = members.iter().copied().find_map(pair_up);
    let any = members.first().map(|&first| {
        (first, members.iter().copied().find(|other| map.are_apart(first.server, other.server)))
    });
    let (primary, backup) =
        best.or(any).ok_or_else(|| Cause::Other("no server is running: start one".to_owned()))?;
    ensure(backup.is_some() || map.settings.min_copies < 2, || {
        "the shard needs servers on two machines: start another".to_owned()
    })?;

    // The logs' epochs count too, in case the map was restored from a backup.
    let seen = members.iter().filter_map(copy).map(|copy| copy.tip.epoch.max(copy.epoch));
    let epoch = seen.fold(map.placement(shard).epoch(), Epoch::max).next();
    let placement = &mut map.shards[shard.0 as usize];
    placement.form(primary, backup);
    placement.forming = Some(Pair { epoch, primary, backup });
    placement.from_scratch = best.is_none();
    map.catalog.history = map.catalog.history.next();
    map.catalog.revision += 1;
    Ok(())
}
