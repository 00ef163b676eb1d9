//! A load's generation, and the pushes and parts that it lets in.

use embank_shard::LogEntry;
use embank_wire::{Claim, Fence, FenceStage, Generation, PerTable};

use super::*;

const SHUT_OUT: Refusal = Refusal::ShutOut { table: TABLE, enforced: Generation(1) };
const OLD: Claim = Claim::Settled(Generation(0));
const NEW: Claim = Claim::Proposed(Generation(1));

impl Cluster {
    pub fn fence(&mut self, generation: u64, stage: FenceStage) -> Option<Result<(), Refusal>> {
        let (history, tables, generation) = (History(0), vec![TABLE], Generation(generation));
        self.submit(LogEntry::Fence(Fence { history, tables, generation, stage, renews_usage: true }))
    }

    fn push_under(&mut self, claim: Claim, host: Host, push: Push) {
        let attempt = PushAttempt { claims: PerTable::all(claim), ..PushAttempt::default() };
        self.deliver(host.connection, RequestBody::Push(push, attempt));
    }

    /// Sends both parts of a first step, and takes what the host has been refused.
    fn step_under(&mut self, claim: Claim, host: Host) -> Vec<Refusal> {
        self.push_under(claim, host, host.part(1, 0, Part::First, 1.0));
        self.push_under(claim, host, host.part(2, 0, Part::Last, 1.0));
        refusals(self.told(host))
    }
}

#[test]
fn an_announced_generation_reaches_readers_and_only_an_enforced_one_refuses_pushes_at_any_primary() {
    let mut cluster = Cluster::new();
    let [host] = cluster.job(1);
    let plain = |sequence| Push { tag: None, ..host.part(sequence, 0, Part::Free, 1.0) };
    cluster.fence(1, FenceStage::Announce);
    let told = cluster.read(host, ReadKind::Plain, 0);
    assert!(matches!(&told[..], [ReplyBody::Rows(rows)] if rows.changed[0].announced == Generation(1)));
    assert_eq!(cluster.push(host, plain(1)), [host.acknowledged(1)]);

    cluster.fence(1, FenceStage::Enforce);
    cluster.fence(2, FenceStage::Announce);
    cluster.fail_over();
    assert_eq!(cluster.push(host, plain(1)), [host.acknowledged(1)], "a repeat is not refused");
    assert_eq!(refusals(cluster.push(host, plain(2))), [SHUT_OUT]);
    cluster.push_under(NEW, host, plain(2));
    assert_eq!((cluster.told(host), cluster.row()), (vec![host.acknowledged(2)], (2, -2.0)));
}

#[test]
fn no_push_slips_in_behind_a_fence_that_is_not_applied_yet() {
    let mut cluster = Cluster::new();
    let [host] = cluster.job(1);
    cluster.stalled_disk = Some(Vec::new());
    assert_eq!(cluster.fence(1, FenceStage::Enforce), None);
    cluster.push_under(OLD, host, Push { tag: None, ..host.part(1, 0, Part::Free, 1.0) });
    (0..3).for_each(|_| cluster.let_disks_catch_up());
    assert_eq!((refusals(cluster.told(host)), cluster.updates()), (vec![SHUT_OUT], 0));
}

#[test]
fn the_copies_of_a_fence_do_not_each_wait_for_all_writers() {
    let mut cluster = Cluster::with(
        SPEC,
        Staleness::default(),
        ReplicaConfig { uncommitted_bytes: 1, ..Default::default() },
    );
    let [host] = cluster.job(1);
    cluster.stalled_disk = Some(Vec::new());
    for sequence in 1..=50 {
        cluster.push(host, Push { tag: None, ..host.part(sequence, 0, Part::Free, 1.0) });
        cluster.fence(1, if sequence % 2 == 0 { FenceStage::Announce } else { FenceStage::Draw });
    }
    (0..20).for_each(|_| cluster.let_disks_catch_up());
    assert_eq!(cluster.submitted.len(), 50);
    assert!((1..50).contains(&cluster.updates()), "{}", cluster.updates());
}

#[test]
fn two_loads_never_draw_one_generation_and_the_earlier_one_cannot_go_on() {
    let mut cluster = Cluster::new();
    cluster.is_cut = true;
    assert_eq!([0, 1].map(|_| cluster.fence(1, FenceStage::Draw)), [None, None]);
    cluster.is_cut = false;
    cluster.wait(Duration::from_secs(1));
    assert_eq!(std::mem::take(&mut cluster.submitted), [Ok(()), Err(Refusal::Busy)]);

    cluster.fence(2, FenceStage::Enforce);
    for stage in [FenceStage::Enforce, FenceStage::ResetState] {
        assert!(matches!(cluster.fence(1, stage), Some(Err(Refusal::ShutOut { .. }))));
    }
    cluster.change_catalog(|catalog| catalog.history = History(1));
    assert_eq!(cluster.fence(3, FenceStage::Enforce), Some(Err(Refusal::HistoryChanged)));
    assert_eq!(cluster.shard().table_stats(TABLE).unwrap().enforced, Generation(0));
}

