//! Who is waited for in a numbered step. The steps have no rows, so no shard has to answer.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_cache::CacheConfig;
use embank_host::{Host, HostConfig, Lookup, Signal, Step, Threads, TrainerId};
use embank_wire::Time;

const NOW: Time = Time(1_000_000_000);

/// A trainer in each of these groups. All have looked up their first step.
fn host_of<const N: usize>(groups: [&str; N]) -> (Host, [TrainerId; N]) {
    let timeout = Duration::from_secs(30);
    let config = HostConfig { cache: CacheConfig::default(), step_timeout: timeout, full_timeout: timeout };
    let mut host = Host::new(config, 1, Arc::new(Threads::new(1)), 0);
    let trainers = groups.map(|group| {
        let trainer = host.join();
        host.signal(NOW, trainer, Signal::Join(group.into()));
        assert!(can_look_up(&mut host, trainer));
        trainer
    });
    (host, trainers)
}

fn can_look_up(host: &mut Host, trainer: TrainerId) -> bool {
    host.poll_lookup(NOW, &mut Lookup::new(NOW, trainer, Vec::new()), &mut []).is_ready()
}

fn hand_over(host: &mut Host, trainer: TrainerId, number: u64) {
    let mut step = Step::new(Vec::new(), None, Some(number), &Threads::new(1)).unwrap();
    assert_eq!(host.poll_update(NOW, trainer, &mut step), Poll::Ready(Ok(())));
}

#[test]
fn a_step_waits_for_its_own_group_only() {
    let (mut host, [a, b, _]) = host_of(["ours", "ours", "theirs"]);
    hand_over(&mut host, a, 1);
    assert!(!can_look_up(&mut host, a));
    hand_over(&mut host, b, 1);
    assert!(can_look_up(&mut host, a));
}

#[test]
fn a_trainer_that_sat_a_step_out_is_awaited_in_the_next() {
    let (mut host, [a, b]) = host_of(["", ""]);
    [a, b].into_iter().for_each(|it| hand_over(&mut host, it, 1));
    assert!(can_look_up(&mut host, a));
    hand_over(&mut host, a, 2);
    assert!(can_look_up(&mut host, a) && can_look_up(&mut host, b));
    hand_over(&mut host, a, 3);
    assert!(!can_look_up(&mut host, a));
}

#[test]
fn a_trainer_that_hands_over_early_is_awaited_before_it_has_looked_up() {
    let (mut host, [a, b]) = host_of(["", ""]);
    [a, b].into_iter().for_each(|it| _ = host.signal(NOW, it, Signal::ClaimAlways));
    [a, b].into_iter().for_each(|it| hand_over(&mut host, it, 1));
    assert!(can_look_up(&mut host, a));
    hand_over(&mut host, a, 2);
    assert!(!can_look_up(&mut host, a));
}

#[test]
fn a_call_never_waits_for_a_trainer_that_waits_for_it() {
    let (mut host, [a, b]) = host_of(["", ""]);
    hand_over(&mut host, a, 1);
    // Both meet once more before the second hands over.
    [b, a].into_iter().for_each(|it| _ = host.signal(NOW, it, Signal::Reach(2)));
    assert!(!can_look_up(&mut host, a));
    host.signal(NOW, b, Signal::Reach(3));
    assert!(host.take_news() && can_look_up(&mut host, a));
    assert_eq!(host.overdue_steps(), 0);
}
