//! Watches every push, acknowledgement and read, and every replica's log and rows.
//!
//! On the counting table a worker's gradient is -1 in its own column, under SGD at rate 1. So a cell
//! is exactly the number of that worker's updates that were applied, and must lie between those
//! acknowledged and those accepted. On every table a row's version must lie between the optimizer steps that were
//! acknowledged and those that were sent, where all hosts' parts of one synchronous round are one step.

use std::collections::{BTreeMap, BTreeSet};

use embank_placement::Position;
use embank_replica::ConnectionId;
use embank_rows::{Format, RowId, ShardId, TableId, TableSpec, Version, mix};
use embank_shard::{Listener, Shard};
use embank_wire::{
    Catalog, Contents, Epoch, Found, History, JobId, LogIndex, OpenTables, OversizedStep, Part, Push,
    PushedRows, Read, ReadKind, Refusal, Reply, ReplyBody, RequestId, Rows, Sequence, Shape, Step, TableInfo,
    Time, ValuesReader, WantedRowsBuilder, WriterId,
};

use crate::counting;
use crate::hosts::worker_number;

#[derive(Default)]
pub(crate) struct Oracle {
    /// The name of every table that a shard has had, and the newest catalog that one has had.
    table_names: BTreeMap<TableId, String>,
    catalog_revision: u64,
    rows: BTreeMap<(TableId, RowId), RowUpdates>,
    writers: BTreeMap<(ShardId, WriterId), WriterPushes>,
    /// The writer that each read names, unless copies with its id have named several.
    readers: BTreeMap<(ConnectionId, ShardId, RequestId), Option<WriterId>>,
    rounds: BTreeMap<(ShardId, JobId, Step), RoundParts>,
    /// The epoch of each entry that any replica has called committed.
    committed: BTreeMap<(ShardId, LogIndex), Epoch>,
    digests: BTreeMap<(ShardId, History, LogIndex), u64>,
    specs: BTreeMap<TableId, TableSpec>,
    /// In a script with windows, each row's values after each round that had it. See [`crate::windows::HotRecord`].
    pub after_round: Option<BTreeMap<(TableId, RowId, u64), Vec<f32>>>,
    /// Whether tables are dropped while they are in use, so that a retry may lack their rows.
    pub expects_drops: bool,
    /// Whether steps may be objected to.
    pub expects_objections: bool,
    /// The tables whose rows a shard has told each worker to give up.
    shut_out: BTreeSet<(usize, TableId)>,
    /// The shards that have given each worker cause to doubt its copies, and so the whole rows that it has sent.
    doubts: BTreeSet<(usize, ShardId)>,
    /// The tables whose rows may be removed at any time, and whose updates may not be admitted.
    pub forgetful_tables: BTreeSet<TableId>,
    /// Whether every update is an optimizer step of its own.
    pub counts_versions: bool,
    /// A scenario has destroyed every copy of something, so that acknowledgements are void.
    pub expects_loss: bool,
    /// A scenario has damaged files while they were in use.
    pub expects_rot: bool,
}

#[derive(Default)]
struct RowUpdates {
    /// By worker.
    accepted: BTreeMap<usize, u64>,
    /// Each acknowledgement that a shard has sent: when, to which worker, and of how many updates.
    acknowledged: Vec<(Time, usize, u64)>,
    /// The row's version on the shard at each of those, if known. No later life of the row may hold those updates.
    acknowledged_at: Vec<Option<Version>>,
    /// Each rise of the version that a shard has acknowledged, and when.
    versions: Vec<(Time, u64)>,
    steps_sent: Steps,
    steps_acknowledged: Steps,
    /// The values that exact reads have shown.
    values: BTreeMap<Version, Vec<f32>>,
}

/// What has become of one synchronous round's parts.
#[derive(Default)]
struct RoundParts {
    /// The hosts that have sent their last parts.
    hosts: BTreeSet<u32>,
    /// A part has been applied outside the round, which therefore can never be whole.
    is_broken: bool,
    /// A primary has said that it is too large.
    is_refused: bool,
}

/// A row's optimizer steps.
#[derive(Default)]
struct Steps {
    rounds: BTreeSet<(JobId, Step)>,
    others: u64,
}

