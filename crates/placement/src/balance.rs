//! What can wait: drains, the relief and the trials of slow or full servers, and spreading copies and primaries evenly.
//!
//! A copy moves by way of a learner, so a planned move never leaves a shard with fewer
//! whole copies than it had. A [third holder](crate::third_holder) joins in the same way.
//! The pair changes by [switches](Placement::switch), so training goes on after any step.
//!
//! Servers get copies in proportion to their memory, to within one and as far as machines allow, and then the primaries are evened
//! out. A learner is first marked as awaited, and switched in once its primary reports that it has all that is
//! committed. A primary that is to leave changes places with a follower first, and a drained one does so before any row
//! is copied.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use embank_planted::planted;
use embank_rows::ShardId;
use embank_wire::{ServerId, ThirdRole};

use crate::free_space::FreeSpace;
use crate::map::{ClusterMap, Learner, Member, Pair, Placement, Third};
use crate::monitor::{Dial, Monitor};
use crate::report::{FollowerStatus, RowsHeld};
use crate::{kept_copies, restarts, third_holder};

/// How many copies a server sends or takes at once before planned moves wait.
const COPIES_AT_ONCE: usize = 2;

/// What each server will hold once the moves under way have ended.
pub(crate) struct Load {
    servers: BTreeMap<ServerId, Counts>,
    /// The copies and primaries on each machine.
    machines: Vec<usize>,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    /// Those with rows in memory.
    copies: usize,
    archives: usize,
    primaries: usize,
    /// The copies that it sends or takes.
    copying: usize,
    /// Those of them that it takes.
    taking: usize,
    /// Those of them that give a shard its second copy back.
    rebuilding: usize,
    machine: usize,
}

/// A server's copies over its memory budget, in a unit that is only for comparing.
///
/// The copy that may move counts as three quarters on either side. With a half, two servers whose budgets differ by a
/// few bytes would trade a copy for nothing.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Fullness(u128);

impl Fullness {
    fn of(quarter_copies: usize, monitor: &Monitor, member: Member) -> Self {
        let budget = monitor.report(member).map_or(0, |report| report.free.memory_budget_bytes);
        Self(((quarter_copies as u128) << 96) / u128::from(budget.max(1)))
    }
}

impl Load {
    pub fn of(map: &ClusterMap) -> Self {
        let (mut servers, mut numbers) = (BTreeMap::new(), BTreeMap::new());
        for (&server, entry) in &map.servers {
            let next = numbers.len();
            let machine = *numbers.entry(&entry.contact.machine).or_insert(next);
            servers.insert(server, Counts { machine, ..Counts::default() });
        }
        let mut load = Self { servers, machines: vec![0; numbers.len()] };
        map.shards.iter().for_each(|placement| load.count(placement, 1));
        load
    }

    /// Counts one shard or, if `sign` is -1, takes it out again.
    pub fn count(&mut self, placement: &Placement, sign: isize) {
        let Some(pair) = placement.newest() else { return };
        let add = |count: &mut usize, times: usize| *count = count.wrapping_add_signed(sign * times as isize);
        let replaced = placement.learner.and_then(|learner| learner.relieves());
        let learner = placement.learner.map(|learner| learner.member);
        let backup = pair.backup.filter(|_| !placement.fully_replicated && !placement.lacks_room);
        let targets = || learner.into_iter().chain(backup);
        for member in placement.members() {
            let Some(counts) = self.servers.get_mut(&member.server) else { continue };
            let (leads, stays) =
                (usize::from(member == pair.primary), usize::from(Some(member.server) != replaced));
            add(&mut counts.primaries, leads);
            let is_archive = placement.is_archive(member);
            add(if is_archive { &mut counts.archives } else { &mut counts.copies }, stays);
            add(&mut counts.copying, targets().filter(|&target| leads > 0 || target == member).count());
            add(&mut counts.taking, targets().filter(|&target| target == member).count());
            add(&mut counts.rebuilding, usize::from(backup.is_some_and(|it| leads > 0 || it == member)));
            add(&mut self.machines[counts.machine], if is_archive { 0 } else { leads + stays });
        }
    }

