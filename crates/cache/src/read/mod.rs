//! The read path: which rows a step asks for, and when its copies may be served.
//!
//! These are two separate judgements. A step *asks*, once, for every row whose budget may be spent. It is
//! *served* once those answers are in, and every copy is known to have been good at some time in the
//! `max_read_delay` before the lookup began. The second judgement alone keeps the read bound.

mod exact;
mod refresh;
mod stream;

use embank_planted::planted;
use embank_rows::ShardId;
use embank_staleness::HeldCopy;
use embank_wire::{Time, WantedRow, WantedRows, WantedRowsBuilder};

pub(crate) use self::exact::ExactReads;
pub(crate) use self::refresh::{decode_row, drop_miscounted, refresh};
pub(crate) use self::stream::{PendingRead, Purpose, ReadOptions, ReadStream};
use crate::core::Core;
use crate::directory::{AHEAD, Slot};
use crate::entry::{CacheEntry, Flags};
use crate::steps::Step;
use crate::write::{After, WritePath};

/// The reads that are on their way to each shard.
pub(crate) struct ReadPath {
    streams: Vec<ReadStream>,
    follows_feed: bool,
}

/// What one step wants of each shard.
struct Wants {
    shards: Vec<Want>,
    /// Whether a row that is held is sent only if the copy is no longer good.
    is_conditional: bool,
    after: After,
}

#[derive(Default)]
struct Want {
    slots: Vec<Slot>,
    need: Need,
}

/// What a step needs from a shard besides rows.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    #[default]
    Nothing,
    /// It uses copies, so the feed should be kept moving for later steps.
    Feed,
    /// It waits for reads that earlier steps made.
    EarlierReads,
    /// It waits for the feed as of now.
    FeedNow,
}

impl ReadPath {
    pub fn new(shards: u32, options: ReadOptions) -> Self {
        Self {
            streams: (0..shards).map(|_| ReadStream::new(options)).collect(),
            follows_feed: options.follows_feed,
        }
    }

    pub fn stream(&self, shard: ShardId) -> &ReadStream {
        &self.streams[shard.0 as usize]
    }

    pub fn stream_mut(&mut self, shard: ShardId) -> &mut ReadStream {
        &mut self.streams[shard.0 as usize]
    }

