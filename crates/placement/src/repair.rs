//! What cannot wait: activating a formed epoch, and replacing a member that has failed.
//!
//! Failover, restart, a wiped disk, a one-way partition, a slow primary and SIGTERM are all one case here: the
//! shard's pair is in trouble, so every possible pair is given a cost and the cheapest is proposed. A
//! [third holder](crate::third_holder) is one of the candidates, and is chosen after the pair. A holder that has not
//! failed [stays](crate::kept_copies), if perhaps in another place.

use embank_planted::planted;
use embank_rows::ShardId;

use crate::balance::{Fullness, Load};
use crate::free_space::FreeSpace;
use crate::map::{ClusterMap, Member, Pair, Placement};
use crate::monitor::{Dial, Monitor};
use crate::report::{FollowerStatus, RowsHeld};
use crate::{cold_starts, kept_copies, third_holder};

/// Takes the next urgent step, if any, for every shard.
pub(crate) fn repair(map: &mut ClusterMap, monitor: &Monitor) {
    let (mut load, mut space) = (Load::of(map), FreeSpace::of(map, monitor));
    for shard in (0..map.settings.shards).map(ShardId) {
        let index = shard.0 as usize;
        let Some(pair) = map.shards[index].newest() else { continue };
        let before = map.shards[index].clone();
        let primary_report = monitor.replica(pair.primary, shard).filter(|report| report.epoch == pair.epoch);
        if primary_report.is_some_and(|report| report.backup == Some(FollowerStatus::CaughtUp)) {
            map.shards[index].activate();
        }
        if map.shards[index].is_settled()
            && let Some(rows) = least_rows(monitor, shard, pair)
        {
            // Once the backup has caught up, a moment's lag does not bring the retired copies back.
            let has_caught_up = map.shards[index].fully_replicated
                || (rows == RowsHeld::Ready && primary_report.is_some_and(|report| report.rebuild.is_none()));
            map.shards[index].fully_replicated = rows != RowsHeld::Missing && has_caught_up;
        }
        if let Some(next) = repaired(map, monitor, &load, &space, shard, pair).filter(|&next| next != pair) {
            let Pair { primary, backup, third, .. } = next;
            let lacks_room = backup.is_some_and(|backup| !space.has_room(map, shard, backup));
            cold_starts::note(map, monitor, shard, primary);
            map.shards[index].form_with_third(primary, backup, third);
            map.shards[index].lacks_room = lacks_room;
        }
        if map.shards[index] != before {
            load.count(&before, -1);
            load.count(&map.shards[index], 1);
            space.count(shard, &before, -1);
            space.count(shard, &map.shards[index], 1);
        }
    }
    // A cluster that began with one server acknowledges nothing with one copy, once it has had two.
    if map.shards.iter().all(Placement::has_had_two_copies) {
        map.settings.min_copies = 2;
    }
}

/// The worst of the members' rows, if all have reported on them.
fn least_rows(monitor: &Monitor, shard: ShardId, pair: Pair) -> Option<RowsHeld> {
    // An older report may be of the empty replica that it was before it began to take a copy.
    let rows = |member| {
        let report = monitor.replica(member, shard).filter(|report| report.tip.epoch >= pair.epoch);
        report.map(|report| report.rows_in_role(pair, member))
    };
    pair.members().map(rows).min().flatten()
}

/// The members that `shard` should have in place of those of `pair`. They are the same if nothing is wrong.
fn repaired(
    map: &ClusterMap,
    monitor: &Monitor,
    load: &Load,
    space: &FreeSpace<'_>,
    shard: ShardId,
    pair: Pair,
) -> Option<Pair> {
    if must_wait(map, monitor, shard, pair) {
        return None;
    }
    let (primary, backup) = match needs_repair(map, monitor, shard, pair) {
        true => cheapest_pair(map, monitor, load, space, shard, pair)?,
        false => (pair.primary, pair.backup),
    };
    let next = Pair { primary, backup, third: None, ..pair };
    let next = Pair { third: third_holder::beside(map, monitor, space, shard, pair, next), ..next };
    // Even a primary that stays must be eligible, since the map may have been restored from a backup.
    (next == pair || monitor.eligible(map, shard).contains(&primary)).then_some(next)
}

/// Whether the shard is better left as it is for now, whatever is wrong with it.
fn must_wait(map: &ClusterMap, monitor: &Monitor, shard: ShardId, pair: Pair) -> bool {
    // A slow server's reports may be as late as all else that it sends. That does not hold up another's failover.
    let has_failed = pair.members().any(|member| !map.is_running(member) || monitor.is_failing(member));
    if pair
        .members()
        .any(|member| monitor.is_overdue(map, member) && !(has_failed && monitor.is_slow(member)))
    {
        return true;
    }
    // Only disks are left, and any server may have a mark which shows that they are old.
    if map.placement(shard).active.is_some_and(|active| !active.members().any(|it| map.is_running(it)))
        && map.servers.keys().any(|&server| monitor.is_server_overdue(map, server))
    {
        return true;
    }
    // A primary that was asked to stop serves on while all its followers replay, or the shard would stall for that.
    let is_replaying = |backup| {
        !monitor.is_unhealthy(backup)
            && !monitor.is_link_broken(pair.primary, backup)
            && monitor.replica(backup, shard).is_some_and(|report| report.rows == RowsHeld::Loading)
    };
    monitor.report(pair.primary).is_some_and(|report| report.leaving && !report.hung)
        && monitor.replica(pair.primary, shard).is_some_and(|report| report.rows == RowsHeld::Ready)
        && pair.backup.is_some()
        && pair.followers().all(is_replaying)
}