/// One row in a push.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SentRow {
    pub table: TableId,
    pub id: RowId,
    pub updates: u64,
    steps: u64,
}

/// One writer's pushes.
struct WriterPushes {
    worker: usize,
    acknowledged: Sequence,
    is_closed: bool,
    /// Each push that is not acknowledged yet, as it was first sent.
    sent: BTreeMap<Sequence, SentPush>,
}

struct SentPush {
    push: Push,
    rows: Vec<SentRow>,
    /// Whether it has been sent without a tag.
    was_plain: bool,
}

impl SentPush {
    /// A retry is exactly equal, but for what a shard has asked for: a table that it `may_lack`, and whole rows that it
    /// `may_merge`. A host that leaves its job also takes the tag off.
    fn check_retry(
        &mut self,
        retry: &Push,
        rows: &[SentRow],
        may_lack: impl Fn(TableId) -> bool,
        may_lack_any: bool,
        may_merge: bool,
    ) {
        // Either copy may be the one that is applied, so only the rows of both are certain.
        let is_gone = |table| may_lack(table) && retry.rows.runs().all(|run| run.table != table);
        self.rows.retain(|row| !is_gone(row.table));
        if self.push.rows.runs().any(|run| is_gone(run.table)) {
            self.push.rows = self.push.rows.without_tables(is_gone);
        }
        if let (Some(tag), Some(retried)) = (&mut self.push.tag, &retry.tag) {
            tag.rates =
                tag.rates.iter().filter(|it| !may_lack(it.0) || retried.rates.contains(it.0)).collect();
            if let (Some(window), Some(retried), true) = (&mut tag.window, &retried.window, may_lack_any) {
                window.has_all_sums &= retried.has_all_sums;
            }
        }
        let whole = |rows: &PushedRows| {
            let blocks = rows.blocks().filter(|block| block.contents == Contents::WholeRows);
            BTreeSet::from_iter(blocks.flat_map(|block| block.runs()).map(|run| run.table))
        };
        let (was_whole, is_whole) = (whole(&self.push.rows), whole(&retry.rows));
        let has_cause = may_merge || was_whole.iter().any(|&table| may_lack(table));
        if has_cause && is_whole.len() < was_whole.len() && is_whole.is_subset(&was_whole) {
            // Tables may change blocks then, but all others keep their bits.
            let tables = BTreeSet::from_iter(self.push.rows.runs().map(|run| run.table));
            for table in tables.into_iter().filter(|it| was_whole.contains(it) == is_whole.contains(it)) {
                let [old, new] = [&self.push, retry].map(|push| push.rows.without_tables(|it| it != table));
                assert_eq!(old, new, "a retry changed");
            }
            self.push.rows = retry.rows.clone();
        }
        let Push { tag, rows: blocks, author, is_solo, held, positions, writer: _, sequence: _ } = &self.push;
        let is_same = (blocks, author, is_solo, held, positions)
            == (&retry.rows, &retry.author, &retry.is_solo, &retry.held, &retry.positions)
            && (retry.tag.is_none() || retry.tag == *tag);
        assert!(is_same && self.rows == rows, "a retry changed\nfrom {:?}\nto {retry:?}", self.push);
    }
}

impl Steps {
    fn add(&mut self, push: &Push, row: &SentRow) {
        match &push.tag {
            Some(tag) if tag.part != Part::Free => drop(self.rounds.insert((tag.job, tag.step))),
            _ => self.others += row.steps,
        }
    }

    fn count(&self) -> u64 {
        self.rounds.len() as u64 + self.others
    }
}

/// A row's version and values, if the shard has its table.
pub(crate) fn read_row(state: &Shard, table: TableId, id: RowId) -> Option<(Version, Vec<f32>)> {
    let TableInfo { spec, .. } = state.catalog().table(table).filter(|_| state.is_consistent())?;
    if state.cold_rows() > 0 {
        return state.inspect_row(table, id).map(|(version, floats)| (version, floats[..spec.dim].to_vec()));
    }
    let mut wanted = WantedRowsBuilder::default();
    wanted.begin_block(Shape::of(Format::F32, spec));
    wanted.add_id(table, id);
    let read = Read { rows: wanted.finish(), ..Read::default() };
    let answer =
        state.read(&read, &Listener { tables: OpenTables::default(), heard: LogIndex(0) }, None).ok()?;
    let (_, block) = answer.found.blocks(&read.rows).next()?;
    decode(block.iter().next()?, &mut block.reader(), spec, id)
}

