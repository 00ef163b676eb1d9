//! The read bound, the rows' budgets, the write bound and rising versions, checked at every call of one cache.

use std::collections::{BTreeMap, VecDeque};

use embank_rows::{RowId, ShardId, Version};
use embank_wire::{Push, Sequence, TableInfo, Time, WriterId};

use crate::env::Env;

pub(crate) struct Promises {
    worker: usize,
    table: TableInfo,
    /// The version of each row that a lookup or a read last showed each trainer.
    shown: BTreeMap<(usize, RowId), Version>,
    /// For each row, the trainer of each update that was accepted, less those that the worker has heard are applied.
    unacknowledged: BTreeMap<RowId, VecDeque<usize>>,
    sent: BTreeMap<(ShardId, WriterId), WriterPushes>,
}

#[derive(Default)]
struct WriterPushes {
    heard: Sequence,
    /// The rows of each push after that, with their counts of updates.
    unacknowledged: BTreeMap<Sequence, Vec<(RowId, u64)>>,
}

/// What a lookup returned.
pub(crate) struct Served<'a> {
    pub ids: &'a [RowId],
    pub values: &'a [f32],
    pub versions: &'a [Version],
}

impl Promises {
    pub fn new(worker: usize, table: &TableInfo) -> Self {
        let (shown, unacknowledged, sent) = Default::default();
        Self { worker, table: table.clone(), shown, unacknowledged, sent }
    }

    pub fn note_push(&mut self, shard: ShardId, push: &Push) {
        let writer_pushes = self.sent.entry((shard, push.writer)).or_default();
        if push.sequence > writer_pushes.heard {
            let rows = push.rows.iter(&self.table.spec).map(|(row, _)| (row.id, row.updates.into()));
            writer_pushes.unacknowledged.insert(push.sequence, rows.collect());
        }
    }

    /// Notes that the worker has heard, in whatever answer, how far a writer's pushes are applied.
    pub fn note_applied(&mut self, shard: ShardId, writer: WriterId, applied: Sequence) {
        let Some(writer_pushes) = self.sent.get_mut(&(shard, writer)) else { return };
        writer_pushes.heard = writer_pushes.heard.max(applied);
        let later = writer_pushes.unacknowledged.split_off(&applied.next());
        for (id, updates) in
            std::mem::replace(&mut writer_pushes.unacknowledged, later).into_values().flatten()
        {
            self.unacknowledged
                .entry(id)
                .and_modify(|pending| drop(pending.drain(..pending.len().min(updates as usize))));
        }
    }

    /// Checks an update that was accepted. The cache has so far written off `lost` updates of any rows.
    pub fn check_update(&mut self, trainer: usize, ids: &[RowId], lost: u64) {
        for &id in ids {
            let pending = self.unacknowledged.entry(id).or_default();
            pending.push_back(trainer);
            let count = pending.iter().filter(|&&it| it == trainer).count() as u64;
            let is_within = count <= u64::from(self.table.staleness.write_bound) + lost;
            assert!(is_within, "write bound: worker {} has {count} updates of row {id} pending", self.worker);
        }
    }

    /// How many of a trainer's updates the worker has not heard are applied.
    pub fn pending(&self, trainer: usize) -> u64 {
        self.unacknowledged.values().flatten().filter(|&&it| it == trainer).count() as u64
    }

    /// Checks a lookup that began at the true time `began`. The worker has `lost` so many updates in all.
    ///
    /// Each row must hold all of the worker's other updates, or at least as many as `earlier` gives for it.
    pub fn check_lookup(
        &mut self,
        trainer: usize,
        served: &Served,
        began: Time,
        earlier: Option<&[u64]>,
        lost: u64,
        env: &mut Env,
    ) {
        env.count("lookups checked", 1);
        self.check_rising(trainer, served.ids, served.versions, env);
        if env.oracle.expects_loss {
            return;
        }
        let (worker, TableInfo { id: table, spec, staleness, .. }) = (self.worker, &self.table);
        let horizon = Time(began.0.saturating_sub(env.plan.cache.max_read_delay.as_nanos() as u64));
        for (i, ((&id, version), cells)) in
            served.ids.iter().zip(served.versions).zip(served.values.chunks(spec.dim)).enumerate()
        {
            let saved = env.oracle.acknowledged(*table, id, None, horizon);
            let is_within = version.0 + u64::from(staleness.read_bound) >= saved;
            assert!(is_within, "read bound: worker {worker} got row {id} at {version}, long after {saved}");
            if spec.optimizer.is_linear() {
                let (own, accepted) = (cells[worker] as u64, env.oracle.accepted(*table, id, Some(worker)));
                let is_each_once = own <= accepted && own + lost >= earlier.map_or(accepted, |it| it[i]);
                assert!(
                    is_each_once,
                    "own updates: worker {worker} sees {own} of its {accepted} in row {id}"
                );
                let others = cells.iter().sum::<f32>() as u64 - own;
                let fits = (others..=others + own).contains(&version.0);
                assert!(fits, "wrong row: {cells:?} cannot be version {version} of row {id}");
                let is_within = env.oracle.was_within_budget(*table, id, others + own, horizon);
                assert!(is_within, "budget: worker {worker} got {cells:?} of row {id}, which is too stale");
            }
        }
    }

    /// Checks the versions that a lookup or an exact read showed.
    pub fn check_rising(&mut self, trainer: usize, ids: &[RowId], versions: &[Version], env: &Env) {
        for (&id, &version) in ids.iter().zip(versions) {
            let before = self.shown.insert((trainer, id), version).unwrap_or_default();
            let rises = version >= before || env.oracle.expects_loss;
            assert!(rises, "version fell: worker {} got row {id} at {version} after {before}", self.worker);
        }
    }
}