/// Whether the primary or the backup should be replaced.
fn needs_repair(map: &ClusterMap, monitor: &Monitor, shard: ShardId, holders: Pair) -> bool {
    let pair = Pair { third: None, ..holders };
    let lacks_rows = |member| {
        monitor
            .replica(member, shard)
            .is_some_and(|it| it.epoch == pair.epoch && it.rows == RowsHeld::Missing)
    };
    // A holder that is only slow or full leaves by a learner. That takes rows to keep, and an epoch that has opened.
    let is_burden = |member| {
        (monitor.stays_full(member) || monitor.is_slow(member))
            && (monitor.last_lacked_rows(member, shard) || !map.placement(shard).is_settled())
    };
    planted!(Bug::SpendsCopies if pair.members().any(|it| monitor.stays_full(it) || monitor.is_slow(it)), return true);
    // The third holder has the rows, so it makes a better backup.
    (holders.third.is_some() && pair.backup.is_some_and(lacks_rows))
        || pair.members().any(|member| !map.is_running(member) || monitor.is_failing(member) || is_burden(member))
        // Its primaries move first, which costs no copy.
        || (monitor.is_slow(pair.primary) && !holders.members().any(|it| monitor.is_disk_full(it)))
        || !map.is_spread(pair)
        || pair.backup.is_none_or(|backup| monitor.is_link_broken(pair.primary, backup))
        || pair.backup.is_some_and(|backup| is_unreachable_newcomer(map, monitor, shard, backup))
        || monitor
            .replica(pair.primary, shard)
            .is_some_and(|it| it.rows == RowsHeld::Missing || it.has_unreadable_rows || it.is_archive)
}

/// Whether `backup` cannot be dialled, and is no holder. A holder has shown that its partner can reach it.
fn is_unreachable_newcomer(map: &ClusterMap, monitor: &Monitor, shard: ShardId, backup: Member) -> bool {
    let is_holder = map.placement(shard).active.iter().flat_map(Pair::members).any(|holder| holder == backup);
    !is_holder && monitor.dial(backup) == Dial::Failed
}

/// What is wrong with a pair, worst first. The lowest wins.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    cannot_talk: bool,
    /// Such a primary serves nothing. It only passes its log to a backup that has the rows.
    primary_lacks_rows: bool,
    /// The primary cannot read all its rows, and the backup has none to take over with.
    stays_damaged: bool,
    primary_failing: bool,
    backup_failing: bool,
    backup_unreachable: bool,
    /// It would not even serve reads, since a log that waits for room does not take a new epoch's first entry.
    cannot_open: bool,
    /// The holders that have not failed, and would be dropped all the same.
    spent_copies: usize,
    /// The backup would take the log, so that writes go on, but no rows. Or the primary could not load its own.
    lacks_room: bool,
    /// Writes would be refused. A sound holder does not count, since it stays in any case. Nor is that a reason to swap
    /// roles: it frees nothing, and reads would wait for the full disk to take the new epoch's first entry.
    full_disks: usize,
    no_backup: bool,
    /// It would have to load all of its rows first, into memory that nobody has reserved.
    primary_archived: bool,
    primary_loading: bool,
    /// Rows would be copied from the slow side.
    primary_slow: bool,
    /// A server that failed with several partners is probably the one at fault.
    broken_links: usize,
    /// It may be switched off at any moment, which outweighs any data that it still has.
    backup_drained: bool,
    /// It has no whole copy to lose, so training need not wait for it.
    backup_slow: bool,
    /// A server that was emptied because it was slow would otherwise win by its load, or by its old rows.
    backup_on_trial: bool,
    backup_needs: Needs,
    /// An archive becomes a backup by loading its own files, so it comes after a whole copy and before an empty server.
    backup_archived: bool,
    /// Workers need not wait while the other holder reads all of its rows, which comes before a new copy.
    primary_damaged: bool,
    moves_primary: bool,
    moves_backup: bool,
    /// It has only just joined. That counts for little, or a holder that restarts would lose its place.
    backup_untried: bool,
    /// An empty server would otherwise take all of a lost one's copies, through its one link.
    backup_taking: usize,
    backup_load: Fullness,
    /// Servers that share a machine share its link, and a rebuild is heavy on that.
    backup_machine_load: usize,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Needs {
    Log,
    Rows,
    Everything,
    /// Its rows are too old to catch up. Should both holders be lost meanwhile, they are still better than none.
    Overwriting,
}