    /// The copies that it is taking now, through its one link and onto its one disk.
    pub fn taking(&self, server: ServerId) -> usize {
        self.get(server).taking
    }

    /// How full `member` would be with one more copy, for its memory.
    pub fn with_another(&self, monitor: &Monitor, member: Member) -> Fullness {
        self.fullness(monitor, member, false, 1)
    }

    /// The same with one copy less. A copy should move only to a server whose [`Self::with_another`] is lower.
    fn with_one_less(&self, monitor: &Monitor, member: Member) -> Fullness {
        self.fullness(monitor, member, false, -1)
    }

    /// Archives are spread apart from the other copies, and in the same proportions: memory stands for a server's size.
    fn fullness(&self, monitor: &Monitor, member: Member, of_archives: bool, change: isize) -> Fullness {
        let Counts { copies, archives, .. } = self.get(member.server);
        let held = if of_archives { archives } else { copies };
        Fullness::of((4 * held).saturating_add_signed(3 * change), monitor, member)
    }

    /// The copies and primaries on all the servers of its machine.
    pub fn on_machine(&self, server: ServerId) -> usize {
        self.servers.get(&server).map_or(0, |counts| self.machines[counts.machine])
    }

    fn get(&self, server: ServerId) -> Counts {
        self.servers.get(&server).copied().unwrap_or_default()
    }
}

/// Ends the moves that can end, and starts those that are worth starting.
pub(crate) fn balance(map: &mut ClusterMap, monitor: &Monitor) {
    let mut space = FreeSpace::of(map, monitor);
    for shard in (0..map.settings.shards).map(ShardId) {
        let (index, before) = (shard.0 as usize, map.placement(shard).clone());
        end_move(map, monitor, shard);
        recall_retiring_replica(map, monitor, &space, shard);
        if let Some(learner) = third_holder::recall(map, monitor, &space, shard) {
            map.shards[index].learner = Some(learner);
        }
        map.shards[index].awaits_return = restarts::awaits_return(map, monitor, shard);
        if map.shards[index] != before {
            space.count(shard, &before, -1);
            space.count(shard, &map.shards[index], 1);
        }
    }
    resume_copies(map, monitor, &mut space);
    space.review(map);
    make_way_for_rebuilds(map, monitor);
    give_up_thirds(map, monitor);
    change_roles(map, monitor);
    hand_over_unwanted(map, monitor);
    while let Some((shard, learner)) = next_move(map, monitor) {
        map.shards[shard.0 as usize].learner = Some(learner);
    }
    // One chain at a time: a shard that is changing is no use to the next, which would go the long way round.
    let is_changing = |placement: &Placement| {
        placement.learner.is_some()
            || (!placement.fully_replicated && placement.members().all(|m| map.is_running(m)))
    };
    if !map.shards.iter().any(is_changing) {
        for (shard, next) in next_handovers(map, monitor).unwrap_or_default() {
            map.shards[shard.0 as usize].switch(next);
        }
    }
    kept_copies::review_logs(map, monitor);
}

/// Gives up the moves that only even servers out, if either end has come to share its link with a shard's second copy.
/// They start again once that is whole.
fn make_way_for_rebuilds(map: &mut ClusterMap, monitor: &Monitor) {
    let ends = |(shard, placement): (ShardId, &Placement)| {
        let pair = placement.newest()?;
        let is_copied = !placement.fully_replicated && !placement.lacks_room && !placement.awaits_return;
        let backup = pair.backup.filter(|&it| is_copied && monitor.last_lacked_rows(it, shard))?;
        Some([pair.primary, backup])
    };
    let rebuilding = BTreeSet::from_iter(map.placements().filter_map(ends).flatten());
    let wants_archives = map.settings.third_holder == Some(ThirdRole::Archive);
    let is_in_the_way = |&(shard, placement): &(ShardId, &Placement)| {
        let (Some(pair), Some(learner)) = (placement.active, placement.learner) else { return false };
        let could_stay = |holder: Member| {
            !map.servers[&holder.server].drained
                && !monitor.is_slow(holder)
                && !monitor.is_disk_full(holder)
                && (wants_archives || Some(holder) != pair.archive())
        };
        placement.fully_replicated
            && !monitor.has_useful_learner(shard, placement)
            && pair.members().any(|it| Some(it.server) == learner.relieves() && could_stay(it))
            && (rebuilding.contains(&pair.primary) || rebuilding.contains(&learner.member))
    };
    for shard in Vec::from_iter(map.placements().filter(is_in_the_way).map(|(shard, _)| shard)) {
        map.shards[shard.0 as usize].drop_learner();
    }
}

