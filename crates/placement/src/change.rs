//! Changes that people ask for. Asking twice does no harm, so a caller may retry after a lost reply.
//! [`crate::Coordinator::change_asked_at`] keeps an earlier attempt that comes late from undoing what has followed.

use std::collections::BTreeSet;

use embank_rows::{ShardId, TableId, TableSpec};
use embank_wire::{
    Catalog, Cause, ClusterId, Epoch, Error, Full, Namespace, Retention, ServerId, Staleness, TableInfo,
    ThirdRole, TokenId,
};

use crate::free_space::FreeSpace;
use crate::init::init;
use crate::map::{
    ClusterMap, Contact, Incarnation, MAX_MAP_BYTES, Member, Pair, RetentionChange, ServerState, TWINS_BYTES,
};
use crate::monitor::{Monitor, is_replaced};
use crate::report::RowsHeld;
use crate::third_holder::NEEDS_THREE_MACHINES;
use crate::twins::{Twin, stored};

/// A table that is being loaded and the one that it will replace count as one.
const MAX_TABLES: usize = 4096;
/// The tables must leave the map room for failovers. This is the most that a shard takes, while it changes hands.
const BYTES_PER_SHARD: usize = 128;
/// A third holder adds this to that.
const BYTES_PER_THIRD: usize = 48;
/// A server's entry takes at most this beside its [`Contact`].
const BYTES_BESIDE_CONTACT: usize = 32;
/// And this is for more servers, and the map's other lists.
const RESERVED_BYTES: usize = 96 << 10;
/// Each takes 20 bytes.
const MAX_REVOKED: usize = 768;
const BYTE_LIMITS_BYTES: usize = 8 << 10;
/// No table takes more than this beside its name. A catalog that is far from full need not be measured.
const MAX_SETTINGS_BYTES: usize = 256;
/// New tables leave this much more, so that those that exist can still be renamed or given other settings.
const SETTINGS_BYTES: usize = 32 << 10;

/// A change to the map that does not follow from the servers' reports.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Change {
    /// Places the shards of the blank map of this `cluster`. Nothing else does.
    Init { cluster: ClusterId, third_holder: Option<ThirdRole> },
    /// Creates the table, or checks its spec and sets whichever other settings are given.
    OpenTable {
        name: String,
        spec: TableSpec,
        staleness: Option<Staleness>,
        retention: Option<Retention>,
        by_operator: bool,
    },
    /// Gives a table a spec that has the same [fixed part](TableSpec::fixed_part).
    SetSpec { name: String, spec: TableSpec },
    /// Sets the padding and the `num_embeddings` of those tables that exist.
    SetSpecialIds(Vec<(TableId, Option<u64>, Option<u64>)>),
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
    /// Has every shard take on a third holder in this role, or give its third holder up.
    SetThirdHolder(Option<ThirdRole>),
    /// Adds `tokens` to those that are revoked, and forgets any that expired before `forget_before`.
    Revoke { tokens: Vec<TokenId>, forget_before: u64 },
    /// Sets or lifts a namespace's limit of bytes.
    LimitBytes { namespace: Namespace, bytes: Option<u64> },
}

/// Whether `change` only opens a table as it is. Every trainer does that with every table, so it must cost little.
pub(crate) fn is_plain_opening(map: &ClusterMap, change: &Change) -> bool {
    let Change::OpenTable { name, spec, staleness, retention, by_operator } = change else { return false };
    map.intents.is_empty()
        && map.catalog.named(name).is_some_and(|table| {
            table.spec == *spec
                && staleness.is_none_or(|it| it == table.staleness)
                && retention.is_none_or(|it| it == table.retention)
                && !(*by_operator && retention.is_some() && table.has_workers_limits())
        })
}

