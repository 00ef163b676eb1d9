//! Whose turn it is, among the updates that a client's threads make without a job.
//!
//! An update needs all of its shards to be ready at one moment, which others that need fewer could prevent for ever. So
//! one that has waited reserves its shards against later ones. A plain queue would let one dead shard hold up the
//! updates of all others, so a reservation lapses while any of its shards is overdue.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_rows::ShardId;
use embank_wire::Time;

use crate::command::Ticket;

/// Most updates get through sooner, and need not keep a ready shard idle.
const RESERVES_AFTER: Duration = Duration::from_millis(100);
/// A shard is overdue once its step has taken this much more than twice as long as its last.
const LEEWAY: Duration = Duration::from_millis(250);
/// A step that took longer may have met an outage, so it counts in full only for the updates that have waited for it.
const LONGEST_USUAL_STEP: Duration = Duration::from_secs(2);

pub(super) struct Turns {
    /// Oldest first.
    waiting: BTreeMap<Ticket, Update>,
    shards: Vec<Pace>,
}

struct Update {
    since: Time,
    /// Its shards, each with the longest step that it has finished since. So one that is only slow is soon not overdue.
    shards: BTreeMap<ShardId, Duration>,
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

    pub fn begin(&mut self, now: Time, ticket: Ticket, shards: impl Iterator<Item = ShardId>) {
        let shards = shards.map(|shard| (shard, Duration::ZERO)).collect();
        self.waiting.insert(ticket, Update { since: now, shards });
    }

    /// Notes that an update is accepted, and keeps its shards busy.
    pub fn take(&mut self, now: Time, ticket: Ticket) {
        for shard in self.waiting.remove(&ticket).into_iter().flat_map(|it| it.shards.into_keys()) {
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
            let step = now.max(since) - since;
            pace.last_step = step.min(LONGEST_USUAL_STEP);
            for longest in self.waiting.values_mut().filter_map(|it| it.shards.get_mut(&shard)) {
                *longest = step.max(*longest);
            }
        }
    }

    /// Whether an earlier update has reserved a shard that this one needs.
    pub fn must_give_way(&self, now: Time, ticket: Ticket) -> bool {
        let is_overdue = |(shard, &longest): (&ShardId, &Duration)| {
            let Pace { busy_since, last_step } = self.shards[shard.0 as usize];
            busy_since.is_some_and(|since| since + (2 * last_step.max(longest) + LEEWAY) < now)
        };
        self.rivals(ticket).any(|it| it.since + RESERVES_AFTER <= now && !it.shards.iter().any(is_overdue))
    }

    /// The shards that the earlier updates wait for, to which this one may have to give way.
    pub fn awaited_by_rivals(&self, ticket: Ticket) -> impl Iterator<Item = ShardId> {
        let shards = self.rivals(ticket).flat_map(|it| it.shards.keys()).copied();
        shards.filter(|shard| self.shards[shard.0 as usize].busy_since.is_some())
    }

    fn rivals(&self, ticket: Ticket) -> impl Iterator<Item = &Update> {
        let own = self.waiting.get(&ticket);
        let earlier = self.waiting.range(..ticket).map(|(_, other)| other);
        earlier.filter(move |other| {
            own.is_some_and(|own| own.shards.keys().any(|it| other.shards.contains_key(it)))
        })
    }
}
