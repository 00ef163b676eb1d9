//! One host of a job in windows: what its lookups wait for, and what it reads.

use std::sync::Arc;
use std::time::Duration;

use embank_cache::{Call, PendingCall, Rank, WindowStep};
use embank_rows::{Batch, ShardId};
use embank_wire::{RequestBody, Stride};

use crate::rig::{Rig, SHARDS, TABLE, batch, fixed};

const STRIDE: u32 = 4;
/// Longer than the default `max_read_delay`.
const SLOW_STEP: Duration = Duration::from_millis(2600);

/// A host that announces each batch two windows ahead.
struct Host {
    rig: Rig,
    step: u64,
}

fn stride() -> Stride {
    Stride::try_from(STRIDE).unwrap()
}

fn batch_of(step: u64) -> Arc<Batch> {
    batch(100 * step..100 * step + 20)
}

impl Host {
    /// It has taken the opening steps, and then trained for a window.
    fn in_windows() -> Self {
        let mut host = Self { rig: Rig::in_job(fixed(128, 64)), step: 0 };
        (0..2 * STRIDE).for_each(|_| host.hand_over(Call::Step(Vec::new())));
        (0..STRIDE).for_each(|_| host.train());
        host
    }

    /// The same, and it has then sent the first shard a part of a round that does not close.
    fn with_open_round() -> Self {
        let mut host = Self::in_windows();
        while stride().turn(ShardId(0), 1, host.step) != host.step {
            host.train();
        }
        host.rig.holds_pushes = true;
        host.train();
        host
    }

    fn announce(&mut self, batch: Arc<Batch>, steps_ahead: u32) {
        self.rig.call(0, Call::Prefetch { batches: vec![(TABLE, batch)], steps_ahead }).unwrap().unwrap();
    }

    fn hand_over(&mut self, call: Call) {
        self.announce(batch_of(self.step + 2 * u64::from(STRIDE)), 2 * STRIDE);
        self.hand_over_alone(call);
    }

    /// Without an announcement.
    fn hand_over_alone(&mut self, call: Call) {
        let window = WindowStep {
            stride: stride(),
            tables: [self.rig.table.id].into_iter().collect(),
            is_closing: false,
            has_moves: false,
            checksum: 0,
            moves: Vec::new(),
        };
        self.rig
            .drive(0, PendingCall::new(self.rig.now, Rank(0), call).in_window(Some(window)))
            .unwrap()
            .unwrap();
        self.rig.wait(Duration::from_millis(50));
        self.step += 1;
    }

    fn train(&mut self) {
        assert!(self.is_served());
        self.hand_over(self.rig.tally_step(0, &batch_of(self.step)));
    }

    fn is_served(&mut self) -> bool {
        self.rig.try_lookup(0, &batch_of(self.step)).transpose().unwrap().is_some()
    }

    fn cut_off(&mut self) {
        self.rig.stalled.extend((0..SHARDS).map(ShardId));
    }

    /// How many of a batch's rows have been asked for.
    fn count_asked(&self, batch: &Batch) -> usize {
        let reads = self.rig.sent.iter().filter_map(|it| match it {
            RequestBody::Read(read) => Some(read),
            _ => None,
        });
        let rows = reads.flat_map(|read| read.rows.blocks()).flat_map(|block| Vec::from_iter(block.iter()));
        rows.filter(|row| batch.distinct().contains(&row.id)).count()
    }
}

#[test]
fn a_lookup_after_a_slow_step_needs_no_round_trip() {
    for mut host in [Host::in_windows(), Host::with_open_round()] {
        host.rig.wait(SLOW_STEP);
        host.cut_off();
        assert!(host.is_served());
    }
}

#[test]
fn a_lookup_with_old_news_waits_for_newer_but_not_for_the_open_round() {
    let mut host = Host::with_open_round();
    host.cut_off();
    host.rig.wait(SLOW_STEP);
    assert!(!host.is_served(), "the shard has not vouched for its copies within max_read_delay");

    host.rig.stalled.clear();
    assert!(host.is_served());
}

#[test]
fn a_batch_that_is_announced_too_late_for_a_turn_is_read_only_by_its_lookup() {
    let (mut host, late) = (Host::in_windows(), batch(0..20));
    // Its step has no other batch, so it is the one that would be gathered early.
    let gap = host.step + 2 * u64::from(STRIDE);
    host.hand_over_alone(Call::Step(Vec::new()));
    while host.step + 1 < gap {
        host.train();
    }
    host.announce(late.clone(), 1);
    host.train();
    assert_eq!(host.count_asked(&late), 0);

    host.rig.lookup(0, &late);
    assert_eq!(host.count_asked(&late), 20);
}
