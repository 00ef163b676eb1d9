//! One job's round while its parts arrive: which may join it, and when it is complete.
//!
//! A host sends a part in as many pushes as its rows need, and only their sum over all hosts is bounded. A synchronous
//! step that passes the bound loses its rows at once, but its hosts are refused only when all have come. Otherwise a late
//! one would hear nothing, and deliver its gradients as a step of their own. The same holds for a step that finds no
//! room at some host's last try.
//!
//! A job that is in windows has one part from each host, and nothing is peeked at.
//!
//! A free-running host sends one part in each step, and does not wait for its acknowledgement. Its round closes at as
//! many whole parts as the job has hosts, when it is full, or after a short time.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_planted::planted;
use embank_shard::{Admission, FetchWait, Growth, LogEntry, Preview, RoundRates, Shard};
use embank_wire::{
    Author, Claim, Full, History, JobId, Landmark, LogIndex, Nominees, OversizedStep, Part, PerTable, Push,
    Refusal, RoundTag, Sequence, Step, Stride, Subject, Time, WriterId, frame,
};

use crate::interface::{ConnectionId, ReplicaStats};
use crate::rounds::claims;
use crate::rounds::timing::Stopwatch;
use crate::service::caller::Caller;

/// A free-running round may close at any size, so it is full at this fraction of the bound. Any one more push then fits.
const FREE_ROUND_PART: usize = 4;
/// A job leaves windows when its nominees promise a round of this fraction of the bound. The rest is for rows of earlier
/// windows whose leases end then.
const WINDOW_ROUND_PART: usize = 2;
/// A notice names at most so many of the hosts that a round waits for.
const MAX_HOSTS_NAMED: usize = 4096;

/// A free-running round waits for at most so many of its hosts' usual steps.
const TIMER_STEPS: f64 = 2.5;
/// And never for longer than this, since a `flush()` or `close()` may be waiting for it.
pub(crate) const LONGEST_TIMER: Duration = Duration::from_secs(1);

pub(crate) struct OpenRound {
    /// `None` if the job runs freely. A drain's is its last.
    pub step: Option<Step>,
    hosts: u32,
    history: History,
    pub opened_at: Time,
    pub stopwatch: Stopwatch,
    /// In order of arrival.
    parts: Vec<StagedPart>,
    /// How many of those are not [continued](RoundTag::is_continued).
    whole_parts: usize,
    /// See [`crate::ReplicaConfig::round_bytes`].
    max_bytes: usize,
    /// What each step's parts count for against that. All of a free-running round's count as step 0.
    step_bytes: BTreeMap<Step, usize>,
    members: BTreeMap<u32, Member>,
    /// Only in a synchronous job.
    rates: RoundRates,
    pub bytes: usize,
    claims_bytes: usize,
    /// The most memory that it can come to, if no two parts have a row in common and all rows are new.
    pub max_growth_bytes: u64,
    counted_growth: Option<CountedGrowth>,
    rows_wait: FetchWait,
    /// The sum of its parts'.
    step_time: Duration,
    /// What readers have been shown, and how many parts there were by then.
    preview: Option<(Preview, usize)>,
    /// Its parts have been emptied, to make room for other jobs or because they were too large. It only keeps track of who
    /// has come, and is never logged or peeked at.
    is_set_aside: bool,
    /// A host has asked to peek at it since then.
    pub is_wanted: bool,
    /// It was set aside for good, since this had run out.
    lacks_room: Option<Full>,
}

/// The memory that a round can come to, by looking at each row.
struct CountedGrowth {
    growth: Growth,
    parts_seen: usize,
    /// Where the log ended when the counting began.
    tip: LogIndex,
}

/// What a round's memory is judged by.
#[derive(Clone, Copy)]
pub(crate) struct Budget<'a> {
    pub shard: &'a Shard,
    pub admission: &'a Admission,
    pub tip: LogIndex,
    pub spare_bytes: u64,
}

