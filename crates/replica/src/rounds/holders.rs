//! The hosts of synchronous jobs that may still hold gradients, which they deliver even after their job has died.
//!
//! Whoever is about to replace a table's rows asks first, so that no such gradient lands on the new ones. Whoever is about
//! to save or copy them asks too, so that none is missing.
//!
//! A host that is in windows takes steps between its parts, so it counts as a holder from the first of those until its drain.
//!
//! A host says in each request whether it may hold any. The parts of rounds that it has sent on the same connection are
//! more recent than that, and so count instead. A host whose connection has closed is gone. A new primary cannot know
//! that of the writers that it inherits, so it takes each for a holder of the tables that it has stepped, until it is
//! heard or has had the time to be.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_rows::TableId;
use embank_shard::{Loss, Shard, WriterState};
use embank_wire::control::GradientHolder;
use embank_wire::timings::{TIME_TO_REDIAL, WRITER_HEARTBEAT};
use embank_wire::{
    Author, JobId, LogIndex, Part, Progress, Push, Sequence, Step, TableInfo, TableMap, TableSet, Time,
    WriterId,
};

use crate::interface::ConnectionId;
use crate::rounds::Rounds;

/// An inherited writer is waited for during [`TIME_TO_REDIAL`], and this long if the log says that it holds updates.
const TIME_TO_RETURN: Duration = WRITER_HEARTBEAT.saturating_add(TIME_TO_REDIAL);

/// A host whose connection has closed is remembered for this long, which is well beyond its writer's expiry.
const TIME_REMEMBERED: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Holders {
    heard: BTreeMap<ConnectionId, Holder>,
    /// The holders whose connections have closed, and when. An idle host that dials again says nothing until its heartbeat.
    away: BTreeMap<WriterId, (Holder, Time)>,
    unheard: BTreeSet<WriterId>,
    inherited_at: Time,
}

#[derive(Clone, Default)]
struct Holder {
    job: JobId,
    writer: WriterId,
    /// The tables that the host had trained before its first part on this connection.
    tables: TableSet,
    /// See [`Progress::is_undrained`].
    is_undrained: bool,
    steps: Option<Steps>,
    /// See [`GradientHolder::seat`].
    seat: Option<(JobId, u32)>,
    /// The latest part that had rows, or that left some gradients with the host, and its step.
    last_with_gradients: Option<(Sequence, Step)>,
    /// Its connection has closed, and another writer has its seat.
    is_replaced: bool,
}

impl Holder {
    fn has_trained(&self, table: TableId) -> bool {
        self.tables.contains(table)
            || self.steps.as_ref().is_some_and(|it| it.drained_at.get(table).is_some())
    }

    fn describe(&self, only_step: Option<Step>, is_dead: bool) -> GradientHolder {
        GradientHolder { job: Some(self.job), seat: self.seat, only_step, is_dead }
    }
}

/// What a host's parts have shown.
#[derive(Clone)]
struct Steps {
    /// For each table, the step by which it will have pushed all the gradients that it has had.
    drained_at: TableMap<Step>,
    latest: Step,
    /// The first in which it had any.
    first: Step,
}

impl Holders {
    /// Waits for the writers that were opened under earlier primaries. Call it once their whole log is applied.
    pub fn inherit(&mut self, unheard: impl Iterator<Item = WriterId>, now: Time) {
        (self.unheard, self.inherited_at) = (unheard.collect(), now);
    }

    /// Takes what a request on `connection` says of its host.
    pub fn hear(&mut self, connection: ConnectionId, writer: WriterId, author: Author, progress: &Progress) {
        self.unheard.remove(&writer);
        let seat = self.away.remove(&writer).and_then(|(holder, _)| holder.seat);
        if progress.is_undrained {
            let tables = progress.trained.clone();
            self.heard.entry(connection).or_insert(Holder {
                job: job_of(author),
                writer,
                tables,
                seat,
                ..Holder::default()
            });
        }
        if let Some(holder) = self.heard.get_mut(&connection) {
            holder.is_undrained = progress.is_undrained;
        }
    }