/// Makes `change` in `map`, which is a copy of `before`.
pub(crate) fn apply(
    map: &mut ClusterMap,
    before: &ClusterMap,
    monitor: &Monitor,
    change: &Change,
) -> Result<(), Error> {
    let made = match change {
        &Change::Init { cluster, third_holder } => return init(map, monitor, cluster, third_holder),
        Change::SetThirdHolder(role) => set_third_holder(map, *role),
        Change::Revoke { tokens, forget_before } => {
            map.revoked.extend(tokens);
            if map.revoked != before.revoked {
                map.revoked.retain(|it| it.expires >= *forget_before);
            }
            check_room_for_teams(map, before)
        }
        Change::LimitBytes { namespace, bytes } => {
            match bytes {
                Some(bytes) => map.byte_limits.insert(namespace.clone(), *bytes),
                None => map.byte_limits.remove(namespace),
            };
            check_room_for_teams(map, before)
        }
        Change::OpenTable { name, spec, staleness, retention, by_operator } => {
            map.catalog.check_not_reserved(name)?;
            let before = map.catalog.named(name).map(|table| table.retention);
            open_table(&mut map.catalog, name, spec, *staleness, *retention, *by_operator)?;
            if before.zip(*retention).is_some_and(|(before, given)| before != given) {
                map.retention_change = RetentionChange { catalog: map.catalog.revision, is_pending: true };
            }
            Ok(())
        }
        Change::SetSpec { name, spec } => change_spec(&mut map.catalog, name, spec),
        Change::SetSpecialIds(tables) => {
            for &(id, padding, num_embeddings) in tables {
                if let Ok(place) = map.catalog.tables.binary_search_by_key(&id, |table| table.id) {
                    let table = &mut map.catalog.tables[place];
                    (table.padding, table.num_embeddings) = (padding, num_embeddings);
                }
            }
            map.catalog.revision += u64::from(map.catalog != before.catalog);
            Ok(())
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
        Change::Forget { server } => forget(map, monitor, *server),
        Change::AcceptLoss { shard } => {
            check_lost(map, monitor, *shard)?;
            accept_loss(map, monitor, *shard)?;
            Ok(())
        }
    };
    made?;
    if matches!(
        change,
        Change::OpenTable { .. }
            | Change::SetSpec { .. }
            | Change::SetSpecialIds(_)
            | Change::ReplaceCatalog(_)
    ) && map.catalog != before.catalog
    {
        check_room(map, &before.catalog)?;
    }
    Ok(())
}

/// They take a part of [`RESERVED_BYTES`]. Limits get less, so that they never keep a token from being revoked.
fn check_room_for_teams(map: &ClusterMap, before: &ClusterMap) -> Result<(), Cause> {
    ensure(map.revoked == before.revoked || map.revoked.len() <= MAX_REVOKED, || {
        format!(
            "{MAX_REVOKED} tokens are revoked and have yet to expire: retire the operator's token that signed this one"
        )
    })?;
    ensure(stored(&(&map.byte_limits,)).len() <= BYTE_LIMITS_BYTES, || {
        "the map has no room for more limits: lift those of namespaces that are gone".to_owned()
    })
}

/// The room in the stored map that all but the tables may need.
fn room_beside_tables(map: &ClusterMap) -> usize {
    let per_shard = BYTES_PER_SHARD + map.settings.third_holder.map_or(0, |_| BYTES_PER_THIRD);
    stored(&(&map.servers,)).len() + map.shards.len() * per_shard + RESERVED_BYTES
}

/// Whether the map could name these `newcomers` too, and still store any failover.
pub(crate) fn has_room_for_servers(map: &ClusterMap, newcomers: &[&Contact]) -> bool {
    // Servers may take half of the reserve. The rest is for the map's other lists.
    let servers = stored(&(newcomers,)).len() + newcomers.len() * BYTES_BESIDE_CONTACT;
    let rest = room_beside_tables(map) + servers - RESERVED_BYTES / 2;
    let mut catalog = map.catalog.clone();
    let twins = stored(&(Twin::take_from(&mut catalog),)).len();
    stored(&(&catalog.tables,)).len() + twins.max(TWINS_BYTES) + rest <= MAX_MAP_BYTES
}

/// Fails if the catalog has grown from `before` into the room that the rest of the map may need.
fn check_room(map: &ClusterMap, before: &Catalog) -> Result<(), Cause> {
    let rest = room_beside_tables(map);
    let at_most: usize = map.catalog.tables.iter().map(|table| table.name.len() + MAX_SETTINGS_BYTES).sum();
    if at_most + rest + SETTINGS_BYTES <= MAX_MAP_BYTES - TWINS_BYTES {
        return Ok(());
    }
    // How many tables are stored in full, what those take, and what all take.
    let measure = |catalog: &Catalog| {
        let mut catalog = catalog.clone();
        let twins = Twin::take_from(&mut catalog);
        let full = stored(&(&catalog.tables,)).len();
        (catalog.tables.len(), full, full + stored(&(twins,)).len())
    };
    let ((count_before, full_before, all_before), (count, full, all)) =
        (measure(before), measure(&map.catalog));
    let spare = if count > count_before { SETTINGS_BYTES } else { 0 };
    let is_restore = count <= count_before && !before.restores().is_empty();
    let takes_twins_room =
        !is_restore && full > full_before && full + rest + spare > MAX_MAP_BYTES - TWINS_BYTES;
    match all > all_before && (takes_twins_room || all + rest > MAX_MAP_BYTES) {
        true => Err(Full::Tables.into()),
        false => Ok(()),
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
    by_operator: bool,
) -> Result<(), Cause> {
    Namespace::check_path(name)
        .and(spec.check())
        .and(staleness.iter().try_for_each(Staleness::check))
        .and(retention.iter().try_for_each(Retention::check))
        .map_err(|invalid| Cause::Other(invalid.0))?;

    let revision = catalog.revision + 1;
    if let Some(table) = catalog.tables.iter_mut().find(|table| table.name == name && !table.is_hidden()) {
        if table.spec != *spec {
            return Err(mismatch(table, spec));
        }
        let before = table.clone();
        if let Some(staleness) = staleness.filter(|given| *given != table.staleness) {
            (table.staleness, table.revision) = (staleness, revision);
        }
        table.retention = retention.unwrap_or(table.retention);
        if by_operator && retention.is_some() && table.has_workers_limits() {
            table.is_operators = Some(true);
        }
        if *table == before {
            return Ok(());
        }
    } else {
        let is_full = catalog.tables.len() >= MAX_TABLES && count_names(catalog) >= MAX_TABLES;
        if is_full || catalog.last_table >= TableId::MAX {
            return Err(Full::Tables.into());
        }
        catalog.last_table = catalog.last_table.next();
        catalog.tables.push(TableInfo {
            staleness: staleness.unwrap_or_default(),
            revision,
            retention: retention.unwrap_or_default(),
            starts_with_short_leases: staleness.is_some_and(|it| !it.adaptive)
                && retention.is_some_and(|it| it.max_rows.is_some()),
            is_operators: Some(by_operator),
            ..TableInfo::new(catalog.last_table, name.to_owned(), *spec)
        });
    }
    catalog.revision = revision;
    Ok(())
}

fn change_spec(catalog: &mut Catalog, name: &str, spec: &TableSpec) -> Result<(), Cause> {
    spec.check().map_err(|invalid| Cause::Other(invalid.0))?;
    let table = catalog.tables.iter_mut().find(|table| table.name == name && !table.is_hidden());
    let table = table.ok_or_else(|| Cause::TableNotFound { table: name.into() })?;
    if table.spec.fixed_part() != spec.fixed_part() {
        return Err(mismatch(table, spec));
    } else if table.spec != *spec {
        catalog.revision += 1;
        (table.spec, table.revision) = (*spec, catalog.revision);
    }
    Ok(())
}

fn mismatch(table: &TableInfo, spec: &TableSpec) -> Cause {
    let (stored, requested) = (table.spec.describe_difference(spec), spec.describe_difference(&table.spec));
    Cause::TableMismatch { table: table.name.clone(), stored, requested }
}

fn replace_catalog(catalog: &mut Catalog, next: &Catalog) -> Result<(), Cause> {
    if next == catalog {
        return Ok(());
    }
    if next.revision != catalog.revision + 1 {
        return Err(Cause::Conflict("the tables changed meanwhile: try again".into()));
    }
    let layout = |table: &TableInfo| (table.rows_id(), table.spec.fixed_part(), table.shard_salt());
    let keeps_its_spec = |table: &TableInfo| match catalog.table(table.id) {
        Some(old) => layout(old) == layout(table),
        None => (catalog.last_table.next()..=next.last_table).contains(&table.id),
    };
    let mut added = next.tables.iter().filter(|table| catalog.table(table.id).is_none());
    ensure(added.all(|table| !table.is_closed() && table.inherits.is_none()), || {
        "this cluster no longer restores tables in place: upgrade embank on the machine that restores"
            .to_owned()
    })?;
    let is_valid = next.history >= catalog.history
        && (catalog.last_table..=TableId::MAX).contains(&next.last_table)
        && next.tables.is_sorted_by(|one, other| one.id < other.id)
        && next.tables.iter().all(keeps_its_spec);
    ensure(is_valid, || "the new catalog reuses a table's id, or goes back in history".to_owned())?;
    if count_names(next) > MAX_TABLES || next.tables.len() > 2 * MAX_TABLES {
        return Err(Cause::Full(Full::Tables));
    }
    for table in &next.tables {
        let checked = table.spec.check().and(table.staleness.check()).and(table.retention.check());
        checked.map_err(|invalid| Cause::Other(invalid.0))?;
    }
    catalog.clone_from(next);
    Ok(())
}

/// A hidden table's name is the one that it will have, a space and a token.
fn count_names(catalog: &Catalog) -> usize {
    catalog.tables.iter().map(|table| table.name.split(' ').next()).collect::<BTreeSet<_>>().len()
}

/// The servers that run, and may be given shards.
fn in_service(map: &ClusterMap) -> impl Iterator<Item = ServerId> {
    map.servers
        .iter()
        .filter(|(_, entry)| entry.state == ServerState::Up && !entry.drained)
        .map(|(&id, _)| id)
}

fn set_third_holder(map: &mut ClusterMap, role: Option<ThirdRole>) -> Result<(), Cause> {
    let before = std::mem::replace(&mut map.settings.third_holder, role);
    if before.is_some() || role.is_none() {
        return Ok(());
    }
    ensure(map.count_machines(in_service(map)) >= 3, || NEEDS_THREE_MACHINES.to_owned())?;
    // The tables must fit as if they were added now.
    check_room(map, &Catalog::default()).map_err(|_| {
        Cause::Other(
            "the map has no room to name a third holder for each shard: drop some tables first".to_owned(),
        )
    })
}

fn drain(map: &mut ClusterMap, server: ServerId, drained: bool) -> Result<(), Cause> {
    if let Some(retired) = map.retired.iter_mut().find(|retired| retired.server == server) {
        // No run has this number, so whichever returns is in service. The entry stays for a repeat of this call.
        let no_run = Incarnation(0);
        ensure(!drained || retired.incarnation != no_run, || format!("there is no server {server}"))?;
        if !drained {
            retired.incarnation = no_run;
        }
        return Ok(());
    }
    let has_room = map.count_machines(in_service(map).filter(|&id| id != server)) >= map.settings.holders();
    let shortage = match map.settings.third_holder {
        Some(_) => "three machines: add a server first, or tolerate only one loss with `embank tolerate`",
        None => "two machines: add a server first",
    };
    // To drain a server that is dead and has been replaced is to give it up.
    let is_given_up = map.servers.get(&server).is_some_and(|it| !it.drained && is_replaced(map, server, it));
    let entry =
        map.servers.get_mut(&server).ok_or_else(|| Cause::Other(format!("there is no server {server}")))?;
    ensure(has_room || !drained || entry.drained, || {
        format!("draining server {server} would leave fewer than {shortage}")
    })?;
    (entry.drained, entry.forgotten) = (drained, (entry.forgotten || is_given_up) && drained);
    Ok(())
}

fn forget(map: &mut ClusterMap, monitor: &Monitor, server: ServerId) -> Result<(), Cause> {
    ensure(monitor.starting().all(|(starting, _)| starting != server), || {
        format!("server {server} is not dead: it has started, and is reading its disk")
    })?;
    let Some(entry) = map.servers.get_mut(&server) else {
        let is_gone = map.retired.iter().any(|retired| retired.server == server);
        return ensure(is_gone, || format!("there is no server {server}"));
    };
    let is_heard = monitor.reports().any(|report| report.member.server == server);
    ensure(entry.state == ServerState::Dead && !is_heard, || {
        format!("server {server} is not dead: drain it instead")
    })?;
    (entry.drained, entry.forgotten) = (true, true);
    Ok(())
}

/// Whether the shard has no primary, and no running server could become one and get the rows.
pub(crate) fn is_lost(map: &ClusterMap, monitor: &Monitor, shard: ShardId) -> bool {
    let can_get_rows =
        |member| monitor.reports().any(|other| has_rows_for(map, monitor, shard, other.member, member));
    map.placement(shard)
        .active
        .is_some_and(|pair| !pair.members().any(|member| monitor.is_server_overdue(map, member.server)))
        && !monitor.starting().any(|(_, shards)| shards.contains(&shard))
        && !monitor.eligible(map, shard).into_iter().any(can_get_rows)
}

/// Fails unless the shard is lost, and every server that runs has told what it has of it.
fn check_lost(map: &ClusterMap, monitor: &Monitor, shard: ShardId) -> Result<(), Error> {
    ensure(shard.0 < map.settings.shards, || format!("there is no shard {shard}"))?;
    if let Some((server, _)) = monitor.starting().find(|(_, shards)| shards.contains(&shard)) {
        let why = format!(
            "shard {shard} is not lost: server {server} has a copy, and is still reading its disk. Wait for it, or stop it"
        );
        return Err(Cause::Other(why).into());
    }
    ensure(is_lost(map, monitor, shard), || {
        format!(
            "shard {shard} is not lost: a server holds all of it or has not been silent for long, or its loss has been accepted"
        )
    })?;
    let is_holder =
        |server| map.placement(shard).active.iter().flat_map(Pair::members).any(|it| it.server == server);
    let unsettled = monitor.reports().filter(|report| {
        // A holder that is back with an empty disk vouches for its partner's, but only once it has seen the map.
        !map.is_running(report.member)
            || (is_holder(report.member.server)
                && report.revision < map.revision
                && !monitor.is_failing(report.member))
    });
    let overdue = map.servers.keys().copied().filter(|&server| monitor.is_server_overdue(map, server));
    match unsettled.map(|report| report.member.server).chain(overdue).next() {
        Some(server) => {
            Err(Error::unavailable(format!("it is not yet known what server {server} has of shard {shard}")))
        }
        None if monitor.has_listened() => Ok(()),
        None => Err(Error::unavailable("the coordinator has only just begun to listen to the servers")),
    }
}

/// Whether `retiring` has rows that `primary`'s log carries on from. They may be the same server.
fn has_rows_for(
    map: &ClusterMap,
    monitor: &Monitor,
    shard: ShardId,
    retiring: Member,
    primary: Member,
) -> bool {
    match (monitor.replica(retiring, shard), monitor.replica(primary, shard)) {
        (Some(kept), Some(log)) => kept.has_rows_for(log, map),
        (Some(kept), None) => kept.rows != RowsHeld::Missing,
        (None, _) => retiring == primary,
    }
}

fn accept_loss(map: &mut ClusterMap, monitor: &Monitor, shard: ShardId) -> Result<(), Error> {
    let copy = |member: &Member| monitor.replica(*member, shard);
    let mut members: Vec<Member> = monitor.reports().map(|report| report.member).collect();
    members.sort_by_key(|member| std::cmp::Reverse(copy(member).map(|copy| copy.tip)));

    let space = FreeSpace::of(map, monitor);
    let lacks_room = |member: Member| !space.has_room(map, shard, member);
    let with_backup = |first: Member| {
        let others = members.iter().copied().filter(|other| map.are_apart(first.server, other.server));
        (first, others.min_by_key(|&other| (!space.has_files(map, shard, other), lacks_room(other))))
    };
    // The newest log that has rows to go with it, its own or a partner's.
    let pair_up = |primary: Member| {
        let has_rows = |member: &Member| has_rows_for(map, monitor, shard, *member, primary);
        match has_rows(&primary) {
            true => Some(with_backup(primary)),
            false => members.iter().copied().find(has_rows).map(|backup| (primary, Some(backup))),
        }
    };
    let best = members.iter().copied().find_map(pair_up);
    let best_tip = best.and_then(|(primary, _)| copy(&primary)).map(|copy| copy.tip).unwrap_or_default();
    // A server that was being given a copy still has the rows that this was to replace.
    let former_of =
        |it: &Member| Some((copy(it).filter(|copy| copy.rows == RowsHeld::Missing)?.former?, *it));
    let former = members.iter().filter_map(former_of).max().filter(|&(tip, _)| tip > best_tip);
    let (primary, backup) = (former.map(|(_, member)| with_backup(member)))
        .or(best)
        .or(members.first().copied().map(with_backup))
        .ok_or_else(|| Cause::Other("no server is running: start one".to_owned()))?;
    ensure(backup.is_some() || map.settings.min_copies < 2, || {
        "the shard needs servers on two machines: start another".to_owned()
    })?;

    // Its backup may have to give up sound rows for these, which could yet prove damaged.
    if copy(&primary).is_some_and(|copy| copy.rows == RowsHeld::Loading && !copy.is_archive) {
        let server = primary.server;
        return Err(Error::unavailable(format!(
            "server {server} has the best copy of shard {shard}, and is still reading it: wait for it, or stop it"
        )));
    }

    // The logs' epochs count too, in case the map was restored from a backup.
    let seen = members.iter().filter_map(copy).map(|copy| copy.tip.epoch.max(copy.epoch));
    let epoch = seen.fold(map.placement(shard).epoch(), Epoch::max).next();
    let is_log_only = backup.is_some_and(lacks_room);
    let placement = &mut map.shards[shard.0 as usize];
    placement.form(primary, backup);
    placement.lacks_room = is_log_only;
    placement.forming = Some(Pair { epoch, primary, backup, third: None });
    (placement.from_scratch, placement.from_former) = (best.is_none() && former.is_none(), former.is_some());
    let salvaged = former.map_or(best_tip, |(tip, _)| tip);
    map.give_up(shard, salvaged, epoch);
    map.cold_starts.retain(|start| start.shard != shard);
    map.begin_history_after_loss();
    Ok(())
}

#[cfg(test)]
mod tests {
    use embank_rows::{Init, Optimizer};

    use super::*;

    #[test]
    fn the_largest_settings_leave_room_to_spare() {
        let optimizer = Optimizer::Adam {
            lr: 0.1,
            beta1: 0.9,
            beta2: 0.99,
            eps: 0.1,
            weight_decay: 0.1,
            corrects_eps: true,
            decays_first: true,
            skips_correction: false,
        };
        let init = Init::Uniform { low: -1.0, high: 1.0, seed: u64::MAX };
        let table = TableInfo {
            id: TableId::MAX,
            name: String::new(),
            spec: TableSpec { dim: usize::MAX, optimizer, init, storage: embank_rows::Storage::Int16 },
            staleness: Staleness {
                read_bound: !0,
                write_bound: !0,
                adaptive: true,
                slack: Some(1.0),
                stride: Some(16),
            },
            revision: u64::MAX,
            loading: true,
            retention: Retention { min_count: Some(!0), ttl: Some(1.0), max_rows: Some(!0) },
            is_imported: true,
            starts_with_short_leases: true,
            inherits: None,
            salt: None,
            closed_by: 0,
            cursor_id: None,
            branch_history: None,
            heartbeats: 0,
            imported_over: None,
            is_operators: None,
            padding: Some(u64::MAX),
            num_embeddings: Some(u64::MAX),
        };
        assert!(stored(&(vec![table],)).len() <= MAX_SETTINGS_BYTES * 3 / 4);
    }
}