/// A part that has passed its checks.
pub(crate) struct StagedPart {
    pub push: Push,
    /// [`Push::round_bytes`] as it came. Its rows may have been dropped since.
    pub round_bytes: usize,
    pub claims: PerTable<Claim>,
    pub seen: Landmark,
    pub heard: LogIndex,
    pub connection: ConnectionId,
    pub growth_bytes: u64,
    /// How long its host usually takes for a step, if that runs freely.
    pub step_time: Duration,
    pub is_last_try: bool,
}

/// A host that has parts in the round.
#[derive(Clone, Copy)]
pub(crate) struct Member {
    pub writer: WriterId,
    /// Its earliest part, and its latest.
    pub first: Sequence,
    pub staged: Sequence,
    /// In a drain: the first step of which it may have more to send.
    unfinished_step: Step,
    /// The newest on which any of its parts has come.
    pub connection: ConnectionId,
    pub has_last_part: bool,
    author: Author,
    seen: Landmark,
    heard: LogIndex,
}

impl OpenRound {
    /// The round that a part with this `tag` opens.
    pub fn new(tag: &RoundTag, history: History, max_bytes: usize, opened_at: Time) -> Self {
        let step = (tag.part != Part::Free).then(|| last_step(tag));
        Self::empty(step, tag.hosts, history, max_bytes, opened_at)
    }

    /// A round of the same step that has no parts.
    fn emptied(&self, opened_at: Time) -> Self {
        Self::empty(self.step, self.hosts, self.history, self.max_bytes, opened_at)
    }

    fn empty(step: Option<Step>, hosts: u32, history: History, max_bytes: usize, opened_at: Time) -> Self {
        let (parts, members, step_bytes) = Default::default();
        Self {
            step,
            hosts,
            history,
            opened_at,
            stopwatch: Stopwatch::start(opened_at),
            parts,
            whole_parts: 0,
            max_bytes,
            step_bytes,
            members,
            rates: RoundRates::new(step),
            bytes: 0,
            claims_bytes: 0,
            max_growth_bytes: 0,
            counted_growth: None,
            rows_wait: FetchWait::default(),
            step_time: Duration::ZERO,
            preview: None,
            is_set_aside: false,
            is_wanted: false,
            lacks_room: None,
        }
    }

    /// Says why `push`, which is its writer's next, can never be part of this round.
    pub fn disagreement(&self, push: &Push, shard: &Shard) -> Option<String> {
        let RoundTag { host, hosts, part, ref rates, steps_to_drain, .. } = *tag_of(push);
        let step = last_step(tag_of(push));
        let &other = self.members.keys().next()?;
        if (part == Part::Free) != self.step.is_none() {
            let [free, synchronous] = if part == Part::Free { [host, other] } else { [other, host] };
            return Some(format!(
                "host {free} runs freely, but host {synchronous} of its job is synchronous"
            ));
        }
        if hosts != self.hosts {
            return Some(format!(
                "host {host} says that its job has {hosts} hosts, but host {other} says {}",
                self.hosts
            ));
        }
        let open_step = self.step?;
        if self.has_other_writer(push) {
            return Some(format!(
                "two hosts of one job have the number {host}: give each its own, and each attempt a new name"
            ));
        }
        let first = tag_of(&self.parts[0].push);
        if steps_to_drain != first.steps_to_drain {
            return Some(format!(
                "host {host} drains in {steps_to_drain} steps, but host {} in {}: all must declare the job with the \
                 same tables, bounds and max_read_delay",
                first.host, first.steps_to_drain
            ));
        }
        if part.is_drain() != self.is_drain() {
            let [draining, stepping] = if part.is_drain() { [host, other] } else { [other, host] };
            return Some(format!(
                "host {draining} drains, but host {stepping} of its job takes a step: all must call step() equally \
                 often, and drain() after the same step"
            ));
        }
        if part.stride() != self.stride() {
            let pace = |stride: Option<Stride>| match stride {
                Some(stride) => format!("has a stride of {}", stride.steps()),
                None => "has a round in every step".into(),
            };
            return Some(format!(
                "host {host} {}, but host {other} of its job {}: all must declare the job alike, and call step() \
                 equally often",
                pace(part.stride()),
                pace(self.stride())
            ));
        }
        if step != open_step {
            return Some(format!(
                "host {host} is at step {step}, but host {other} of its job is at step {open_step}: \
                 all must call step() equally often, and each attempt needs a new name"
            ));
        }
        if part.stride().is_some() {
            let checksum = push.window()?.checksum;
            let (other, theirs) =
                self.parts.iter().find_map(|it| Some((tag_of(&it.push).host, it.push.window()?.checksum)))?;
            return (checksum != theirs).then(|| {
                format!(
                    "in the window that ends at step {step}, hosts {host} and {other} have stepped the hot rows \
                     differently: all ranks must use the same learning rates, and the all-reduce must give each the \
                     same bits"
                )
            });
        }
        let table = self.rates.conflict(rates)?;
        let mut tags = self.parts.iter().map(|part| tag_of(&part.push));
        let (rate, (named, other)) =
            (rates.get(table)?, tags.find_map(|it| Some((it.rates.get(table)?, it.host)))?);
        let table = shard.catalog().table(table).map_or(table.to_string(), |it| format!("{:?}", it.name));
        Some(format!(
            "in step {step}, host {host} trains table {table} at a learning rate of {rate}, but host {other} at {named}"
        ))
    }