    /// Notes a part of a round that has come on `connection`.
    pub fn note(&mut self, connection: ConnectionId, part: &Push, shard: &Shard) {
        let Some(tag) = part.tag.as_ref().filter(|tag| tag.part != Part::Free) else { return };
        let is_in_windows = tag.part.stride().is_some();
        let (step, has_gradients) = (tag.step, !tag.rates.is_empty() || is_in_windows);
        if !has_gradients && !self.heard.contains_key(&connection) {
            return;
        }
        let holder = self.heard.entry(connection).or_default();
        (holder.job, holder.writer) = (job_of(part.author), part.writer);
        if holder.seat.replace((tag.job, tag.host)).is_none() {
            // A job's name can be used again, and nobody waits for the earlier hosts then.
            self.away.values_mut().for_each(|(it, _)| it.is_replaced |= it.seat == holder.seat);
        }
        if part.held > 0 || !part.rows.is_empty() || is_in_windows {
            holder.last_with_gradients = Some((part.sequence, step));
        }
        let end = Step(step.0.saturating_add(if has_gradients { tag.steps_to_drain.into() } else { 0 }));
        if has_gradients || tag.part == (Part::Drain { steps_left: 0 }) {
            let drained_at = || holder.tables.zip(&holder.tables, |_, _| Some(end));
            holder.steps.get_or_insert_with(|| Steps { drained_at: drained_at(), latest: step, first: step });
        }
        let Some(Steps { drained_at, latest, .. }) = &mut holder.steps else { return };
        *latest = step.max(*latest);
        if is_in_windows {
            *drained_at = drained_at.zip(drained_at, |_, _| Some(end));
        }
        if !drained_at.covers(&tag.rates, |at, _| at >= end) {
            *drained_at =
                drained_at.zip(&tag.rates, |at, rate| at.filter(|&at| at >= step).max(rate.map(|_| end)));
            // A host may name any number of tables that do not exist.
            if drained_at.runs().len() > shard.catalog().tables.len() {
                *drained_at =
                    shard.catalog().tables_in(drained_at).map(|(table, at)| (table.id, at)).collect();
            }
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId, now: Time) {
        if let Some(holder) = self.heard.remove(&connection) {
            self.away.retain(|_, (_, left_at)| now < *left_at + TIME_REMEMBERED);
            self.away.insert(holder.writer, (holder, now));
        }
    }

    /// Whether a host of any job but `own` has had gradients for `table`, and has neither drained nor gone.
    ///
    /// A host whose first round is still open does not count. It may be waiting for the loader, which has yet to declare
    /// that job. If not, the load's generation stops it.
    pub fn hold_up_load(&self, table: TableId, own: Option<JobId>, rounds: &Rounds) -> bool {
        self.heard.values().filter(|it| Some(it.job) != own).any(|it| {
            let Some(steps) = &it.steps else { return it.is_undrained && it.tables.contains(table) };
            steps.drained_at.get(table).is_some_and(|drained_at| match rounds.staged(it.writer) {
                Some(_) => steps.latest <= drained_at && (it.is_undrained || steps.latest > steps.first),
                None => steps.latest < drained_at,
            })
        })
    }

    /// The hosts that have gradients for any of these `tables` which the shard lacks.
    ///
    /// A load must allow for every gradient that may yet come. This answer is exact instead: it goes by how many updates
    /// each host held after its last applied push, so a host that has flushed or regrouped is not in it. No generation
    /// protects a save from a host that comes back, so one whose connection has closed gets the time to do that.
    pub fn of_gradients(&self, tables: &[TableId], shard: &Shard, now: Time) -> Vec<GradientHolder> {
        let tables = BTreeSet::from_iter(tables);
        let asked = shard.catalog().tables.iter().filter(|table| tables.contains(&table.id));
        let leased = Vec::from_iter(asked.filter(|table| shard.has_had_leases(table, LogIndex(0))));
        let holds_some = |writer: WriterId| {
            let may_hold = |table: &&TableInfo| {
                shard.has_had_leases(table, LogIndex(writer.0)) && shard.may_have_stepped(writer, table.id)
            };
            shard.is_holding(writer) && leased.iter().any(may_hold)
        };
        let away =
            self.away.values().map(|(it, left_at)| (it, it.is_replaced || *left_at + TIME_TO_RETURN <= now));
        let heard = self.heard.values().map(|it| (it, false)).chain(away).filter_map(|(it, is_dead)| {
            let WriterState::Open { applied } = shard.writer(it.writer) else { return None };
            let in_flight = it.last_with_gradients.filter(|&(sequence, _)| applied < sequence);
            Some(it.describe(if holds_some(it.writer) { None } else { Some(in_flight?.1) }, is_dead))
        });
        let abandoned = shard
            .losses()
            .filter(|loss| leased.iter().any(|table| loss.tables.contains(table.id)))
            .map(|Loss { job, seat, .. }| GradientHolder { job, seat, only_step: None, is_dead: true });
        let is_dead = self.inherited_at + TIME_TO_RETURN <= now;
        let unknown = GradientHolder { job: None, seat: None, only_step: None, is_dead };
        let unheard = self.unheard.iter().any(|&writer| holds_some(writer)).then_some(unknown);
        heard.chain(abandoned).chain(unheard).collect()
    }

    /// When the oldest round opened in which a host waits that has trained `table`.
    pub fn waiting_since(&self, table: TableId, rounds: &Rounds) -> Option<Time> {
        let trainers = self.heard.values().filter(|it| it.has_trained(table));
        trainers.filter_map(|it| rounds.opened_at(it.writer)).min()
    }

    /// Whether a writer that has yet to be heard may be such a host.
    pub fn may_be_unheard(&self, table: TableId, shard: &Shard, now: Time) -> bool {
        let is_awaited = |&writer: &WriterId| {
            let time = if shard.is_holding(writer) { TIME_TO_RETURN } else { TIME_TO_REDIAL };
            now < self.inherited_at + time
                && matches!(shard.writer(writer), WriterState::Open { .. })
                && shard.may_have_stepped(writer, table)
        };
        shard.round_history(table).is_some_and(|it| it.rounds > 0) && self.unheard.iter().any(is_awaited)
    }
}

/// All terms of a job have one author, which is the id of its name.
fn job_of(author: Author) -> JobId {
    JobId(author.0)
}
