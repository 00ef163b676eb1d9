//! What callers and coordinators say to each other.

use std::collections::BTreeSet;

use embank_wire::activity::WorkerReport;
use embank_wire::control::{Answer, Call};
use embank_wire::status::Status;
use embank_wire::{Access, Catalog, Cause, Error, Message, Namespace, TableInfo};

use super::Guard;

/// What follows the name of a hidden table.
const MAX_HIDDEN_SUFFIX_BYTES: usize = 64;

impl Guard {
    /// Puts the names in a `call` in the cluster's terms, unless it must not be carried out. A new catalog also
    /// needs [`Self::merge`].
    pub fn admit_call(&self, call: &mut Call) -> Result<(), Error> {
        self.check(Message::Call(call))?;
        if let Call::OpenTable { name, .. } | Call::FindTable { name } | Call::SetSpec { name, .. } = call {
            Namespace::check_is_own(name)?;
            *name = self.permit.namespace.path_of(name);
            // Whether it exists is not for this caller to know.
            if self.permit.sees(name).is_none() {
                return Err(self.permit.lacks(Access::Reader).into());
            }
        }
        Ok(())
    }

    /// The whole catalog that follows `now`, if the tables that the caller sees are to be those of `next`.
    /// `None` if they are already.
    pub fn merge(&self, mut next: Catalog, now: &Catalog) -> Result<Option<Catalog>, Error> {
        next.tables.iter_mut().for_each(|table| table.name = self.permit.namespace.path_of(&table.name));
        let (own, others): (Vec<_>, Vec<_>) =
            now.tables.iter().partition(|it| self.permit.sees(&it.name).is_some());
        if next.revision == now.revision && next.tables.iter().eq(own.iter().copied()) {
            return Ok(None);
        } else if next.revision != now.revision + 1 {
            return Err(Cause::Conflict("the tables changed meanwhile: try again".into()).into());
        } else if (next.history, next.last_loss) != (now.history, now.last_loss) {
            return Err(Error::Denied(
                "a new history needs the operator's token, in the root namespace".into(),
            ));
        }
        // A shard hands the rows of a table that is gone to the one that claims to succeed it.
        let predecessors = |it: &TableInfo| [Some(it.id), it.inherits, it.cursor_id, it.imported_over];
        let lines = BTreeSet::from_iter(own.iter().flat_map(|it| predecessors(it)).flatten());
        let added = next.tables.iter().filter(|it| it.id > now.last_table).count();
        let is_sound = |table: &TableInfo| {
            let (path, suffix) = table.name.split_once(' ').unwrap_or((&table.name, ""));
            Namespace::check_path(path).is_ok()
                && (suffix.len() <= MAX_HIDDEN_SUFFIX_BYTES && !suffix.contains('/'))
                && (table.id > now.last_table || own.binary_search_by_key(&table.id, |it| it.id).is_ok())
                && predecessors(table)[1..].iter().flatten().all(|it| lines.contains(it))
        };
        if !next.tables.iter().all(is_sound)
            || next.last_table.0 as usize != now.last_table.0 as usize + added
        {
            return Err(Error::Denied(
                "the new catalog has names or ids that are not this namespace's".into(),
            ));
        }
        self.check_loads(&next, now, &own)?;
        next.tables.extend(others.into_iter().cloned());
        next.tables.sort_by_key(|table| table.id);
        Ok(Some(next))
    }

    /// Refuses a `next` catalog that would spoil a restore from further up, or pass the caller's load off as one.
    fn check_loads(&self, next: &Catalog, now: &Catalog, own: &[&TableInfo]) -> Result<(), Error> {
        let namespace = &self.permit.namespace;
        if own.iter().any(|&it| it.is_restored_from_above(namespace) && next.table(it.id) != Some(it)) {
            return Err(Error::Denied(format!(
                "a restore from above the namespace {namespace} is filling that table: wait until it has ended"
            )));
        }
        let is_from_above = |it: &TableInfo| it.loaders_depth().is_some_and(|it| it < namespace.depth());
        if next.tables.iter().any(|it| is_from_above(it) && now.table(it.id) != Some(it)) {
            return Err(Error::Denied("the new catalog has a load that is not this namespace's".into()));
        }
        Ok(())
    }

    /// Puts a worker's `report` in the cluster's terms, and leaves out what it has no say in.
    pub fn admit_report(&mut self, report: &mut WorkerReport, catalog: &Catalog) {
        if self.permit.sees_all() {
            return;
        }
        report
            .tables
            .retain(|&id, _| catalog.table(id).is_some_and(|it| self.permit.sees(&it.name).is_some()));
        for host in &mut report.hosts {
            host.job = self.permit.namespace.path_of(&host.job);
        }
        report.hosts.retain(|host| self.permit.sees(&host.job).is_some());
        let has_own_numbers = self.aliases.is_some() || self.permit.namespace.is_root();
        report.seat.take_if(|_| self.permit.access < Access::Worker || !has_own_numbers);
        if let Some(((job, _), aliases)) = report.seat.as_mut().zip(self.aliases.as_mut()) {
            aliases.take_job(&mut job.0);
        }
    }

    /// Puts an `answer` in the caller's terms, and leaves out what that may not see.
    pub fn present_answer(&mut self, answer: &mut Answer, catalog: &Catalog) {
        if self.permit.sees_all() {
            return;
        }
        match answer {
            Answer::Table(table, _) | Answer::OldTable(table, _) => _ = self.rename(&mut table.name),
            Answer::Catalog(Catalog { tables, .. }) => self.present_tables(tables),
            Answer::Listing(listing) => self.present_tables(&mut listing.tables),
            Answer::Status(status) => self.present_status(status),
            Answer::Workers(sum) => {
                sum.hosts.retain_mut(|host| self.rename(&mut host.job));
                sum.tables.retain(|&id, _| {
                    catalog.table(id).is_some_and(|it| self.permit.sees(&it.name).is_some())
                });
            }
            Answer::Departed { job, .. } => self.aliases.iter_mut().for_each(|it| it.give_job(&mut job.0)),
            Answer::Refused(Cause::TableNotFound { table } | Cause::TableMismatch { table, .. }) => {
                self.rename(table);
            }
            Answer::Routes(_)
            | Answer::Alive
            | Answer::LossAccepted(_)
            | Answer::MapRewritten(_)
            | Answer::Done
            | Answer::Refused(_)
            | Answer::Denied(_)
            | Answer::Unavailable(_)
            | Answer::AskAgain
            | Answer::Revocations(_)
            | Answer::Grant(_) => {}
        }
    }

    /// Turns a `path` into what the caller calls it. Returns false if that may not see it.
    pub(super) fn rename(&self, path: &mut String) -> bool {
        self.permit.sees(path).map(String::from).map(|name| *path = name).is_some()
    }

    fn present_tables(&self, tables: &mut Vec<TableInfo>) {
        tables.retain_mut(|table| self.rename(&mut table.name));
    }

    fn present_status(&self, status: &mut Status) {
        self.present_tables(&mut status.tables);
        for shard in &mut status.shards {
            shard.expiry_lag.take_if(|lag| !self.rename(&mut lag.table));
        }
        let own = &self.permit.namespace;
        status.byte_limits.retain(|it, _| it.includes(own) || self.permit.sees(&it.path_of("")).is_some());
    }
}