/// The rows of a push, in order of table and id.
pub(crate) fn rows_of(push: &Push) -> Vec<SentRow> {
    let mut rows = Vec::from_iter(push.rows.blocks().flat_map(|block| block.iter()).map(|(row, at)| {
        SentRow { table: at.table(), id: row.id, updates: row.updates.into(), steps: at.steps().into() }
    }));
    rows.sort();
    rows
}

fn decode(
    found: Found,
    reader: &mut ValuesReader,
    spec: &TableSpec,
    id: RowId,
) -> Option<(Version, Vec<f32>)> {
    let mut floats = vec![0.0; spec.dim];
    match found {
        Found::Row { version, values, .. } => {
            reader.decode(values, &spec.init, id, &mut floats);
            Some((version, floats))
        }
        Found::Unwritten { version, .. } => {
            spec.init.fill(id, &mut floats);
            Some((version, floats))
        }
        Found::Deferred | Found::Unchanged { .. } => None,
    }
}

impl Oracle {
    /// A table's id never comes to mean another table.
    pub fn check_catalog(&mut self, catalog: &Catalog) {
        self.catalog_revision = self.catalog_revision.max(catalog.revision);
        for table in &catalog.tables {
            self.specs.entry(table.id).or_insert(table.spec);
            // A hidden table loses the rest of its name when it is put in place.
            let name = table.name.split(' ').next().unwrap_or_default();
            let known = self.table_names.entry(table.id).or_insert_with(|| name.into());
            assert_eq!(known, name, "reused: table id {}", table.id);
        }
    }

    /// The map has every change to the tables that a shard has applied.
    pub fn check_final_catalog(&mut self, catalog: &Catalog) {
        assert!(
            catalog.revision >= self.catalog_revision,
            "stranded: a shard has a newer catalog than the map"
        );
        self.check_catalog(catalog);
    }

    pub fn accept(&mut self, worker: usize, table: TableId, ids: &[RowId]) {
        for &id in ids {
            *self.rows.entry((table, id)).or_default().accepted.entry(worker).or_default() += 1;
        }
    }

    pub fn note_table(&mut self, table: &TableInfo) {
        self.specs.insert(table.id, table.spec);
        self.forgetful_tables.extend((!table.retention.keeps_all()).then_some(table.id));
    }

    /// Whether a table's rows may lack updates that were acknowledged. Its versions must still only rise.
    pub fn is_forgetful(&self, table: TableId) -> bool {
        self.forgetful_tables.contains(&table)
    }

    /// How many steps a row of this version has taken in its present life.
    pub fn steps(&self, table: TableId, version: Version) -> u64 {
        if self.is_forgetful(table) { version.age() } else { version.0 }
    }

    /// Notes the version of a row on a primary that serves. So a removal counts as acknowledged once it is applied.
    pub fn note_version(&mut self, now: Time, table: TableId, id: RowId, Version(version): Version) {
        let versions = &mut self.rows.entry((table, id)).or_default().versions;
        versions.extend(versions.last().is_none_or(|it| it.1 < version).then_some((now, version)));
    }

    pub fn has_refused_a_round(&self) -> bool {
        self.rounds.values().any(|round| round.is_refused)
    }

    pub fn has_shut_out(&self, worker: usize) -> bool {
        self.shut_out.iter().any(|it| it.0 == worker)
    }

    /// Notes a read as it leaves its worker.
    pub fn ask(&mut self, via: ConnectionId, shard: ShardId, read: &Read) {
        self.readers
            .entry((via, shard, read.id))
            .or_insert(read.writer)
            .take_if(|it| Some(*it) != read.writer);
    }

