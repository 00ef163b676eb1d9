//! Whose turn it is, among the updates that a client's threads make without a job.
//!
//! An update needs all of its shards to be ready at one moment, which others that need fewer could prevent for ever. So
//! one that has waited reserves its shards against later ones. A plain queue would let one dead shard hold up the
//! updates of all others, so a reservation lapses while any of its shards is overdue.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_rows::ShardId;
use embank_wire::Time;

use crate::command::Ticket;

/// Most updates get through sooner, and need not keep a ready shard idle.
const RESERVES_AFTER: Duration = Duration::from_millis(100);
/// A shard is overdue once its step has taken this much more than twice as long as its last.
const LEEWAY: Duration = Duration::from_millis(250);
/// A step that took longer met an outage, and says no more about the next.
const LONGEST_USUAL_STEP: Duration = Duration::from_secs(2);

pub(super) struct Turns {
    /// Oldest first: since when each update has waited, and its shards.
    waiting: BTreeMap<Ticket, (Time, BTreeSet<ShardId>)>,
    shards: Vec<Pace>,
}

#[derive(Clone, Copy, Default)]
struct Pace {
    /// When the shard was given a step, unless it has been ready since.
    busy_since: Option<Time>,
    last_step: Duration,
}

impl Turns {
    pub fn new(shards: u32) -> Self {
        Self { waiting: BTreeMap::new(), shards: vec![Pace::default(); shards as usize] }
    }

    pub fn begin(&mut self, now: Time, ticket: Ticket, shards: BTreeSet<ShardId>) {
        self.waiting.insert(ticket, (now, shards));
    }

    /// Notes that an update is accepted, and keeps its shards busy.
    pub fn take(&mut self, now: Time, ticket: Ticket) {
        for shard in self.waiting.remove(&ticket).into_iter().flat_map(|(_, shards)| shards) {
            self.shards[shard.0 as usize].busy_since = Some(now);
        }
    }

    /// Forgets an update that has failed. Returns whether another may have been waiting for it.
    pub fn end(&mut self, ticket: Ticket) -> bool {
        self.waiting.remove(&ticket).is_some() && !self.waiting.is_empty()
    }

    pub fn handle_ready(&mut self, now: Time, shard: ShardId) {
        let pace = &mut self.shards[shard.0 as usize];
        if let Some(since) = pace.busy_since.take() {
            pace.last_step = (now.max(since) - since).min(LONGEST_USUAL_STEP);
        }
    }

    /// Whether an earlier update has reserved a shard that this one needs.
    pub fn must_give_way(&self, now: Time, ticket: Ticket) -> bool {
        let is_overdue = |shard: &ShardId| {
            let Pace { busy_since, last_step } = self.shards[shard.0 as usize];
            busy_since.is_some_and(|since| since + (2 * last_step + LEEWAY) < now)
        };
        self.rivals(ticket)
            .any(|(since, shards)| *since + RESERVES_AFTER <= now && !shards.iter().any(is_overdue))
    }

    /// The shards that the earlier updates wait for, to which this one may have to give way.
    pub fn awaited_by_rivals(&self, ticket: Ticket) -> impl Iterator<Item = ShardId> {
        let shards = self.rivals(ticket).flat_map(|(_, shards)| shards).copied();
        shards.filter(|shard| self.shards[shard.0 as usize].busy_since.is_some())
    }

    fn rivals(&self, ticket: Ticket) -> impl Iterator<Item = &(Time, BTreeSet<ShardId>)> {
        let own = self.waiting.get(&ticket);
        let earlier = self.waiting.range(..ticket).map(|(_, other)| other);
        earlier.filter(move |other| own.is_some_and(|own| !own.1.is_disjoint(&other.1)))
    }
}