/// Once the cluster is to tolerate only one loss, each shard with three whole copies gives up the one on the fuller server.
fn give_up_thirds(map: &mut ClusterMap, monitor: &Monitor) {
    if map.settings.third_holder.is_some() || !map.shards.iter().any(Placement::has_third) {
        return;
    }
    let mut load = Load::of(map);
    // This is a remedy for a full disk, so that does not hold it up, and nor does the relief of that disk.
    let is_due = |(shard, placement): (ShardId, &Placement)| {
        let pair = placement.active.filter(|it| placement.fully_replicated && it.third.is_some())?;
        let is_free = placement.learner.is_none() || pair.members().any(|it| monitor.stays_full(it));
        (is_free && pair.members().all(|it| can_serve(monitor, it, shard, pair))).then_some((shard, pair))
    };
    for (shard, pair) in Vec::from_iter(map.placements().filter_map(is_due)) {
        let burden = |&it: &Member| {
            let is_drained = map.servers[&it.server].drained;
            (is_drained, monitor.is_disk_full(it), monitor.is_slow(it), load.with_one_less(monitor, it))
        };
        let leaves = pair.archive().or(pair.followers().max_by_key(burden)).expect("it has two followers");
        let placement = &mut map.shards[shard.0 as usize];
        load.count(placement, -1);
        placement.switch(pair.without(leaves));
        load.count(placement, 1);
    }
}

/// Has third holders load or free their rows, as the cluster's setting asks.
///
/// An archive also loads its rows if its server is much emptier than the backup's. Once it has, the fuller of the
/// two becomes the archive. So a copy moves with no row sent. In the same way each archive is loaded now and then, only to
/// try its files.
fn change_roles(map: &mut ClusterMap, monitor: &Monitor) {
    let Some(wanted) = map.settings.third_holder else { return };
    let (mut load, mut space) = (Load::of(map), FreeSpace::of(map, monitor));
    let unsettled = unsettled_servers(map);
    // One at a time on each server, since loading takes its disk and its cores.
    let is_changing = |placement: &&Placement| {
        let is_copy = placement.newest().and_then(|it| it.third).is_some_and(|it| it.role == ThirdRole::Copy);
        is_copy && (wanted == ThirdRole::Archive || !placement.fully_replicated)
    };
    let mut busy =
        BTreeSet::from_iter(map.shards.iter().filter(is_changing).flat_map(|it| it.members().skip(1)));
    for (shard, pair) in Vec::from_iter(stable_shards(map, monitor)) {
        let (Some(backup), Some(third)) = (pair.backup, pair.third) else { continue };
        let fullness = |&it: &Member| load.with_one_less(monitor, it);
        let is_damaged = |it| monitor.replica(it, shard).is_some_and(|it| it.has_unreadable_rows);
        let evens_out = fullness(&backup) > load.with_another(monitor, third.member)
            && may_lead(map, monitor, third.member)
            && pair.followers().all(|it| !unsettled.contains(&it.server));
        let is_load_due = monitor.replica(third.member, shard).is_some_and(|it| it.is_load_due)
            && is_target(map, monitor, third.member);
        let next = match (third.role, wanted) {
            (ThirdRole::Copy, ThirdRole::Archive) if !pair.members().any(is_damaged) => {
                let with_room = pair.followers().filter(|&it| space.has_room_for_next_base(shard, it));
                let Some(archive) = with_room.max_by_key(fullness) else { continue };
                pair.with_third(archive, wanted)
            }
            (ThirdRole::Archive, _)
                if (wanted == ThirdRole::Copy || evens_out || is_load_due)
                    && pair.followers().all(|it| !busy.contains(&it))
                    && space.has_room(map, shard, third.member) =>
            {
                busy.extend(pair.followers());
                pair.with_third(third.member, ThirdRole::Copy)
            }
            _ => continue,
        };
        let placement = &mut map.shards[shard.0 as usize];
        let before = placement.clone();
        placement.switch(next);
        for (placement, sign) in [(&before, -1), (&*placement, 1)] {
            load.count(placement, sign);
            space.count(shard, placement, sign as i128);
        }
    }
}