    /// Notes a push as it leaves its worker, and returns its rows.
    pub fn send(&mut self, worker: usize, shard: ShardId, push: &Push) -> Vec<SentRow> {
        let rows = rows_of(push);
        if let Some(tag) = &push.tag {
            let ended_steps = match tag.part {
                Part::First | Part::Free => 0,
                Part::Last | Part::Window { .. } => 1,
                Part::Drain { steps_left } => tag.steps_to_drain - steps_left,
            };
            for step in (tag.is_continued.into()..ended_steps).map(|back| Step(tag.step.0 - u64::from(back)))
            {
                self.rounds.entry((shard, tag.job, step)).or_default().hosts.insert(tag.host);
            }
        }
        let pushes = self.writers.entry((shard, push.writer)).or_insert_with(|| WriterPushes {
            worker,
            acknowledged: Sequence(0),
            is_closed: false,
            sent: BTreeMap::new(),
        });
        let mut is_another_step = true;
        if !self.expects_loss {
            assert_eq!(pushes.worker, worker, "writer {} was given to two workers", push.writer);
            if push.sequence <= pushes.acknowledged {
                return rows;
            }
            // A first part is made anew after an objection, and goes empty if its host leaves before the verdict.
            let is_taken_back = |first: &SentPush| {
                let is_open =
                    first.push.tag.as_ref().is_some_and(|tag| tag.part == Part::First && !tag.is_skipped);
                let is_void = push.tag.as_ref().map_or(rows.is_empty(), |tag| tag.is_skipped);
                self.expects_objections && is_open && is_void && !first.was_plain
            };
            if pushes.sent.get(&push.sequence).is_some_and(is_taken_back) {
                pushes.sent.remove(&push.sequence);
            }
            let is_new = !pushes.sent.contains_key(&push.sequence);
            let new = || SentPush { push: push.clone(), rows: rows.clone(), was_plain: false };
            let first = pushes.sent.entry(push.sequence).or_insert_with(new);
            let may_lack = |table| self.expects_drops || self.shut_out.contains(&(worker, table));
            let may_lack_any = self.specs.keys().any(|&table| may_lack(table));
            first.check_retry(push, &rows, may_lack, may_lack_any, self.doubts.contains(&(worker, shard)));
            is_another_step = is_new || (push.tag.is_none() && !first.was_plain);
            first.was_plain |= push.tag.is_none();
        }
        for row in rows.iter().filter(|_| is_another_step) {
            self.rows.entry((row.table, row.id)).or_default().steps_sent.add(push, row);
        }
        rows
    }

