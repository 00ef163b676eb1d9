//! Since when a host has trained a table, which its pushes say so that another process's load can shut it out.
//!
//! A state dict begins a new history of the table. A trainer of the old one that was paused, stuck or cut off sends just
//! what a sound one does, so all who took no part in the load are refused, until they open the table again.

use std::time::Duration;

use embank_wire::{LogIndex, Time};

use crate::stream::ReadNumber;

/// Older news does not date a first step, which may have come long after a load. The shard's next word does.
const RECENT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Training {
    /// Answers to reads up to this one may be from before a load in which the host took part.
    earlier_reads: ReadNumber,
    /// The position of the latest answer, and when that came.
    news: Option<(LogIndex, Time)>,
    has_begun: bool,
    since: Option<LogIndex>,
}

impl Training {
    pub fn anew(earlier_reads: ReadNumber) -> Self {
        Self { earlier_reads, ..Self::default() }
    }

    /// 0 if that is not known yet.
    pub fn since(&self) -> LogIndex {
        self.since.unwrap_or_default()
    }

    pub fn note_step(&mut self, now: Time) {
        if !std::mem::replace(&mut self.has_begun, true) {
            self.since = self.news.filter(|&(_, then)| now <= then + RECENT).map(|(position, _)| position);
        }
    }

    pub fn note_answer(&mut self, now: Time, read: ReadNumber, position: LogIndex) {
        if read > self.earlier_reads {
            self.news = Some((position, now));
            self.note_position(position);
        }
    }

    pub fn note_position(&mut self, position: LogIndex) {
        if self.has_begun {
            self.since.get_or_insert(position);
        }
    }
}