/// A drained server first stops leading, so that its copies are made from the side that stays. It may be drained
/// because its link is bad. One that workers cannot reach stops leading too, and keeps its copies.
fn hand_over_unwanted(map: &mut ClusterMap, monitor: &Monitor) {
    planted!(Bug::CopiesFromDrainedServer, return);
    let handover = |(shard, pair): (ShardId, Pair)| {
        let is_due = map.servers[&pair.primary.server].drained || monitor.is_out_of_reach(pair.primary);
        let successor = successors(pair).find(|&it| is_due && may_lead(map, monitor, it))?;
        Some((shard, pair.led_by(successor)))
    };
    for (shard, next) in Vec::from_iter(stable_shards(map, monitor).filter_map(handover)) {
        map.shards[shard.0 as usize].switch(next);
    }
}

/// The followers that have their rows in memory.
fn successors(pair: Pair) -> impl Iterator<Item = Member> {
    pair.followers().filter(move |&it| Some(it) != pair.archive())
}

/// Whether a follower is one that a shard may be handed to by choice.
fn may_lead(map: &ClusterMap, monitor: &Monitor, follower: Member) -> bool {
    monitor.is_steady(follower)
        && monitor.dial(follower) == Dial::Reached
        && !monitor.is_distrusted(follower)
        && !monitor.is_out_of_reach(follower)
        && !map.servers[&follower.server].drained
}

fn end_move(map: &mut ClusterMap, monitor: &Monitor, shard: ShardId) {
    let placement = map.placement(shard);
    let (Some(pair), Some(learner)) = (placement.active, placement.learner) else { return };
    let Learner { member, is_awaited, .. } = learner;
    let (leaves, third_role) = (learner.relieves(), map.settings.third_holder);
    // Only a repair may give this shard its next epoch: after a lost map, that number may be in a log already.
    if is_awaited && !pair.members().all(|holder| map.is_running(holder)) {
        return;
    }
    let primary_report = monitor.replica(pair.primary, shard).filter(|report| report.epoch == pair.epoch);
    if !map.is_running(member)
        || (leaves.is_none() && third_role.is_none())
        || map.servers[&member.server].drained
        || monitor.is_unfit(member)
        || monitor.is_link_broken(pair.primary, member)
        || (monitor.is_slow(member) && !is_last_resort(map, monitor, shard, learner))
    {
        return map.shards[shard.0 as usize].drop_learner();
    }
    // No trial holds back a shard that lacks its second copy, or refuses writes.
    if monitor.is_on_trial(member)
        && !is_awaited
        && !pair.members().any(|it| monitor.last_lacked_rows(it, shard) || monitor.is_disk_full(it))
    {
        return;
    }
    let could_wait = !is_awaited && placement.fully_replicated;
    if could_wait && leaves.is_some_and(|it| !may_replace(monitor, pair, it)) {
        return map.shards[shard.0 as usize].drop_learner();
    }
    let needed = if is_awaited { FollowerStatus::Level } else { FollowerStatus::CaughtUp };
    let is_due = placement.is_settled()
        && primary_report.is_some_and(|report| report.learner == Some((member, needed)));
    let leads = pair.members().find(|holder| Some(holder.server) != leaves);
    let Some(leads) = leads.filter(|&leads| is_due && can_serve(monitor, leads, shard, pair)) else { return };
    let hands_over = leads != pair.primary;
    if hands_over && !is_awaited && !monitor.is_disk_full(pair.primary) {
        // A primary that is to leave hands over first, and is then relieved like any backup.
        let placement = &mut map.shards[shard.0 as usize];
        placement.switch(pair.led_by(leads));
        placement.learner = Some(learner);
    } else if !is_awaited {
        map.shards[shard.0 as usize].learner = Some(Learner { is_awaited: true, ..learner });
    } else if !hands_over {
        admit_learner(map, monitor, shard, pair, learner);
    } else if monitor.eligible(map, shard).contains(&leads) {
        // A full disk may never take the first entry of an epoch that it hands over to, so the next is formed without it.
        let Pair { backup, third, .. } = pair.led_by(leads).replacing(pair.primary.server, member);
        map.shards[shard.0 as usize].form_with_third(leads, backup, third);
    }
}