    pub fn slots_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.streams.iter_mut().flat_map(ReadStream::slots_mut)
    }

    /// Queues a read.
    pub fn send(&mut self, core: &mut Core, shard: ShardId, read: PendingRead) {
        self.stream_mut(shard).ask(read);
        core.ready_shards.insert(shard);
    }

    /// Asks for every row that is missing, or whose copy may have outlived its budget.
    pub fn request_stale(&mut self, core: &mut Core, step: &mut Step, writes: &WritePath, after: After) {
        let is_caching = core.is_caching();
        let mut wants = Wants { after, ..self.wants(is_caching) };
        (step.hits, step.is_requested) = (0, true);
        for (i, &slot) in step.slots.iter().enumerate() {
            core.directory.prefetch_entry(step.slots.get(i + 2 * AHEAD));
            let entry = &core.directory[slot];
            let shard = core.shard_of(entry.id);
            let want = &mut wants.shards[shard.0 as usize];
            let needs_state = needs_state(core, entry);
            let is_usable = if needs_state { entry.has_exact_state() } else { entry.has_copy() };
            let is_requested = entry.is(if needs_state { Flags::STATE_REQUESTED } else { Flags::REQUESTED });
            // The late read would only fetch it a second time.
            let is_deferred = step.defers_hot_rows && is_usable && entry.is(Flags::LATE);
            let reason = match () {
                () if !is_caching && !is_deferred => &mut core.stats.misses_missing,
                () if is_usable && core.config.feed && self.stream(shard).is_watching(entry) => {
                    want.need = want.need.max(Need::Feed);
                    step.hits += 1;
                    continue;
                }
                () if is_deferred => continue,
                // An earlier step's read will do, unless it is for a copy that lasts only one use.
                () if is_requested && (entry.is(Flags::WATCHED) || !is_usable) => {
                    want.need = Need::EarlierReads;
                    step.hits += 1;
                    continue;
                }
                () if !is_usable => &mut core.stats.misses_missing,
                () if entry.is(Flags::WATCHED) && core.config.feed => &mut core.stats.misses_announced,
                () => &mut core.stats.misses_unwatched,
            };
            *reason += 1;
            want.slots.push(slot);
        }
        self.request(core, step, writes, wants);
    }

    /// Asks again for the prefetched rows that cannot bear having been read a step ago.
    pub fn request_late(&mut self, core: &mut Core, step: &mut Step, writes: &WritePath) {
        if core.policy.is_alone() && !step.defers_hot_rows {
            return;
        }
        // A read that overtook the worker's last push would be early again by a whole round.
        let after = if core.policy.caches() > 1 { After::HotPushes } else { After::Nothing };
        let mut wants = Wants { after, ..self.wants(core.is_caching()) };
        let mut is_needed = step.defers_hot_rows;
        for (i, (&slot, &count)) in step.slots.iter().zip(step.batch.counts()).enumerate() {
            core.directory.prefetch_entry(step.slots.get(i + 2 * AHEAD));
            let entry = &core.directory[slot];
            if core.policy.is_read_late(entry.terms(), entry.version, count) {
                is_needed |= core.policy.needs_late_read(entry.terms(), entry.version, count);
                wants.shards[core.shard_of(entry.id).0 as usize].slots.push(slot);
            }
        }
        if !is_needed {
            return;
        }
        core.stats.misses_late += wants.shards.iter().map(|want| want.slots.len() as u64).sum::<u64>();
        self.request(core, step, writes, wants);
    }

    /// Whether the step of a lookup that `began` then may be served. If not, all that it lacks is on its way.
    pub fn is_servable(&mut self, core: &mut Core, step: &mut Step, writes: &WritePath, began: Time) -> bool {
        while let Some(&(shard, ticket)) = step.awaited.last() {
            if !self.stream(shard).is_done_with(ticket) {
                return false;
            }
            step.awaited.pop();
        }
        // The worker's clock may run slow, by as much as leases allow for.
        let delay = u64::try_from(core.config.max_read_delay.as_nanos()).unwrap_or(u64::MAX) / 16 * 15;
        let horizon = Time(began.0.saturating_sub(delay));
        planted!(Bug::StaleAfterReadDelay, let horizon = Time(0));
        let mut wants = None;
        for (i, &slot) in step.slots.iter().enumerate() {
            core.directory.prefetch_entry(step.slots.get(i + 2 * AHEAD));
            let entry = &core.directory[slot];
            let shard = core.shard_of(entry.id);
            if self.stream(shard).is_fresh(entry, horizon) {
                continue;
            }
            let want = &mut wants.get_or_insert_with(|| self.wants(true)).shards[shard.0 as usize];
            if self.follows_feed && self.stream(shard).is_watching(entry) {
                want.need = Need::FeedNow;
            } else {
                core.stats.misses_expired += 1;
                want.slots.push(slot);
            }
        }
        let Some(wants) = wants else { return true };
        self.request(core, step, writes, wants);
        self.hurry(core, step);
        false
    }

    /// Notes that a lookup is waiting for the step's reads.
    pub fn hurry(&mut self, core: &mut Core, step: &Step) {
        for &(shard, ticket) in &step.awaited {
            self.stream_mut(shard).hurry(ticket);
            core.ready_shards.insert(shard);
        }
    }

    /// Ends a step: cancels its reads, and unpins its rows.
    pub fn release(&mut self, core: &mut Core, step: Step) {
        for &(shard, _) in &step.awaited {
            while let Some(read) = self.stream_mut(shard).cancel_one(step.id) {
                if let Purpose::Copies { slots, .. } = read.purpose {
                    for &slot in &slots {
                        core.directory[slot].flags -= Flags::REQUESTED | Flags::STATE_REQUESTED;
                    }
                    core.directory.unpin_all(&slots);
                }
            }
        }
        core.directory.unpin_all(&step.slots);
    }

    fn wants(&self, is_conditional: bool) -> Wants {
        let shards = self.streams.iter().map(|_| Want::default()).collect();
        Wants { shards, is_conditional, after: After::Nothing }
    }

    fn request(&mut self, core: &mut Core, step: &mut Step, writes: &WritePath, wants: Wants) {
        let Wants { shards, is_conditional, after } = wants;
        let (format, max_rows) = (core.config.wire, WantedRows::max_rows(core.config.wire, &core.spec));
        for (shard, Want { slots, need }) in core.shard_ids().zip(shards) {
            let is_feed_wanted =
                need == Need::FeedNow || (need == Need::Feed && self.stream(shard).is_idle());
            let feed_alone = (slots.is_empty() && is_feed_wanted).then_some(&[][..]);
            for slots in slots.chunks(max_rows).chain(feed_alone) {
                let mut rows = WantedRowsBuilder::new(slots.len());
                for (i, &slot) in slots.iter().enumerate() {
                    core.directory.prefetch_entry(slots.get(i + 2 * AHEAD));
                    let with_state = needs_state(core, &core.directory[slot]);
                    let is_used_once = !core.is_caching();
                    let entry = &mut core.directory[slot];
                    let is_usable = if with_state { entry.has_exact_state() } else { entry.has_copy() };
                    let is_awaited =
                        entry.in_flight > 0 && writes.stream(shard).includes(after, entry.last_pushed);
                    let surely_applied = if is_awaited { entry.in_flight } else { 0 };
                    let own_updates = entry.acknowledged.saturating_add(surely_applied);
                    let held = (is_conditional && is_usable)
                        .then_some(HeldCopy { version: entry.version, own_updates });
                    rows.add(WantedRow { id: entry.id, held, with_state, is_used_once });
                    entry.pins += 1;
                    entry.flags |=
                        Flags::REQUESTED | if with_state { Flags::STATE_REQUESTED } else { Flags::empty() };
                }
                let purpose = Purpose::Copies { slots: slots.to_vec(), after };
                self.send(core, shard, PendingRead { call: step.id, purpose, rows: rows.finish(format) });
            }
            if !slots.is_empty() || need > Need::Feed {
                step.awaited.push((shard, self.stream(shard).last_ticket()));
            }
        }
    }
}

/// Whether a step that pins the row must ask for its whole optimizer state. Only a lone cache does, and
/// not for a row that passes through. A row that is in two batches takes a step between them.
#[inline]
fn needs_state(core: &Core, entry: &CacheEntry) -> bool {
    core.policy.caches() <= 1
        && core.spec.state_floats() > 1
        && (entry.is_cached() || entry.pins > 1 || entry.has_pending())
}