    /// The first host that has [skipped](RoundTag::is_skipped) the step. If one has, all its members have.
    pub fn objector(&self) -> Option<u32> {
        self.parts.first().map(|part| tag_of(&part.push)).filter(|tag| tag.is_skipped).map(|tag| tag.host)
    }

    /// The term that it is a round of.
    pub fn job(&self) -> JobId {
        tag_of(&self.parts[0].push).job
    }

    /// Whether the part's host is in the round under another writer, as after it has restarted.
    pub fn has_other_writer(&self, push: &Push) -> bool {
        self.members.get(&tag_of(push).host).is_some_and(|member| member.writer != push.writer)
    }

    /// The table of each run of its rows.
    pub fn tables(&self) -> impl Iterator<Item = embank_rows::TableId> {
        self.parts.iter().flat_map(|part| part.push.rows.runs()).map(|run| run.table)
    }

    /// Why a round that is due may not be logged, for each of its parts. They must then come again.
    pub fn refusals(&self, shard: &Shard) -> Option<Vec<Refusal>> {
        if self.step.is_some() {
            let unagreed = claims::unagreed(&self.parts, &self.rates.means(), shard.catalog());
            if !unagreed.is_empty() {
                return Some(vec![Refusal::Disagreed(unagreed); self.parts.len()]);
            }
        }
        let checks = || self.parts.iter().map(|part| shard.check_claims(&part.push, &part.claims));
        checks()
            .any(|check| check.is_err())
            .then(|| checks().map(|check| check.err().unwrap_or(Refusal::Busy)).collect())
    }

    /// As [`Shard::fetch`], for the rows of its parts. No entry is logged before its rows have been read.
    pub fn fetch(&mut self, shard: &Shard) -> bool {
        shard.fetch_pushes(self.parts.iter().map(|part| &part.push), &mut self.rows_wait)
    }

    /// Whether it runs freely, and takes no more parts.
    pub fn is_full(&self) -> bool {
        self.step.is_none() && self.step_bytes[&Step(0)] >= self.max_bytes / FREE_ROUND_PART
    }

    /// Whether it is synchronous, and some host will wait for room no longer.
    pub fn is_last_try(&self) -> bool {
        self.step.is_some() && self.parts.iter().any(|part| part.is_last_try)
    }

    /// Has it refused for good, once all of its hosts have come.
    pub fn give_up(&mut self, full: Full, stats: &mut ReplicaStats) {
        if self.lacks_room.replace(full).is_none() {
            self.set_aside(stats);
        }
    }

    /// The first of its steps that has passed the bound or lacks room, if it is synchronous.
    pub fn too_large(&self) -> Option<OversizedStep> {
        self.step_bytes.keys().find_map(|&step| self.step_too_large(step))
    }

