//! The hosts of synchronous jobs that may still hold gradients, which they deliver even after their job has died.
//!
//! Whoever is about to replace a table's rows asks first, so that no such gradient lands on the new ones.
//! This is only the primary's memory of its connections: a host that it has not heard from on one is unknown.

use std::collections::BTreeMap;

use embank_rows::TableId;
use embank_shard::Shard;
use embank_wire::{JobId, Part, Push, Step, TableSet, WriterId};

use crate::interface::ConnectionId;
use crate::rounds::Rounds;

#[derive(Default)]
pub(crate) struct Holders(BTreeMap<ConnectionId, Holder>);

struct Holder {
    job: JobId,
    writer: WriterId,
    tables: TableSet,
    /// By this step it will have pushed all the gradients that it has had.
    drained_at: Step,
    step: Step,
    /// The first in which it had any.
    first_step: Step,
}

impl Holders {
    /// Notes a part of a round that has come on `connection`.
    pub fn note(&mut self, connection: ConnectionId, part: &Push, shard: &Shard) {
        let Some(tag) = part.tag.as_ref().filter(|tag| tag.part != Part::Free) else { return };
        // All terms of a job have one author, which is the id of its name.
        let (job, writer, step) = (JobId(part.author.0), part.writer, tag.step);
        if !tag.rates.is_empty() {
            let new = || Holder {
                job,
                writer,
                tables: TableSet::default(),
                drained_at: step,
                step,
                first_step: step,
            };
            let holder = self.0.entry(connection).or_insert_with(new);
            holder.drained_at = holder.drained_at.max(Step(step.0.saturating_add(tag.steps_to_drain.into())));
            if !holder.tables.covers(&tag.rates, |(), _| true) {
                holder.tables = holder.tables.zip(&tag.rates, |_, _| Some(()));
                // A host may name any number of tables that do not exist.
                if holder.tables.runs().len() > shard.catalog().tables.len() {
                    let listed = shard.catalog().tables_in(&holder.tables);
                    holder.tables = listed.map(|(table, ())| table.id).collect();
                }
            }
        }
        if let Some(holder) = self.0.get_mut(&connection) {
            (holder.job, holder.writer, holder.step) = (job, writer, holder.step.max(step));
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.0.remove(&connection);
    }

    /// Whether a host of any job but `own` has had gradients for `table`, and has neither drained nor gone.
    ///
    /// A host whose first round is still open does not count. It may be waiting for the loader, which has yet to declare
    /// that job. If not, the load's generation stops it.
    pub fn hold_up_load(&self, table: TableId, own: Option<JobId>, rounds: &Rounds) -> bool {
        let mut others = self.0.values().filter(|it| Some(it.job) != own && it.tables.contains(table));
        others.any(|it| match rounds.staged(it.writer) {
            Some(_) => it.step > it.first_step,
            None => it.step < it.drained_at,
        })
    }
}