/// Whether the epoch after the holder on the server `leaves` could open, which takes the logs of all who stay.
///
/// Two of three that both wait for room would block each other for good. So one of them is replaced, and the other then
/// counts as failed, with two whole copies left.
fn may_replace(monitor: &Monitor, pair: Pair, leaves: ServerId) -> bool {
    let waiting = Vec::from_iter(pair.members().filter(|&it| monitor.waits_for_room(it)).map(|it| it.server));
    waiting.is_empty() || (waiting.contains(&leaves) && waiting.len() < pair.members().count())
}

/// Switches in a `learner` that is level, beside the primary of `pair` or in the place of a follower.
fn admit_learner(map: &mut ClusterMap, monitor: &Monitor, shard: ShardId, pair: Pair, learner: Learner) {
    let Some(backup) = pair.backup.filter(|it| Some(it.server) == learner.relieves()) else {
        return map.shards[shard.0 as usize].switch(Pair { third: Some(learner.as_third()), ..pair });
    };
    let mut next = pair.replacing(backup.server, learner.member);
    // An archive that stood in without the memory for its rows goes back to its old place.
    if map.lacks_third(map.placement(shard))
        && monitor.is_archived(backup, shard)
        && !monitor.last_lacked_rows(backup, shard)
        && !monitor.is_unfit(backup)
        && !map.servers[&backup.server].drained
        && map.is_apart_from(backup, next.members())
    {
        next.third = Some(Third { member: backup, role: ThirdRole::Archive });
    }
    let placement = &mut map.shards[shard.0 as usize];
    placement.switch(next);
    placement.lacks_room = learner.is_archive;
}

/// Whether the move has to be made, and only slow servers could take it.
fn is_last_resort(map: &ClusterMap, monitor: &Monitor, shard: ShardId, learner: Learner) -> bool {
    let placement = map.placement(shard);
    let is_drained = |server| map.servers.get(&server).is_some_and(|entry| entry.drained);
    let relieves_full_disk =
        placement.members().any(|it| Some(it.server) == learner.relieves() && monitor.is_disk_full(it));
    if !placement.lacks_room && !relieves_full_disk && !learner.relieves().is_none_or(is_drained) {
        return false;
    }
    let space = FreeSpace::of(map, monitor);
    let holders = || placement.newest().into_iter().flat_map(|pair| pair.members());
    let is_better = |other: Member| {
        !monitor.is_slow(other)
            && !map.names(shard, other.server)
            && is_target(map, monitor, other)
            && map.is_apart_from(other, holders().filter(|it| Some(it.server) != learner.relieves()))
            && space.has_room_in_role(map, shard, other, learner.is_archive)
    };
    !monitor.reports().map(|report| report.member).any(is_better)
}

/// Whether a server may be given a copy that could wait.
fn is_target(map: &ClusterMap, monitor: &Monitor, member: Member) -> bool {
    monitor.is_steady(member) && !map.servers[&member.server].drained
}