    /// The same for one `step`.
    pub fn step_too_large(&self, step: Step) -> Option<OversizedStep> {
        let is_refused = |&&bytes: &&usize| bytes > self.max_bytes || self.lacks_room.is_some();
        let bytes = *self.step_bytes.get(&step).filter(|_| self.step.is_some()).filter(is_refused)?;
        Some(OversizedStep { step, bytes: bytes as u64, limit: self.max_bytes as u64, full: self.lacks_room })
    }

    pub fn add(&mut self, mut part: StagedPart) {
        if self.is_set_aside {
            let tag = part.push.tag.as_mut().expect("a part has a tag");
            (part.push.rows, part.claims, tag.rates, tag.forecast, part.growth_bytes) = Default::default();
            if let Some(window) = &mut tag.window {
                (window.nominees, window.moves) = Default::default();
            }
        }
        let (StagedPart { push, connection, growth_bytes, step_time, seen, heard, .. }, tag) =
            (&part, tag_of(&part.push));
        let earlier = self.members.get(&tag.host);
        let member = Member {
            writer: push.writer,
            first: earlier.map_or(push.sequence, |it| it.first),
            staged: push.sequence,
            unfinished_step: Step(tag.step.0.saturating_add((!tag.is_continued).into())),
            connection: earlier.map_or(*connection, |it| it.connection.max(*connection)),
            has_last_part: tag.is_last(),
            author: push.author,
            seen: *seen,
            heard: *heard,
        };
        self.members.insert(tag.host, member);
        let is_whole = !tag.is_continued;
        planted!(Bug::RoundLacksContinuation, let is_whole = true);
        self.whole_parts += usize::from(is_whole);
        if self.step.is_some() {
            self.rates.add(&tag.rates);
        }
        *self.step_bytes.entry(self.step.map_or(Step(0), |_| tag.step)).or_default() += part.round_bytes;
        self.bytes += push.max_bytes();
        self.claims_bytes += part.claims.max_bytes();
        self.max_growth_bytes += growth_bytes;
        self.step_time += *step_time;
        self.parts.push(part);
    }

    /// The most memory that it can come to, counted no further than is needed to exceed the spare memory.
    pub fn count_growth_bytes(&mut self, Budget { shard, admission, tip, spare_bytes }: Budget<'_>) -> u64 {
        let CountedGrowth { growth, parts_seen, .. } = self
            .counted_growth
            .get_or_insert_with(|| CountedGrowth { growth: Growth::new(shard), parts_seen: 0, tip });
        while let Some(part) = self.parts.get(*parts_seen).filter(|_| growth.bytes() <= spare_bytes) {
            growth.add(shard, admission, &part.push);
            *parts_seen += 1;
        }
        growth.bytes()
    }

    /// The most memory that logging it now can take. Rows are looked at only if it might otherwise not fit.
    pub fn final_growth_bytes(&mut self, budget: Budget<'_>) -> u64 {
        if self.max_growth_bytes <= budget.spare_bytes {
            return self.max_growth_bytes;
        }
        // Later entries may have removed its rows, or brought its candidates nearer to admission.
        self.counted_growth.take_if(|it| it.tip != budget.tip);
        self.count_growth_bytes(budget)
    }

    /// The memory that its log entry will take on each holder, as far as that is beyond what a server sets aside for frames.
    pub fn unreserved_bytes(&self) -> u64 {
        self.bytes.saturating_sub(frame::MAX_BODY_BYTES) as u64
    }

    /// The memory that its parts take, and the rows that were stepped for readers.
    pub fn held_bytes(&self) -> u64 {
        (self.bytes
            + self.claims_bytes
            + self.preview.as_ref().map_or(0, |(preview, _)| preview.stepped_bytes())) as u64
    }

    pub fn is_set_aside(&self) -> bool {
        self.is_set_aside
    }

    /// Whether it was set aside, and no longer waits for any host.
    pub fn could_go_on(&self) -> bool {
        self.is_set_aside && (self.is_complete() || self.is_wanted)
    }

