//! Holds a scripted job's hot rows against a plain reference, which steps them on all trainers' gradients.
//!
//! Of the shards' answers it takes only the lists and the values that they told. Every lookup must give the reference's
//! copy, and every round must change the shard's row by just what that copy has moved in the round's window. So each
//! step that a trainer was served is in the row once.

use std::collections::BTreeMap;

use embank_rows::{RowId, ShardId, Storage, TableId, Version};
use embank_wire::{HotRows, Stride, TableInfo};

use super::all_reduce::add_up;
use crate::env::{Counters, count};
use crate::plan::Plan;
use crate::transcript::{Kind, Rows, Transcript};

/// Far less than any step of a run moves a row.
const ROUNDING: f32 = 1e-5;

/// What a run has shown of its windows.
#[derive(Default)]
pub(crate) struct HotRecord {
    /// The stride of each step that trainers took, or looked rows up for, in windows.
    pub strides: BTreeMap<u64, Stride>,
    /// What each shard told for the window that ends at each turn.
    pub told: BTreeMap<(ShardId, u64), HotRows>,
    /// Each row's values on its shard, after the round of each step that had it.
    pub after_round: BTreeMap<(TableId, RowId, u64), Vec<f32>>,
}

/// One shard's rows of one table that are hot in a window, or have just cooled.
#[derive(Default)]
struct Window {
    turn: u64,
    rows: BTreeMap<RowId, Copy>,
}

struct Copy {
    version: Version,
    is_hot: bool,
    /// Values and the optimizer's state, at the window's start and now.
    anchor: Vec<f32>,
    floats: Vec<f32>,
}

struct Reference<'a> {
    table: &'a TableInfo,
    record: &'a HotRecord,
    plan: &'a Plan,
    windows: BTreeMap<ShardId, Window>,
    counters: &'a mut Counters,
}

impl HotRecord {
    /// Panics unless the job of this `transcript` has served and stored the `table`'s hot rows as the reference does.
    pub fn check(&self, transcript: &Transcript, table: &TableInfo, plan: &Plan, counters: &mut Counters) {
        let mut reference = Reference { table, record: self, plan, windows: BTreeMap::new(), counters };
        let trainers = (0..plan.workers).map(|it| plan.trainers(it) as usize).sum::<usize>();
        for (&step, &stride) in &self.strides {
            let calls =
                transcript.calls.range((step, 0, Default::default())..).take_while(|it| it.0.0 == step);
            let calls = Vec::from_iter(calls.flat_map(|it| it.1));
            (0..plan.settings.shards).for_each(|shard| reference.reach(ShardId(shard), step, stride));
            let mut gradients = BTreeMap::<_, (f32, Vec<_>)>::new();
            for (kind, rows) in &calls {
                match *kind {
                    Kind::Lookup if rows.table == table.id => reference.check_lookup(rows, step),
                    Kind::Gradients { lr } => {
                        gradients.entry(rows.table).or_insert((lr, Vec::new())).1.push(rows)
                    }
                    Kind::Lookup | Kind::Read => {}
                }
            }
            // Where only some trainers have gradients for a table, the others do not know its rate. If that
            // leaves a hot row without its step, the job leaves windows and the sums count.
            let has_moves = gradients.values().all(|it| it.1.len() == trainers);
            gradients.remove(&table.id).into_iter().for_each(|(lr, all)| reference.step(&all, lr, trainers));
            let is_last = !self.strides.contains_key(&(step + 1));
            for shard in (0..plan.settings.shards).map(ShardId) {
                if has_moves && (is_last || stride.turn(shard, plan.settings.shards, step) == step) {
                    reference.check_round(shard);
                }
            }
            if is_last {
                reference.windows.clear();
            }
        }
    }
}

impl Reference<'_> {
    /// Begins a shard's next window, if this `step` is in it.
    fn reach(&mut self, shard: ShardId, step: u64, stride: Stride) {
        let (turn, last) =
            (stride.turn(shard, self.plan.settings.shards, step), self.windows.entry(shard).or_default());
        if last.turn == turn {
            return;
        }
        let told = self.record.told[&(shard, turn)].iter().filter(|it| it.0.table == self.table.id);
        let rows = told.map(|(row, floats)| {
            let moved = last.rows.get(&row.id).map_or(vec![0.0; floats.len()], Copy::moved);
            let anchor = Vec::from_iter(floats.iter().zip(moved).map(|(told, moved)| told + moved));
            (row.id, Copy { version: row.version, is_hot: row.is_hot, floats: anchor.clone(), anchor })
        });
        *last = Window { turn, rows: rows.collect() };
    }

    fn check_lookup(&mut self, rows: &Rows, step: u64) {
        for (id, version, values) in rows.iter() {
            let copy = self.windows[&self.shard_of(id)].rows.get(&id);
            // A lookup that nobody announced may have read the row after a later round.
            let Some(copy) = copy.filter(|it| version <= it.version) else { continue };
            count(self.counters, if copy.is_hot { "hot rows served" } else { "cooled rows served" }, 1);
            let due = &copy.floats[..values.len()];
            assert!(
                version == copy.version && are_close(values, due),
                "wrong hot row: in step {step} row {id} of table {} is {values:?} at {version}, and not {due:?} at {}",
                self.table.id,
                copy.version
            );
        }
    }

    fn step(&mut self, gradients: &[&Rows], lr: f32, trainers: usize) {
        let (spec, plan) = (self.table.spec, self.plan);
        let hot = self.windows.values_mut().flat_map(|it| &mut it.rows).filter(|it| it.1.is_hot);
        for (&id, copy) in hot.filter(|_| gradients.len() == trainers) {
            let terms = gradients.iter().flat_map(|rows| rows.iter()).filter(|it| it.0 == id);
            let sum = add_up(terms.map(|it| it.2), spec.dim, plan);
            if sum.iter().any(|&it| it != 0.0) {
                spec.optimizer.step(&mut copy.floats, &sum, lr);
            }
        }
    }

    /// Checks the round that ends a shard's present window.
    fn check_round(&mut self, shard: ShardId) {
        let (TableInfo { id: table, spec, retention, .. }, window) = (self.table, &self.windows[&shard]);
        if !retention.keeps_all() || spec.storage != Storage::F32 {
            return;
        }
        for (&id, copy) in window.rows.iter().filter(|it| it.1.floats != it.1.anchor) {
            let mut rounds = self.record.after_round.range((*table, id, 0)..=(*table, id, window.turn));
            let after = rounds.next_back().filter(|it| it.0.2 == window.turn).map(|it| it.1);
            let mut due = vec![0.0; spec.dim];
            match rounds.next_back() {
                Some((_, before)) => due.copy_from_slice(before),
                None => spec.init.fill(id, &mut due),
            }
            due.iter_mut().zip(copy.moved()).for_each(|(due, moved)| *due += moved);
            count(self.counters, "moves checked", 1);
            assert!(
                after.is_some_and(|after| are_close(after, &due)),
                "wrong move: after step {}'s round, row {id} of table {table} is {after:?}, and not {due:?}",
                window.turn
            );
        }
    }

    fn shard_of(&self, id: RowId) -> ShardId {
        id.shard(self.table.shard_salt(), self.plan.settings.shards)
    }
}

impl Copy {
    fn moved(&self) -> Vec<f32> {
        self.floats.iter().zip(&self.anchor).map(|(now, anchor)| now - anchor).collect()
    }
}

fn are_close(first: &[f32], second: &[f32]) -> bool {
    first.iter().zip(second).all(|(a, b)| (a - b).abs() <= ROUNDING)
}
