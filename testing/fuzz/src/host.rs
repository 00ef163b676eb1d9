//! A host's cache in one thread.

use std::task::Poll;
use std::time::Duration;

use embank_cache::{CacheConfig, Group, HostConfig, JobSpec, Lane, Outcome, PendingCall};
use embank_rows::{Format, ShardId};
use embank_wire::{ClusterId, Request, Result, Step, Time};

/// A group, and one lane that is connected to all shards.
pub struct Host {
    pub group: Group,
    pub lane: Lane,
    pub now: Time,
    /// What it has sent.
    pub requests: Vec<Request>,
}

impl Host {
    /// The bits of `kind` choose the kind of job, the wire and the cache's size.
    pub fn new(kind: u8, trainers: u32, shards: u32) -> Self {
        let job = (kind % 4 > 0 || trainers > 1).then(|| JobSpec {
            name: "job".into(),
            host: 0,
            hosts: if kind % 4 < 2 { 1 } else { 2 },
            trainers,
            is_synchronous: kind % 4 < 3,
            first_step: Step(0),
            host_timeout: None,
            term: None,
        });
        let wire =
            [None, Some(Format::F32), Some(Format::Int8), Some(Format::Compact)][usize::from(kind / 4 % 4)];
        let cache =
            CacheConfig { bytes: [1 << 20, 1024, 0][usize::from(kind / 16 % 3)], wire, ..Default::default() };
        let timeout = Duration::from_millis(100);
        let config = HostConfig {
            cache,
            job,
            shards,
            leave_timeout: timeout,
            full_timeout: timeout,
            push_bytes: embank_wire::MAX_ROWS_BYTES,
            seed: 0,
        };
        let mut lane = Lane::new(&config, ClusterId(0), (0..shards).map(ShardId));
        (0..shards).for_each(|shard| lane.handle_link(ShardId(shard), true));
        Self { group: Group::new(config), lane, now: Time(0), requests: Vec::new() }
    }

    /// Takes a call as far as it gets without another reply.
    pub fn poll(&mut self, call: &mut PendingCall) -> Poll<Result<Outcome>> {
        loop {
            let polled = self.group.poll(self.now, call);
            self.run();
            if polled.is_ready() || !self.group.take_news() {
                return polled;
            }
        }
    }

    /// Passes commands and events on until there are none.
    pub fn run(&mut self) {
        let Self { group, lane, now, requests } = self;
        loop {
            lane.handle_commands(*now, &group.take_commands());
            let has_worked = lane.advance(*now) | lane.do_a_chore(*now);
            lane.check_invariants();
            requests.extend(lane.take_requests().map(|(request, _)| request));
            lane.take_events().into_iter().for_each(|event| group.handle_event(*now, event));
            if !has_worked {
                return;
            }
        }
    }
}
