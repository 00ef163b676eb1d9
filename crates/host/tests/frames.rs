//! When a host sends its requests. No shard answers here; `testing/sim` checks what trainers are served.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_cache::CacheConfig;
use embank_host::{Handle, Host, HostConfig, Lookup, Signal, Step, Threads, TrainerId};
use embank_rows::{Batch, Init, Optimizer, RowId, ShardId, TableId, TableSpec};
use embank_wire::{Error, History, RequestBody, Staleness, TableInfo, Time};

const TABLES: u32 = 100;
const NOW: Time = Time(1_000_000_000);

/// A host whose trainers have just completed a joint step, and one more trainer that runs free.
fn after_a_joint_step(trainers: usize) -> (Host, Vec<TrainerId>, TrainerId) {
    let timeout = Duration::from_secs(30);
    let config = HostConfig { cache: CacheConfig::default(), step_timeout: timeout, full_timeout: timeout };
    let mut host = Host::new(config, 1, Arc::new(Threads::new(1)), 0);
    host.handle_link(NOW, ShardId(0), true);
    let (group, free) = (Vec::from_iter((0..trainers).map(|_| host.join())), host.join());
    for (id, &trainer) in (0..TABLES).flat_map(|id| group.iter().chain([&free]).map(move |it| (id, it))) {
        let spec = TableSpec { dim: 2, optimizer: Optimizer::Sgd { lr: 1.0 }, init: Init::Zeros };
        let (id, name, staleness) = (TableId(id), format!("t{id}"), Staleness::default());
        let table = TableInfo { id, name, spec, staleness, revision: 1, loading: false };
        host.open(NOW, trainer, &table, History(0)).unwrap();
    }
    for &trainer in &group {
        host.signal(NOW, trainer, Signal::Join(String::new()));
        assert!(host.poll_lookup(NOW, &mut Lookup::new(NOW, trainer, Vec::new()), &mut []).is_ready());
    }
    for &trainer in &group {
        let mut skipped = Step::new(Vec::new(), None, Some(0), &Threads::new(1)).unwrap();
        assert_eq!(host.poll_update(NOW, trainer, &mut skipped), Poll::Ready(Ok(())));
    }
    (host, group, free)
}

/// In every table: a row of the trainer's own, and one that all have.
fn batches(trainer: TrainerId, step: u64) -> Vec<(Handle, Arc<Batch>)> {
    let batch = Arc::new(Batch::new(&[RowId(100 * step), RowId(100 * step + u64::from(trainer.0))]));
    (0..TABLES).map(|table| (Handle(table), batch.clone())).collect()
}

fn look_up(host: &mut Host, trainer: TrainerId) {
    assert!(host.poll_lookup(NOW, &mut Lookup::new(NOW, trainer, batches(trainer, 1)), &mut []).is_pending());
}

/// How many rows the frame that is due now asks for.
fn rows_asked(host: &mut Host, now: Time) -> usize {
    let mut rows = 0;
    host.advance(now);
    host.poll_requests(now, |_, _, request| {
        rows += if let RequestBody::Read(read) = request { read.rows.ids().len() } else { 0 };
    });
    rows
}

#[test]
fn sixteen_trainers_lookups_and_prefetches_of_a_hundred_tables_share_one_frame() {
    let (mut host, group, _) = after_a_joint_step(16);
    let mut frames = Vec::new();
    for &trainer in &group {
        host.prefetch(NOW, trainer, &batches(trainer, 2)).unwrap();
        frames.push(rows_asked(&mut host, NOW));
        look_up(&mut host, trainer);
        frames.push(rows_asked(&mut host, NOW));
    }
    frames.retain(|&rows| rows > 0);
    assert_eq!(frames, [2 * 17 * TABLES as usize]);
}

#[test]
fn a_lookup_is_held_for_a_late_trainer_only_briefly() {
    let (mut host, group, _) = after_a_joint_step(2);
    look_up(&mut host, group[0]);
    assert_eq!(rows_asked(&mut host, NOW), 0);
    let timer = host.next_timer().unwrap();
    assert!(timer - NOW <= Duration::from_millis(100));
    assert_eq!(rows_asked(&mut host, timer), 2 * TABLES as usize);
}

#[test]
fn a_trainer_that_runs_free_is_never_held() {
    let (mut host, _, free) = after_a_joint_step(2);
    look_up(&mut host, free);
    assert_eq!(rows_asked(&mut host, NOW), 2 * TABLES as usize);
}

#[test]
fn a_lookup_is_not_held_for_a_trainer_that_waits_for_its_step() {
    let (mut host, group, _) = after_a_joint_step(2);
    group.iter().for_each(|&trainer| look_up(&mut host, trainer));
    assert_eq!(rows_asked(&mut host, NOW), 3 * TABLES as usize);
    let mut skipped = Step::new(Vec::new(), None, Some(1), &Threads::new(1)).unwrap();
    assert_eq!(host.poll_update(NOW, group[0], &mut skipped), Poll::Ready(Ok(())));

    let mut one_more = Lookup::new(NOW, group[1], batches(group[1], 2));
    assert!(host.poll_lookup(NOW, &mut one_more, &mut []).is_pending());
    assert_eq!(rows_asked(&mut host, NOW + Duration::from_millis(100)), 2 * TABLES as usize);
}

#[test]
fn a_call_with_too_many_batches_of_one_table_is_refused_and_harms_no_later_one() {
    let (mut host, _, free) = after_a_joint_step(1);
    let mut lookup = Lookup::new(NOW, free, vec![batches(free, 1).remove(0); 40_000]);
    assert!(matches!(host.poll_lookup(NOW, &mut lookup, &mut []), Poll::Ready(Err(Error::Invalid(_)))));
    host.cancel_lookup(lookup);
    look_up(&mut host, free);
    assert_eq!(rows_asked(&mut host, NOW), 2 * TABLES as usize);
}