    /// Notes a reply as it leaves a replica with this `state`, whether or not it will arrive.
    pub fn reply(&mut self, now: Time, via: ConnectionId, reply: &Reply, state: Option<&Shard>) {
        let worker = worker_number(via);
        match reply.body {
            ReplyBody::Refused { refusal: Refusal::ShutOut { table, .. }, .. } => {
                _ = self.shut_out.insert((worker, table))
            }
            ReplyBody::Closed { writer, applied, oversized: Some(OversizedStep { step, .. }) } => {
                let sent =
                    self.writers.get(&(reply.shard, writer)).and_then(|it| it.sent.get(&applied.next()));
                if let Some(tag) = sent.and_then(|it| it.push.tag.as_ref()) {
                    self.rounds.entry((reply.shard, tag.job, step)).or_default().is_refused = true;
                }
            }
            ReplyBody::Refused { refusal: Refusal::NotAlone(_) | Refusal::Full(_), .. } => {
                _ = self.doubts.insert((worker, reply.shard))
            }
            _ => {}
        }
        self.doubts.extend(reply.news.unvouched.map(|_| (worker, reply.shard)));
        let (writer, applied) = match reply.body {
            ReplyBody::Acknowledged { writer, applied } | ReplyBody::Closed { writer, applied, .. } => {
                (writer, applied)
            }
            ReplyBody::Rows(Rows { id, applied, .. }) => match self.readers.get(&(via, reply.shard, id)) {
                Some(&Some(writer)) => (writer, applied),
                _ => return,
            },
            _ => return,
        };
        let Some(pushes) = self.writers.get_mut(&(reply.shard, writer)).filter(|_| !self.expects_loss) else {
            return;
        };
        let is_closed = matches!(reply.body, ReplyBody::Closed { .. });
        assert!(!pushes.is_closed || applied <= pushes.acknowledged, "a closed writer's push was applied");
        assert!(!is_closed || applied >= pushes.acknowledged, "an acknowledged push was taken back");
        pushes.is_closed |= is_closed;
        while pushes.acknowledged < applied {
            pushes.acknowledged = pushes.acknowledged.next();
            let sent =
                pushes.sent.remove(&pushes.acknowledged).expect("a push was acknowledged, but never sent");
            if let Some(tag) = sent.push.tag.as_ref().filter(|tag| tag.part != Part::Free) {
                let round = self.rounds.entry((reply.shard, tag.job, tag.step)).or_default();
                assert!(
                    tag.is_skipped || !round.is_refused,
                    "half-applied: step {}'s round was refused as too large",
                    tag.step
                );
                round.is_broken |= round.hosts.len() < tag.hosts as usize;
                assert!(
                    sent.was_plain || !round.is_broken,
                    "half-applied: step {}'s round lacks a host",
                    tag.step
                );
            }
            for row in &sent.rows {
                let known = self.rows.entry((row.table, row.id)).or_default();
                known.acknowledged.push((now, pushes.worker, row.updates));
                // Only the shard knows which free-running parts have shared a round.
                let is_own_step = sent.push.tag.as_ref().is_none_or(|tag| tag.part != Part::Free);
                if is_own_step && !self.forgetful_tables.contains(&row.table) {
                    known.steps_acknowledged.add(&sent.push, row);
                }
                let (applied, values) = state.and_then(|state| read_row(state, row.table, row.id)).unzip();
                if let (Some(all), Some(tag), Some(values)) = (&mut self.after_round, &sent.push.tag, values)
                {
                    all.insert((row.table, row.id, tag.step.0), values);
                }
                known.acknowledged_at.push(applied);
                let applied = applied.unwrap_or_default().0;
                let before = known.versions.last().map_or(0, |it| it.1);
                known.versions.push((now, known.steps_acknowledged.count().max(applied).max(before)));
            }
        }
    }

    /// The highest version of a row that its shard had acknowledged before `time`.
    pub fn acknowledged_version(&self, table: TableId, id: RowId, time: Time) -> u64 {
        let versions = self.rows.get(&(table, id)).map_or(&[][..], |row| &row.versions);
        versions.iter().rfind(|it| it.0 < time).map_or(0, |it| it.1)
    }

    /// How many of a worker's updates to a row its shard had acknowledged before `time`.
    fn acknowledged(&self, table: TableId, id: RowId, worker: usize, time: Time) -> u64 {
        let acks = self.rows.get(&(table, id)).into_iter().flat_map(|row| &row.acknowledged);
        acks.filter(|ack| ack.0 < time && ack.1 == worker).map(|ack| ack.2).sum()
    }

    /// How many updates to a row one worker, or all, have accepted.
    pub fn accepted(&self, table: TableId, id: RowId, worker: Option<usize>) -> u64 {
        let counts = self.rows.get(&(table, id)).into_iter().flat_map(|row| &row.accepted);
        counts.filter(|(by, _)| worker.is_none_or(|worker| worker == **by)).map(|(_, count)| count).sum()
    }

    /// Checks a shard's answer to a `read` that was sent at `asked`.
    pub fn check_answer(&mut self, read: &Read, answer: &Rows, asked: Time) {
        let is_refused = |table| answer.changed.iter().any(|news| news.table == table && news.is_dropped);
        let mut count = 0;
        for (wanted, block) in answer.found.blocks(&read.rows) {
            let (mut reader, is_exact) = (block.reader(), wanted.shape.format == Format::F32);
            for (row, found) in wanted.iter().zip(block.iter()).inspect(|_| count += 1) {
                let (table, id) = (row.table, row.id);
                assert!(!is_refused(table) || found == Found::Deferred, "a dropped table has row {id}");
                match (found, decode(found, &mut reader, &self.specs[&table], id)) {
                    (Found::Unchanged { .. }, _) => {
                        self.check_version(table, id, row.held.expect("a copy was named"), asked);
                    }
                    (_, None) => {}
                    (_, Some((version, _))) if !is_exact => self.check_version(table, id, version, asked),
                    // These may have a step in them that is not logged yet.
                    (_, Some((version, values)))
                        if matches!(read.kind, ReadKind::Peek { .. } | ReadKind::Free { .. }) =>
                    {
                        self.check_version(table, id, version, asked);
                        self.check_cells(table, id, version, &values, asked);
                    }
                    (_, Some((version, values))) => self.check_row(table, id, version, &values, asked),
                }
            }
        }
        assert_eq!(count, read.rows.count(), "an answer has as many rows as its read");
    }