    /// Frees its memory. Its hosts go on waiting, and have to send their parts again once it can go on.
    pub fn set_aside(&mut self, stats: &mut ReplicaStats) {
        stats.rows_set_aside += self.parts.iter().map(|part| part.push.rows.count() as u64).sum::<u64>();
        self.is_set_aside = true;
        self.rebuild(|_| true);
    }

    /// Removes a host's parts.
    pub fn remove(&mut self, host: u32) {
        self.rebuild(|other| other != host);
    }

    fn rebuild(&mut self, keeps_host: impl Fn(u32) -> bool) {
        let old = std::mem::replace(self, self.emptied(self.opened_at));
        (self.stopwatch, self.is_set_aside, self.is_wanted, self.lacks_room) =
            (old.stopwatch, old.is_set_aside, old.is_wanted, old.lacks_room);
        for part in old.parts.into_iter().filter(|part| keeps_host(tag_of(&part.push).host)) {
            self.add(StagedPart { connection: old.members[&tag_of(&part.push).host].connection, ..part });
        }
    }

    fn is_drain(&self) -> bool {
        self.parts.first().is_some_and(|part| tag_of(&part.push).part.is_drain())
    }

    /// The job's stride, if this round ends a window.
    fn stride(&self) -> Option<Stride> {
        tag_of(&self.parts.first()?.push).part.stride()
    }

    /// Whether the round that pushes its nominees might pass the bound, or some host had too many to name.
    fn is_outgrowing_windows(&self, shard: &Shard) -> bool {
        let nominees = || self.parts.iter().filter_map(|part| part.push.window()).map(|it| &it.nominees);
        let dim_of = |id| Some(shard.catalog().table(id)?.spec.dim);
        nominees().any(|it| it.count() >= Nominees::MAX_ROWS)
            || nominees().map(|it| it.round_bytes(dim_of)).sum::<usize>() > self.max_bytes / WINDOW_ROUND_PART
    }

    /// The first step of a drain of which some member may have more to send.
    fn unfinished_step(&self) -> Option<Step> {
        self.members.values().map(|it| it.unfinished_step).min()
    }

    /// Takes away the parts of a drain's steps that some host has not finished yet.
    pub fn split_off_early_parts(&mut self, now: Time) -> Option<Self> {
        planted!(Bug::DrainOutrunsHost, return None);
        let unfinished = self.unfinished_step().filter(|_| self.is_drain())?;
        self.step_bytes.range(unfinished..).next()?;
        let mut rest = self.emptied(now);
        for part in self.parts.extract_if(.., |part| tag_of(&part.push).step >= unfinished) {
            rest.add(StagedPart { connection: self.members[&tag_of(&part.push).host].connection, ..part });
        }
        self.rebuild(|_| true);
        Some(rest)
    }

    pub fn members(&self) -> &BTreeMap<u32, Member> {
        &self.members
    }

    /// Notes that a member has sent a part again. A frame may still be read from a connection that it has left.
    pub fn reconnect(&mut self, host: u32, connection: ConnectionId) {
        self.members.entry(host).and_modify(|it| it.connection = it.connection.max(connection));
    }

    /// Whom to answer about a member's part `sequence`.
    pub fn caller(&self, member: &Member, sequence: Sequence) -> Caller {
        let subject = Subject::Push(member.writer, sequence);
        Caller::Worker {
            connection: member.connection,
            history: self.history,
            seen: member.seen,
            heard: member.heard,
            author: member.author,
            subject,
        }
    }

