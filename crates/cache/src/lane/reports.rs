//! What one shard's cache has yet to tell the group.

use std::collections::BTreeMap;

use crate::command::Report;
use crate::config::Handle;
use crate::stats::Stats;

#[derive(Default)]
pub(super) struct Reports {
    counts: BTreeMap<Handle, Box<Stats>>,
    others: Vec<Report>,
}

impl Reports {
    /// What has happened to a table since the last report.
    #[inline]
    pub fn counts(&mut self, table: Handle) -> &mut Stats {
        self.counts.entry(table).or_default()
    }

    pub fn add(&mut self, report: Report) {
        self.others.push(report);
    }

    /// The counts come first, so that a call's outcome is never ahead of them.
    pub fn take(&mut self) -> impl Iterator<Item = Report> + use<> {
        let Self { counts, others } = std::mem::take(self);
        counts.into_iter().map(|(table, counts)| Report::Counted(table, counts)).chain(others)
    }
}