/// A former holder that returns before its successor has the rows needs only the log that it
/// missed. This is what makes a rolling restart cheap. An archive without the memory for its rows stays one.
fn recall_retiring_replica(map: &mut ClusterMap, monitor: &Monitor, space: &FreeSpace<'_>, shard: ShardId) {
    let placement = map.placement(shard);
    let Some(pair) = placement
        .active
        .filter(|_| placement.forming.is_none() && !monitor.has_useful_learner(shard, placement))
    else {
        return;
    };
    let Some(backup) = pair.backup else { return };
    let Some(log) = monitor.replica(backup, shard).filter(|report| report.rows == RowsHeld::Missing) else {
        return;
    };
    let former = monitor.former_holder(map, shard, log, pair.without(backup));
    if let Some(member) = former.filter(|&it| monitor.may_displace_learner(placement, it)) {
        let is_archive = !space.has_room(map, shard, member);
        map.shards[shard.0 as usize].learner =
            Some(Learner { is_archive, ..Learner::new(member, backup.server) });
    }
}

/// A server that lost its place while it took a missing copy gets it back, if its primary says that it is still ahead.
/// It returns as the learner, so that no commit waits for it if it fails again.
fn resume_copies(map: &mut ClusterMap, monitor: &Monitor, space: &mut FreeSpace<'_>) {
    let learner_for = |map: &ClusterMap, space: &FreeSpace<'_>, shard| {
        let placement = map.placement(shard);
        let (pair, backup) = placement.active.and_then(|pair| Some((pair, pair.backup?)))?;
        let member = monitor.interrupted_copy(shard, pair).filter(|it| !map.names(shard, it.server))?;
        let (learner, stay) = match monitor.replica(backup, shard)?.rows {
            RowsHeld::Missing => (Learner::new(member, backup.server), pair.without(backup)),
            _ => (
                Learner::third(member, map.settings.third_holder?),
                third_holder::pair_awaiting(map, placement)?,
            ),
        };
        let is_due = placement.forming.is_none()
            && !monitor.has_useful_learner(shard, placement)
            && !placement.awaits_return
            && map.is_running(member)
            // A part of a base is no part of a full copy.
            && monitor.is_archived(member, shard) == learner.is_archive
            && monitor.may_rejoin(map, member, stay)
            && space.has_room_in_role(map, shard, member, learner.is_archive);
        is_due.then_some(learner)
    };
    for shard in (0..map.settings.shards).map(ShardId) {
        if let Some(learner) = learner_for(map, space, shard) {
            let placement = &mut map.shards[shard.0 as usize];
            space.count(shard, placement, -1);
            placement.learner = Some(learner);
            space.count(shard, placement, 1);
        }
    }
}

/// The servers whose counts are about to change by themselves, since a shard of theirs waits for a holder or one of its
/// holders is yet to become the archive. Evening those counts out would only have to be undone.
fn unsettled_servers(map: &ClusterMap) -> BTreeSet<ServerId> {
    let wants_archives = map.settings.third_holder == Some(ThirdRole::Archive);
    let is_unsettled = |placement: &&Placement| {
        let third = placement.newest().and_then(|pair| pair.third);
        placement.awaits_return
            || placement.learner.is_some_and(|learner| learner.relieves().is_none())
            || (wants_archives && third.is_some_and(|third| third.role == ThirdRole::Copy))
    };
    map.shards.iter().filter(is_unsettled).flat_map(Placement::members).map(|it| it.server).collect()
}