    /// Whom to answer about each of the parts.
    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.parts.iter().map(|part| self.caller(&self.members[&tag_of(&part.push).host], part.push.sequence))
    }

    /// Whether a synchronous round can be peeked at.
    pub fn has_all_first_parts(&self) -> bool {
        self.step.is_some() && self.members.len() == self.hosts as usize
    }

    /// Whether it has all parts of every synchronous host, or as many as there are free-running hosts or as it has
    /// room for. Of a drain, it is enough that every host has finished the earliest step.
    pub fn is_complete(&self) -> bool {
        let parts = self.whole_parts as u64;
        match self.step {
            Some(_) if self.is_drain() => {
                self.has_all_first_parts() && self.step_bytes.keys().next().copied() < self.unfinished_step()
            }
            Some(_) if self.stride().is_some() => parts >= self.hosts.into(),
            Some(_) => parts >= 2 * u64::from(self.hosts),
            None => parts >= self.hosts.into() || self.is_full(),
        }
    }

    /// When a free-running round closes although it is not complete.
    pub fn deadline(&self) -> Option<Time> {
        let timer = || self.step_time.mul_f64(TIMER_STEPS / self.parts.len() as f64).min(LONGEST_TIMER);
        self.step.is_none().then(|| self.opened_at + timer())
    }

    /// The first few hosts whose first parts are missing, or if it has all of those, whose last parts are.
    pub fn missing_hosts(&self) -> Vec<u32> {
        let needs_last_part = self.has_all_first_parts();
        let is_missing =
            |host: &u32| self.members.get(host).is_none_or(|it| needs_last_part && !it.has_last_part);
        (0..self.hosts).filter(is_missing).take(MAX_HOSTS_NAMED).collect()
    }

    /// What readers may see of it: all first parts of a synchronous round, or what a free-running one has so far.
    pub fn preview(&mut self, shard: &Shard) -> &mut Preview {
        assert!(!self.is_set_aside, "it has no rows to show");
        let (preview, seen) = self.preview.get_or_insert_with(|| (Preview::new(self.step, self.hosts), 0));
        let mut new: Vec<_> = self.parts[*seen..].iter().map(|part| &part.push).collect();
        *seen = self.parts.len();
        // Which last parts have come by now is a matter of timing.
        let hidden = Some(Part::Last);
        planted!(Bug::PeekSeesLastParts, let hidden = None);
        new.retain(|push| Some(tag_of(push).part) != hidden);
        new.sort_by_key(|push| tag_of(push).host);
        new.into_iter().for_each(|push| preview.add(shard, push));
        preview
    }

    /// Copies the parts out of the frames that they came in, which they would keep in memory.
    pub fn release_frames(&mut self) {
        for part in &mut self.parts {
            let copy = LogEntry::decode(&LogEntry::Push(part.push.clone()).encode());
            let Ok(LogEntry::Push(push)) = copy else { unreachable!("it was just encoded") };
            part.push = push;
        }
    }

    /// Its entries in the log: one for each step.
    pub fn close(self, shard: &Shard) -> Vec<LogEntry> {
        assert!(!self.is_set_aside, "it has no rows to log");
        let is_too_large = self.is_outgrowing_windows(shard);
        let mut steps = BTreeMap::<_, Vec<_>>::new();
        for StagedPart { push, .. } in self.parts {
            steps.entry(self.step.map(|_| tag_of(&push).step)).or_default().push(push);
        }
        let round = |(step, pushes)| {
            let mut round = shard.round_of(step, self.hosts, pushes);
            if let Some(window) = &mut round.window {
                window.is_too_large = is_too_large;
            }
            LogEntry::Round(round)
        };
        planted!(Bug::RoundInArrivalOrder, return steps.into_iter().map(round).collect());
        steps.values_mut().for_each(|pushes| pushes.sort_by_key(|push| (tag_of(push).host, push.sequence)));
        steps.into_iter().map(round).collect()
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.bytes, self.parts.iter().map(|part| part.push.max_bytes()).sum::<usize>());
        assert!(!self.members.is_empty(), "a round has parts");
        assert!(
            self.is_set_aside || self.too_large().is_none(),
            "a step that passes the bound keeps no rows"
        );
        let has_any_number = self.step.is_none() || self.is_drain();
        assert!(has_any_number || self.whole_parts <= 2 * self.members.len(), "each host has two parts");
    }
}

/// The step at which all hosts' parts end that a shard stages together.
fn last_step(tag: &RoundTag) -> Step {
    match tag.part {
        Part::Drain { steps_left } => Step(tag.step.0.wrapping_add(steps_left.into())),
        _ => tag.step,
    }
}

pub(crate) fn tag_of(part: &Push) -> &RoundTag {
    part.tag.as_ref().expect("a part has a tag")
}