#[test]
fn a_survivors_part_that_was_staged_before_a_load_does_not_land_after_it_though_its_peer_has_reopened() {
    let mut cluster = Cluster::new();
    let [survivor, reopened] = cluster.job(1);
    assert_eq!(cluster.step_under(OLD, survivor), []);
    cluster.fence(1, FenceStage::Enforce);
    assert_eq!(cluster.step_under(NEW, reopened), [Refusal::Busy, Refusal::Busy]);
    assert_eq!(refusals(cluster.told(survivor)), [SHUT_OUT, SHUT_OUT]);
    assert_eq!((cluster.step_under(OLD, survivor).remove(0), cluster.row()), (SHUT_OUT, (0, 0.0)));

    // The round closes once the survivor has given up the table.
    for (sequence, part) in [(1, Part::First), (2, Part::Last)] {
        let mut push = Push { rows: Default::default(), ..survivor.part(sequence, 0, part, 1.0) };
        push.tag.as_mut().unwrap().rates = Default::default();
        cluster.push_under(OLD, survivor, push);
    }
    assert_eq!((cluster.step_under(NEW, reopened), cluster.row()), (vec![], (1, -2.0)));
}

#[test]
fn a_free_running_part_that_waits_for_its_timer_does_not_land_after_a_load() {
    let mut cluster = Cluster::new();
    let [host, _] = cluster.job(1);
    cluster.push_under(OLD, host, host.part(1, 0, Part::Free, 1.0));
    cluster.fence(1, FenceStage::Enforce);
    cluster.wait(Duration::from_secs(2));
    assert_eq!((refusals(cluster.told(host)), cluster.row()), (vec![SHUT_OUT], (0, 0.0)));
    cluster.push_under(NEW, host, host.part(1, 0, Part::Free, 1.0));
    cluster.wait(Duration::from_secs(2));
    assert_eq!((cluster.told(host).pop(), cluster.row()), (Some(host.acknowledged(1)), (1, -1.0)));
}

#[test]
fn a_first_round_is_logged_only_once_every_host_has_taken_the_generation_of_the_last_to_come() {
    let (first, disagreed) =
        (Claim::Proposed(Generation(0)), vec![Refusal::Disagreed(vec![(TABLE, NEW)]); 2]);
    for late_claim in [NEW, Claim::Settled(Generation(1))] {
        let mut cluster = Cluster::new();
        let [early, late] = cluster.job(1);
        assert_eq!(cluster.step_under(first, early), []);
        cluster.fence(1, FenceStage::Enforce);
        assert_eq!(cluster.step_under(late_claim, late), disagreed);
        assert_eq!(refusals(cluster.told(early)), disagreed);

        // The early one has missed that.
        assert_eq!(cluster.step_under(NEW, late), []);
        assert_eq!(cluster.step_under(first, early), disagreed);
        assert_eq!((&refusals(cluster.told(late)), cluster.row()), (&disagreed, (0, 0.0)));

        assert_eq!([early, late].map(|host| cluster.step_under(NEW, host)), [[], []]);
        assert_eq!(cluster.row(), (1, -4.0));
    }
}

#[test]
fn an_idle_host_learns_that_its_job_trains_a_table_though_it_has_heard_the_same_generation() {
    let mut cluster = Cluster::new();
    let [busy, idle] = cluster.job(1);
    cluster.step_under(OLD, busy);
    let told = cluster.step_under(Claim::Idle(Generation(0)), idle);
    assert_eq!(told[0], Refusal::Disagreed(vec![(TABLE, Claim::Proposed(Generation(0)))]));
}

#[test]
fn a_job_whose_hosts_all_came_before_a_load_is_shut_out() {
    let mut cluster = Cluster::new();
    let [first, last] = cluster.job(1);
    cluster.fence(1, FenceStage::Enforce);
    let refused = [first, last].map(|host| cluster.step_under(Claim::Proposed(Generation(0)), host));
    assert_eq!((refused, cluster.row()), ([vec![], vec![SHUT_OUT; 2]], (0, 0.0)));
}

#[test]
fn a_load_does_not_wait_for_a_job_whose_first_round_may_be_waiting_for_the_loader() {
    let mut cluster = Cluster::new();
    let [early, late] = cluster.job(1);
    let step = |cluster: &mut Cluster, host: Host, step| {
        for (sequence, part) in [(2 * step + 1, Part::First), (2 * step + 2, Part::Last)] {
            let mut push = host.part(sequence, step, part, 1.0);
            push.tag.as_mut().unwrap().steps_to_drain = 5;
            cluster.push(host, push);
        }
        cluster.replica().holds_up_load(TABLE, None)
    };
    assert_eq!(step(&mut cluster, early, 0), Some(false));
    assert_eq!(step(&mut cluster, late, 0), Some(true));
    assert_eq!(step(&mut cluster, early, 1), Some(true));
}

#[test]
fn a_new_primary_holds_up_a_load_until_it_has_heard_each_writer_or_waited_for_it() {
    for says in [Some(true), Some(false), None] {
        let mut cluster = Cluster::new();
        let hosts: [Host; 2] = cluster.job(1);
        for (sequence, part) in [(1, Part::First), (2, Part::Last)] {
            hosts.iter().for_each(|&host| {
                _ = cluster.push(host, Push { held: 1, ..host.part(sequence, 0, part, 1.0) })
            });
        }
        cluster.fail_over();
        cluster.wait(Duration::from_secs(6));
        assert_eq!(cluster.replica().holds_up_load(TABLE, None), Some(true));
        for (host, is_undrained) in hosts.into_iter().filter_map(|host| Some((host, says?))) {
            let trained = [TABLE].into_iter().collect();
            let progress = embank_wire::Progress { serial: 1, trained, is_undrained, ..Default::default() };
            let read = Read { progress, ..host.read(ReadKind::Plain, 0, Format::F32, []) };
            cluster.deliver(host.connection, RequestBody::Read(read));
        }
        assert_eq!(cluster.replica().holds_up_load(TABLE, None), Some(says != Some(false)));
        cluster.wait(Duration::from_secs(40));
        assert_eq!(cluster.replica().holds_up_load(TABLE, None), Some(says == Some(true)));
    }
}