/// The move that helps most: from a backup that has no room for the rows, to a shard's third holder, from a holder that is
/// full or slow, off a drained server, or from a fuller server to an emptier one. One that has run out of room gives first.
fn next_move(map: &ClusterMap, monitor: &Monitor) -> Option<(ShardId, Learner)> {
    let (load, space) = (Load::of(map), FreeSpace::of(map, monitor));
    let is_free = |member: Member| load.get(member.server).copying < COPIES_AT_ONCE;
    let is_drained = |member: Member| map.servers[&member.server].drained;
    let mut targets: Vec<Member> = monitor.reports().map(|report| report.member).collect();
    targets.retain(|&member| {
        is_target(map, monitor, member) && is_free(member) && !monitor.keeps_overflowing(member)
    });
    let ranked = [false, true].map(|is_archive| {
        let mut ranked = targets.clone();
        ranked.sort_by_key(|&it| {
            (monitor.dial(it), monitor.is_slow(it), load.fullness(monitor, it, is_archive, 1))
        });
        ranked
    });
    let wants_archives = map.settings.third_holder == Some(ThirdRole::Archive);

    let learner_for = |shard, pair: Pair, leaves: Option<Member>| {
        let fits = |learner: &Learner| {
            let target = learner.member;
            Some(target) != leaves
                && map.is_apart_from(target, pair.members().filter(|&it| Some(it) != leaves))
                && space.has_room_in_role(map, shard, target, learner.is_archive)
                && (!monitor.is_slow(target) || is_last_resort(map, monitor, shard, *learner))
        };
        let is_archive = wants_archives && leaves.is_none_or(|it| Some(it) == pair.archive());
        let on = |&target| Learner { is_archive, ..Learner::new(target, leaves.unwrap_or(target).server) };
        ranked[usize::from(is_archive)].iter().map(on).find(fits)
    };
    let idle = || {
        map.placements().filter_map(|(shard, placement)| {
            let pair =
                placement.active.filter(|_| placement.forming.is_none() && placement.learner.is_none())?;
            can_serve(monitor, pair.primary, shard, pair).then_some((shard, pair))
        })
    };
    let move_off = |shard, pair: Pair, leaves: Member| {
        let learner = learner_for(shard, pair, Some(leaves))?;
        may_replace(monitor, pair, leaves.server).then_some((shard, learner))
    };
    let rescue =
        idle().find_map(|(shard, pair)| move_off(shard, pair, map.placement(shard).log_only_backup()?));
    let relief = || {
        let mut whole =
            idle().filter(|&(shard, pair)| !pair.members().any(|it| monitor.last_lacked_rows(it, shard)));
        whole.find_map(|(shard, pair)| {
            let is_burden = |&it: &Member| {
                monitor.stays_full(it)
                    || monitor.is_slow(it)
                    || (Some(it) == pair.archive() && !space.has_room_for_next_base(shard, it))
            };
            // A primary needs a successor with the rows in memory.
            let has_successor = pair.backup.is_some() && !map.placement(shard).lacks_room;
            let may_leave = |&it: &Member| it != pair.primary || has_successor;
            let mut burdens = pair.followers().chain([pair.primary]).filter(is_burden).filter(may_leave);
            let relief = burdens.find_map(|leaves| move_off(shard, pair, leaves))?;
            let is_short = third_holder::pair_awaiting(map, map.placement(shard)).is_some()
                && !pair.members().any(|it| monitor.is_disk_full(it));
            Some(learner_for(shard, pair, None).filter(|_| is_short).map_or(relief, |third| (shard, third)))
        })
    };
    let movable = || stable_shards(map, monitor).filter(|(_, pair)| is_free(pair.primary));
    let third = || {
        let mut lacking = movable().filter(|&(shard, _)| map.lacks_third(map.placement(shard)));
        lacking.find_map(|(shard, pair)| Some((shard, learner_for(shard, pair, None)?)))
    };
    if let Some(urgent) = rescue.or_else(third).or_else(relief) {
        return Some(urgent);
    }

    let unsettled = unsettled_servers(map);
    let mut moves = Vec::new();
    for (shard, pair) in movable() {
        for leaves in pair.followers().chain([pair.primary]) {
            let Some(learner) = learner_for(shard, pair, Some(leaves)) else { continue };
            let member = learner.member;
            let fullness = |it, change| load.fullness(monitor, it, learner.is_archive, change);
            let (giver, taker) = (fullness(leaves, -1), fullness(member, 1));
            // An archive that is to be a full copy has to go where there is memory for that.
            let is_misplaced =
                Some(leaves) == pair.archive() && !wants_archives && !space.has_room(map, shard, leaves);
            // A rebuild has the link and the disk first.
            let must_wait = [leaves, member].iter().any(|it| unsettled.contains(&it.server))
                || [pair.primary, member].iter().any(|it| load.get(it.server).rebuilding > 0);
            // Counts say nothing of bytes. A server that is out of memory gives one copy at a time, until it has some.
            let frees_memory = Some(leaves) != pair.archive()
                && space.lacks_memory(leaves)
                && !is_giving(map, monitor, leaves)
                && monitor.dial(member) == Dial::Reached;
            if is_drained(leaves)
                || is_misplaced
                || frees_memory
                || (giver > taker && monitor.dial(member) == Dial::Reached && !must_wait)
            {
                // If its primary has too many, one handover afterwards evens that out as well.
                let primaries = load.get(pair.primary.server).primaries;
                let urgency = (is_drained(leaves), space.is_full(leaves), giver, Reverse(taker));
                moves.push(((urgency, leaves != pair.primary, primaries), shard, learner));
            }
        }
    }
    moves.into_iter().max_by_key(|(benefit, ..)| *benefit).map(|(_, shard, learner)| (shard, learner))
}