fn cheapest_pair(
    map: &ClusterMap,
    monitor: &Monitor,
    load: &Load,
    space: &FreeSpace<'_>,
    shard: ShardId,
    current: Pair,
) -> Option<(Member, Option<Member>)> {
    let sound = kept_copies::sound_holders(map, monitor, shard, map.placement(shard));
    planted!(Bug::SpendsCopies, let sound = Vec::<Member>::new());
    let is_needlessly_full = |it: &Member| monitor.is_disk_full(*it) && !sound.contains(it);
    let spent_copies = |primary: Member, backup: Option<Member>| {
        let left_out = || sound.iter().filter(|&&it| it != primary && Some(it) != backup);
        let may_be_third = |&it: &Member| {
            current.third.is_some()
                && map.is_apart_from(it, backup.into_iter().chain([primary]))
                && !monitor.is_link_broken(primary, it)
        };
        left_out().count() - usize::from(left_out().any(may_be_third))
    };
    let cost = |primary: Member, backup: Option<Member>| {
        let log = monitor.replica(primary, shard);
        let rows = log.map_or(RowsHeld::Ready, |report| report.rows);
        let base = log.map(|report| report.base).unwrap_or_default();
        let copy = backup.and_then(|backup| monitor.replica(backup, shard));
        let backup_needs = match copy.filter(|copy| copy.tip >= base && copy.tip.index.0 > 0) {
            Some(copy) if copy.rows == RowsHeld::Missing => Needs::Rows,
            Some(copy) if log.is_none_or(|log| copy.has_rows_for(log, map)) => Needs::Log,
            _ if copy.is_some_and(|it| it.rows != RowsHeld::Missing && it.tip.index.0 > 0) => {
                Needs::Overwriting
            }
            _ => Needs::Everything,
        };
        let is_possible = match backup {
            Some(backup) if !space.has_files(map, shard, backup) => false,
            // It acknowledges nothing, so it may share a machine with the retiring replica that it needs.
            Some(backup) if rows == RowsHeld::Missing => backup != primary && backup_needs == Needs::Log,
            Some(backup) => map.are_apart(primary.server, backup.server),
            None => {
                rows != RowsHeld::Missing
                    && map.settings.min_copies < 2
                    && !map.placement(shard).has_had_two_copies()
            }
        };
        let is_open =
            (primary, backup) == (current.primary, current.backup) && map.placement(shard).is_settled();
        is_possible.then(|| Cost {
            cannot_talk: backup.is_some_and(|backup| monitor.is_link_broken(primary, backup)),
            primary_lacks_rows: rows == RowsHeld::Missing,
            stays_damaged: log.is_some_and(|it| it.has_unreadable_rows) && backup_needs != Needs::Log,
            primary_failing: monitor.is_failing(primary),
            backup_failing: backup.is_some_and(|backup| monitor.is_failing(backup)),
            backup_unreachable: backup
                .is_some_and(|backup| is_unreachable_newcomer(map, monitor, shard, backup)),
            cannot_open: !is_open && [primary].into_iter().chain(backup).any(|it| monitor.waits_for_room(it)),
            spent_copies: spent_copies(primary, backup),
            lacks_room: backup.is_some_and(|backup| !space.has_room(map, shard, backup))
                || (monitor.is_archived(primary, shard) && !space.has_room(map, shard, primary)),
            full_disks: [primary].into_iter().chain(backup).filter(is_needlessly_full).count(),
            no_backup: backup.is_none(),
            primary_archived: monitor.is_archived(primary, shard),
            primary_loading: rows == RowsHeld::Loading && !monitor.is_archived(primary, shard),
            primary_slow: monitor.is_slow(primary),
            broken_links: monitor.broken_links_of(primary)
                + backup.map_or(0, |backup| monitor.broken_links_of(backup)),
            backup_slow: backup.is_some_and(|backup| monitor.is_slow(backup) && !sound.contains(&backup)),
            backup_on_trial: backup
                .is_some_and(|it| monitor.is_on_trial(it) && !current.members().any(|held| held == it)),
            backup_needs,
            backup_archived: copy.is_some_and(|copy| copy.is_archive),
            primary_damaged: log.is_some_and(|it| it.has_unreadable_rows),
            backup_drained: backup.is_some_and(|backup| map.servers[&backup.server].drained),
            moves_primary: primary != current.primary,
            moves_backup: backup != current.backup,
            backup_untried: backup.is_some_and(|backup| monitor.dial(backup) == Dial::Untried),
            backup_taking: backup.map_or(0, |backup| load.taking(backup.server)),
            backup_load: backup.map(|backup| load.with_another(monitor, backup)).unwrap_or_default(),
            backup_machine_load: backup.map_or(0, |backup| load.on_machine(backup.server)),
        })
    };
    let backups = || monitor.reports().map(|report| Some(report.member)).chain([None]);
    let pairs =
        monitor.eligible(map, shard).into_iter().flat_map(|primary| backups().map(move |b| (primary, b)));
    pairs
        .filter_map(|(primary, backup)| Some((cost(primary, backup)?, (primary, backup))))
        .min()
        // Rows that are still being read could yet prove damaged, so no others are given up for them. An archive is read
        // only once it leads.
        .filter(|(cost, _)| !(cost.primary_loading && cost.backup_needs == Needs::Overwriting))
        .map(|best| best.1)
}
