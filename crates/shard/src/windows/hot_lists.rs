//! Each job's last two lists of hot rows, for the reads that follow its latest round.
//!
//! They are kept by job, since a host may have a new writer by the time that it asks again. Only the job's own rounds
//! change which rows they have.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use embank_rows::{RowId, TableId};
use embank_wire::{Author, HotRow, HotRows, JobId, Lag, LogIndex, Read, ReadKind, RowList, WindowAnswer};
use serde::{Deserialize, Serialize};

use super::WindowRound;
use crate::shard::Shard;
use crate::table::{RowBatch, current_floats};

/// A job that dies leaves its lists behind, so the oldest go at this size. One job's take at most 70 kB on all shards
/// together.
const MAX_BYTES: usize = 4 << 20;
const MAX_JOBS: usize = 1024;

/// The lists of all jobs, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HotLists(VecDeque<JobLists>);

/// One job's lists, as the round that ends window j has left them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JobLists {
    job: JobId,
    /// The rows that are hot in window j + 2.
    hot: RowList,
    /// The others that are hot in window j + 1.
    cooled: RowList,
    is_too_large: bool,
    lag: Lag,
    /// What the job's pushes are signed with, and whether one has brought updates since the round.
    author: Author,
    is_after_flush: bool,
}

/// The latest answer. All of a job's hosts ask for the same after each round.
#[derive(Default)]
pub(crate) struct LastAnswer(RefCell<Option<(Question, Arc<WindowAnswer>)>>);

/// Who asks, and the last entry applied.
type Question = (JobId, LogIndex);

impl HotLists {
    /// Notes a round of a `job` with this `author`. One that ends no `window` shows that the job has left windows.
    pub fn note_round(&mut self, job: JobId, author: Author, window: Option<&WindowRound>) {
        let earlier = self.0.iter().rposition(|it| it.job == job).and_then(|at| self.0.remove(at));
        let Some(&WindowRound { ref elected, is_too_large, lag, .. }) = window else { return };
        let hot = BTreeSet::from_iter(elected.iter());
        let cooled = earlier.iter().flat_map(|it| it.hot.iter()).filter(|row| !hot.contains(row)).collect();
        // A copy keeps no log entry in memory.
        let hot = elected.iter().collect();
        let latest = JobLists { job, hot, cooled, is_too_large, lag, author, is_after_flush: false };
        let mut bytes = latest.bytes() + self.0.iter().map(JobLists::bytes).sum::<usize>();
        while (bytes > MAX_BYTES || self.0.len() >= MAX_JOBS)
            && let Some(oldest) = self.0.pop_front()
        {
            bytes -= oldest.bytes();
        }
        self.0.push_back(latest);
    }

    /// Notes that an `author` has pushed updates outside any round.
    pub fn note_flush(&mut self, author: Author) {
        self.0.iter_mut().filter(|it| it.author == author).for_each(|it| it.is_after_flush = true);
    }

    /// The lists that a `read` asks for.
    pub fn asked_by(&self, read: &Read) -> Option<&JobLists> {
        let ReadKind::Window { hot_of: Some(job), .. } = read.kind else { return None };
        self.0.iter().rfind(|it| it.job == job)
    }
}

impl JobLists {
    pub fn both(&self) -> [&RowList; 2] {
        [&self.hot, &self.cooled]
    }

    fn bytes(&self) -> usize {
        self.hot.bytes() + self.cooled.bytes()
    }

    /// Each row, and whether it is still hot.
    fn rows(&self) -> impl Iterator<Item = ((TableId, RowId), bool)> {
        self.hot.iter().map(|row| (row, true)).chain(self.cooled.iter().map(|row| (row, false)))
    }
}

impl Shard {
    /// The rows of a job's `lists` as they are now.
    pub(crate) fn window_answer(&self, lists: &JobLists) -> Arc<WindowAnswer> {
        let (question, mut last) = ((lists.job, self.applied), self.last_answer.0.borrow_mut());
        last.take_if(|(asked, _)| *asked != question);
        last.get_or_insert_with(|| (question, Arc::new(self.find_hot_rows(lists)))).1.clone()
    }

    /// Those of a table that has gone have no floats. They keep their places, since other hosts may have been told them
    /// already, and all must sum buffers of one length.
    fn find_hot_rows(&self, lists: &JobLists) -> WindowAnswer {
        let (mut hot, mut batch, mut scratch) = (HotRows::default(), RowBatch::default(), Vec::new());
        let in_use = |((table, id), _)| Some((self.table(table).ok()?, id));
        batch.for_reading(lists.rows().filter_map(in_use));
        let mut place = 0;
        for ((table, id), is_hot) in lists.rows() {
            let Ok(table) = self.table(table) else {
                hot.push(HotRow { table, id, is_hot, ..HotRow::default() }, &[]);
                continue;
            };
            let (spec, stats) = (&table.spec, &table.push_stats);
            let (version, floats) = match table.find(batch.at(place, id)) {
                Some((_, row)) => {
                    (row.header.version, current_floats(spec, stats.state_reset_at, row, &mut scratch))
                }
                None => {
                    scratch.resize(spec.row_floats(), 0.0);
                    spec.create(id, &mut scratch);
                    (stats.first_version, &scratch[..])
                }
            };
            hot.push(HotRow { table: table.id, id, version, is_hot }, floats);
            place += 1;
        }
        hot.share();
        let JobLists { is_too_large, lag, is_after_flush, .. } = *lists;
        WindowAnswer { hot, is_too_large, lag, is_after_flush }
    }

    /// The most that [`Self::window_answer`] takes.
    pub(crate) fn max_window_answer_bytes(&self, lists: &JobLists) -> usize {
        let row_bytes = |id| HotRows::row_bytes(self.tables.get(&id).map_or(0, |it| it.spec.row_floats()));
        lists.both().into_iter().flat_map(RowList::runs).map(|run| run.count() * row_bytes(run.table)).sum()
    }
}