/// Whether one of the copies on `member` is being replaced, or has been and is yet to be deleted.
fn is_giving(map: &ClusterMap, monitor: &Monitor, member: Member) -> bool {
    monitor.report(member).into_iter().flat_map(|it| &it.replicas).any(|copy| {
        let learner = map.placement(copy.shard).learner;
        !map.names(copy.shard, member.server)
            || learner.is_some_and(|it| it.relieves() == Some(member.server))
    })
}

/// A chain of handovers that takes one primary from a server and gives one to a server with at least
/// two fewer. Single handovers would not do: they get stuck on counts like 3, 2, 1.
///
/// It is the shortest chain from any of the busiest servers. Any other giver might need a primary back later.
/// Each shard comes with its members after the handover.
fn next_handovers(map: &ClusterMap, monitor: &Monitor) -> Option<Vec<(ShardId, Pair)>> {
    let load = Load::of(map);
    let mut edges = BTreeMap::<ServerId, Vec<(ShardId, Pair, ServerId)>>::new();
    for (shard, pair) in stable_shards(map, monitor) {
        for follower in successors(pair).filter(|&it| may_lead(map, monitor, it)) {
            edges.entry(pair.primary.server).or_default().push((
                shard,
                pair.led_by(follower),
                follower.server,
            ));
        }
    }
    let fewest = edges.values().flatten().map(|edge| load.get(edge.2).primaries).min()?;
    let most = edges.keys().map(|&server| load.get(server).primaries).max()?;
    (fewest + 2..=most).rev().find_map(|led| {
        let mut seen =
            Vec::from_iter(edges.keys().copied().filter(|&server| load.get(server).primaries == led));
        let mut chains = VecDeque::from_iter(seen.iter().map(|&giver| (giver, Vec::new())));
        while let Some((end, chain)) = chains.pop_front() {
            if load.get(end).primaries + 2 <= led {
                return Some(chain);
            }
            for &(shard, pair, next) in edges.get(&end).into_iter().flatten() {
                if !seen.contains(&next) {
                    seen.push(next);
                    chains.push_back((next, [chain.as_slice(), &[(shard, pair)]].concat()));
                }
            }
        }
        None
    })
}

/// The shards with two or three copies, all ready, and nothing under way, each with its members.
fn stable_shards<'a>(
    map: &'a ClusterMap,
    monitor: &'a Monitor,
) -> impl Iterator<Item = (ShardId, Pair)> + 'a {
    map.placements().filter_map(move |(shard, placement)| {
        let pair = placement.active.filter(|_| placement.fully_replicated && placement.learner.is_none())?;
        let is_stable = pair.members().all(|member| is_ready(monitor, member, shard, pair));
        (is_stable && pair.backup.is_some()).then_some((shard, pair))
    })
}

fn is_ready(monitor: &Monitor, holder: Member, shard: ShardId, pair: Pair) -> bool {
    can_serve(monitor, holder, shard, pair) && !monitor.stays_full(holder)
}

/// The same, even if its disk is full.
fn can_serve(monitor: &Monitor, holder: Member, shard: ShardId, pair: Pair) -> bool {
    let report = monitor.replica(holder, shard).filter(|report| report.tip.epoch == pair.epoch);
    report.is_some_and(|report| report.rows_in_role(pair, holder) == RowsHeld::Ready)
        && !monitor.is_failing(holder)
}
