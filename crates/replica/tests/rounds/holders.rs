//! Which hosts a shard names as having gradients that it lacks.

use embank_wire::control::GradientHolder;
use embank_wire::timings::TIME_TO_REDIAL;

use super::*;

impl Cluster {
    fn step_holding(&mut self, host: Host, step: u64, held: u64) {
        for (sequence, part) in [(2 * step + 1, Part::First), (2 * step + 2, Part::Last)] {
            let mut part = Push { held, ..host.part(sequence, step, part, 1.0) };
            part.tag.as_mut().unwrap().is_newcomer = step == 0;
            self.push(host, part);
        }
    }

    /// For each that may be alive, its number, if that is known, and its only step.
    fn holders(&mut self) -> Vec<(Option<u32>, Option<u64>)> {
        let describe = |it: GradientHolder| (it.seat.map(|seat| seat.1), it.only_step.map(|step| step.0));
        let all = self.replica().gradient_holders(&[TABLE]).unwrap();
        all.into_iter().filter(|it| !it.is_dead).map(describe).collect()
    }

    fn dead_hosts(&mut self) -> Vec<u32> {
        let all = self.replica().gradient_holders(&[TABLE]).unwrap();
        all.iter().filter(|it| it.is_dead).map(|it| it.seat.unwrap().1).collect()
    }
}

/// Two hosts after one step, of which the second holds some updates.
fn with_a_holder() -> (Cluster, [Host; 2]) {
    let staleness = Staleness { adaptive: false, ..Staleness::default() };
    let mut cluster = Cluster::with(SPEC, staleness, ReplicaConfig::default());
    let hosts: [Host; 2] = cluster.job(1);
    cluster.step_holding(hosts[0], 0, 0);
    assert_eq!(cluster.holders(), [(Some(0), Some(0))], "its round is open");
    cluster.step_holding(hosts[1], 0, 3);
    assert_eq!(cluster.holders(), [(Some(1), None)]);
    (cluster, hosts)
}

#[test]
fn a_host_is_named_until_it_has_flushed_and_one_that_runs_ahead_only_for_that_step() {
    let (mut cluster, [first, holder]) = with_a_holder();
    cluster.push(holder, Push { tag: None, ..holder.part(3, 0, Part::Free, 1.0) });
    assert_eq!(cluster.holders(), []);
    cluster.step_holding(first, 1, 5);
    assert_eq!(cluster.holders(), [(Some(0), Some(1))]);
}

#[test]
fn bounds_that_allow_no_lease_hide_nothing_that_was_held_before_them() {
    let (mut cluster, _) = with_a_holder();
    cluster.change_catalog(|catalog| catalog.tables[0].staleness.slack = Some(0.0));
    assert_eq!(cluster.holders(), [(Some(1), None)]);
    let later: [Host; 2] = cluster.job(2);
    later.into_iter().for_each(|host| cluster.step_holding(host, 0, 3));
    assert_eq!(cluster.holders(), [(Some(1), None)], "what those hold is of other tables");
    cluster.wait(2 * EXPIRY);
    assert!(cluster.dead_hosts().contains(&1));
}

#[test]
fn one_that_is_not_connected_is_named_for_longer_than_a_redial_takes_but_not_for_ever() {
    for (fails_over, host) in [(false, Some(1)), (true, None)] {
        let (mut cluster, [_, holder]) = with_a_holder();
        if fails_over {
            cluster.fail_over()
        } else {
            cluster.disconnect(holder.connection)
        }
        cluster.wait(TIME_TO_REDIAL + Duration::from_secs(1));
        assert_eq!(cluster.holders(), [(host, None)]);
        cluster.wait(2 * EXPIRY);
        assert_eq!(cluster.holders(), []);
    }
}

#[test]
fn one_that_has_expired_is_named_as_dead_until_it_is_back_in_its_rounds() {
    for is_connected in [false, true] {
        let (mut cluster, [_, holder]) = with_a_holder();
        if !is_connected {
            cluster.disconnect(holder.connection);
        }
        cluster.wait(2 * EXPIRY);
        assert_eq!((cluster.holders(), cluster.dead_hosts()), (vec![], vec![1]));
        for host in cluster.job::<2>(1) {
            cluster.push(host, host.part(1, 1, Part::First, 1.0));
            cluster.push(host, host.part(2, 1, Part::Last, 1.0));
        }
        assert!(cluster.dead_hosts().is_empty());
    }
}

#[test]
fn a_dead_host_is_still_named_after_a_failover_before_or_after_its_writer_expires() {
    for fails_over_first in [false, true] {
        let (mut cluster, [_, holder]) = with_a_holder();
        cluster.disconnect(holder.connection);
        if fails_over_first {
            cluster.fail_over();
        }
        cluster.wait(2 * EXPIRY);
        if !fails_over_first {
            cluster.fail_over();
        }
        assert_eq!((cluster.holders(), cluster.dead_hosts()), (vec![], vec![1]));
    }
}

#[test]
fn one_whose_place_another_process_takes_is_named_as_dead_for_good() {
    for expires_first in [false, true] {
        let (mut cluster, [_, holder]) = with_a_holder();
        cluster.disconnect(holder.connection);
        if expires_first {
            cluster.wait(2 * EXPIRY);
        }
        for _ in 0..2 {
            let successors: [Host; 2] = cluster.job(1);
            successors.into_iter().for_each(|host| cluster.step_holding(host, 0, 0));
            assert_eq!((cluster.holders(), cluster.dead_hosts()), (vec![], vec![1]));
            cluster.wait(2 * EXPIRY);
            cluster.fail_over();
            assert_eq!((cluster.holders(), cluster.dead_hosts()), (vec![], vec![1]));
        }
    }
}