    /// Checks a committed row, as a shard gave it to a read that was made at `asked`.
    pub fn check_row(&mut self, table: TableId, id: RowId, version: Version, values: &[f32], asked: Time) {
        self.check_version(table, id, version, asked);
        if let Some(cells) = self.cells(table, values) {
            let (updates, steps) = (cells.iter().sum::<u64>(), self.steps(table, version));
            let fits = updates == steps || (updates > steps && !self.counts_versions);
            assert!(fits, "half-applied: row {id} is {cells:?} at version {version}");
        }
        self.check_cells(table, id, version, values, asked);
        let known =
            self.rows.entry((table, id)).or_default().values.entry(version).or_insert(values.to_vec());
        assert!(
            known == values || self.expects_loss,
            "forked: version {version} of row {id} was read as {known:?} and as {values:?}"
        );
    }

    fn check_version(&self, table: TableId, id: RowId, version: Version, asked: Time) {
        let least = self.acknowledged_version(table, id, asked);
        assert!(
            version.0 >= least || self.expects_loss,
            "lost: row {id} has {version} of {least} acknowledged steps"
        );
        let sent = self.rows.get(&(table, id)).map_or(0, |row| row.steps_sent.count());
        let most = sent.min(self.accepted(table, id, None));
        assert!(self.steps(table, version) <= most, "repeated: row {id} has {version} steps, of {most} sent");
    }

    /// Each worker's updates in a row's `values`, if its table counts them.
    pub fn cells(&self, table: TableId, values: &[f32]) -> Option<Vec<u64>> {
        counting::cells(self.specs.get(&table)?, values)
    }

    fn check_cells(&self, table: TableId, id: RowId, version: Version, values: &[f32], asked: Time) {
        for (worker, count) in self.cells(table, values).into_iter().flatten().enumerate() {
            let least = self.acknowledged(table, id, worker, asked);
            assert!(
                count >= least || self.expects_loss || self.is_forgetful(table),
                "lost: worker {worker}'s cell of row {id} has {count} of {least} acknowledged updates"
            );
            let most = self.accepted(table, id, Some(worker));
            assert!(
                count <= most,
                "repeated: worker {worker}'s cell of row {id} has {count} updates, of {most} accepted"
            );
            let of_this_life = most - self.in_earlier_lives(table, id, worker, version);
            assert!(
                count <= of_this_life,
                "resurrected: worker {worker}'s cell of row {id} has {count} updates, of {of_this_life} since its removal"
            );
        }
    }

    /// How many of a worker's updates to a row were acknowledged before the era of this `version` began.
    fn in_earlier_lives(&self, table: TableId, id: RowId, worker: usize, version: Version) -> u64 {
        let (row, first) = (self.rows.get(&(table, id)), Version(version.0 - version.age()));
        let acks = row.into_iter().flat_map(|row| row.acknowledged.iter().zip(&row.acknowledged_at));
        acks.filter(|(ack, at)| ack.1 == worker && at.is_some_and(|at| at < first))
            .map(|(ack, _)| ack.2)
            .sum()
    }

    pub fn check_committed(&mut self, shard: ShardId, Position { epoch, index }: Position) {
        let first = *self.committed.entry((shard, index)).or_insert(epoch);
        assert!(
            first == epoch || self.expects_loss,
            "forked: entry {index} committed in epochs {first} and {epoch}"
        );
    }

    pub fn is_digest_due(index: LogIndex) -> bool {
        mix(index.0).is_multiple_of(8)
    }

    pub fn check_digest(&mut self, shard: ShardId, history: History, index: LogIndex, digest: u64) {
        let first = *self.digests.entry((shard, history, index)).or_insert(digest);
        assert!(
            first == digest || self.expects_loss,
            "diverged: shard {shard} has two states after entry {index}"
        );
    }
}
