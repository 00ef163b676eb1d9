//! The group's part in long rounds: that a host's trainers enter and leave windows together, and handing them the
//! shards' hot rows and the tables' ages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Poll;

use embank_rows::{ShardId, TableId};
use embank_wire::{Error, Result, Stride, TableAge, WindowAnswer};

use super::Group;
use crate::call::{Outcome, Progress};
use crate::command::{Objection, Order, Ticket};
use crate::config::{Mode, Rank};
use crate::windows::{HotWindow, WindowStep};

#[derive(Default)]
pub(super) struct Windows {
    stretch: Option<Stretch>,
    /// What the trainers have handed over with the next step so far, and which of them was the first.
    handed_over: Option<(Rank, Option<WindowStep>)>,
    /// The questions for ages that are under way, each with its answer once that has come.
    ages: BTreeMap<Ticket, Option<Vec<(TableId, TableAge)>>>,
}

/// The steps from entering windows to the next drain.
struct Stretch {
    stride: Stride,
    /// The first step for which every shard has been asked for its hot rows.
    first_elected: u64,
    is_closing: bool,
    /// Each shard's hot rows, by the last step of their window.
    hot: BTreeMap<(u64, ShardId), Arc<WindowAnswer>>,
}

impl Windows {
    pub fn note_handover(&mut self, rank: Rank, window: Option<WindowStep>) {
        match (&mut self.handed_over, window) {
            (Some((_, Some(all))), Some(own)) => {
                all.has_moves &= own.has_moves;
                all.moves.extend(own.moves);
            }
            (Some(_), _) => {}
            (none, window) => *none = Some((rank, window)),
        }
    }

    /// Returns what the trainers have handed over with the step of this `number`.
    pub fn take_step(&mut self, number: u64) -> Option<WindowStep> {
        let Some(window) = self.handed_over.take().and_then(|it| it.1) else {
            self.stretch = None;
            return None;
        };
        let stretch = self.stretch.get_or_insert_with(|| Stretch {
            stride: window.stride,
            first_elected: number + 2 * window.stride.steps(),
            is_closing: false,
            hot: BTreeMap::new(),
        });
        stretch.is_closing |= window.is_closing;
        stretch.hot = stretch.hot.split_off(&(number + 1, ShardId(0)));
        Some(window)
    }

    pub fn begin_term(&mut self) {
        self.stretch = None;
    }

    pub fn handle_hot_rows(&mut self, shard: ShardId, turn: u64, answer: Arc<WindowAnswer>) {
        if let Some(stretch) = &mut self.stretch {
            stretch.hot.insert((turn, shard), answer);
        }
    }

    pub fn handle_ages(&mut self, ticket: Ticket, ages: Vec<(TableId, TableAge)>) {
        self.ages.entry(ticket).and_modify(|answer| *answer = Some(ages));
    }

    /// Returns whether the question was still unanswered.
    pub fn end_question(&mut self, ticket: Ticket) -> bool {
        self.ages.remove(&ticket).is_some_and(|answer| answer.is_none())
    }
}

impl Stretch {
    /// The shards whose window at `step` has begun after the step `since`, each with its hot rows if they have come.
    fn begun(
        &self,
        shards: u32,
        step: u64,
        since: Option<u64>,
    ) -> impl Iterator<Item = (ShardId, Option<&Arc<WindowAnswer>>)> {
        let turns = (0..shards).map(ShardId).map(move |shard| (self.stride.turn(shard, shards, step), shard));
        let is_new =
            move |&(turn, shard): &_| since.is_none_or(|since| self.stride.turn(shard, shards, since) < turn);
        turns.filter(is_new).map(|key| (key.1, self.hot.get(&key)))
    }
}

impl Group {
    /// Refuses a step, or a drain, that does not fit the job's windows or what the other trainers have handed over.
    pub(super) fn check_window(
        &self,
        rank: Rank,
        window: Option<&WindowStep>,
        objection: Objection,
        is_drain: bool,
    ) -> Result<()> {
        let step = self.steps.next;
        let refuse = |why: String| Err(Error::Invalid(format!("in step {step}, trainer {rank} {why}")));
        let terms = |it: &WindowStep| (it.stride, it.is_closing, it.checksum);
        // A host that has left its rounds sends plain pushes, whatever its trainers had agreed on.
        if self.terms.has_left {
            return Ok(());
        } else if let Some((other, theirs)) = &self.windows.handed_over
            && theirs.as_ref().map(terms) != window.map(terms)
        {
            return refuse(format!(
                "disagrees with trainer {other} of the same host about the job's windows or hot rows: all trainers \
                 need the same learning rates, and the all-reduce must give them all the same bits"
            ));
        }
        match (&self.windows.stretch, window) {
            (None, None) => Ok(()),
            (Some(_), None) if is_drain => Ok(()),
            (Some(_), None) => refuse("takes a step outside the job's windows, and must drain first".into()),
            (_, Some(_)) if self.config.mode() != Mode::Synchronous || is_drain => {
                refuse("uses windows, which are only for the steps of a synchronous job".into())
            }
            (_, Some(_)) if !matches!(objection, Objection::None | Objection::Raised) => refuse(
                "is in windows, where a step's objections must be settled before it is handed over".into(),
            ),
            (None, Some(_)) if self.steps.may_have_leases => {
                refuse("must drain before it enters windows".into())
            }
            (Some(stretch), Some(it))
                if stretch.stride != it.stride || (stretch.is_closing && !it.is_closing) =>
            {
                refuse("must drain before it begins other windows".into())
            }
            (_, Some(_)) => Ok(()),
        }
    }

    pub(super) fn await_hot_rows(
        &self,
        rank: Rank,
        since: Option<u64>,
        progress: &mut Progress,
    ) -> Poll<Result<Outcome>> {
        self.steps.check_open()?;
        self.check_term(rank, false)?;
        if self.steps.is_waiting(rank) {
            return Poll::Pending;
        }
        let step = self.steps.next;
        let Some(stretch) =
            self.windows.stretch.as_ref().filter(|it| it.first_elected <= step && !it.is_closing)
        else {
            return Poll::Ready(Err(Error::Invalid(format!("the job has no hot rows in step {step}"))));
        };
        *progress = Progress::AwaitingHotRows { since };
        let begun = stretch.begun(self.config.shards, step, since);
        match begun.map(|(shard, answer)| Some(HotWindow { shard, answer: answer?.clone() })).collect() {
            Some(windows) => Poll::Ready(Ok(Outcome::HotRows(windows))),
            None => Poll::Pending,
        }
    }

    /// The shards whose hot rows a trainer lacks that last took any in the step `since`.
    pub(super) fn shards_lacking_hot_rows(&self, since: Option<u64>) -> BTreeSet<ShardId> {
        let begun =
            self.windows.stretch.iter().flat_map(|it| it.begun(self.config.shards, self.steps.next, since));
        begun.filter(|it| it.1.is_none()).map(|it| it.0).collect()
    }

    pub(super) fn await_ages(&mut self, rank: Rank, progress: &mut Progress) -> Poll<Result<Outcome>> {
        if self.config.mode() != Mode::Synchronous {
            return Poll::Ready(Err(Error::Invalid(
                "only a synchronous job asks for its tables' ages".into(),
            )));
        }
        self.steps.check_open()?;
        self.check_term(rank, false)?;
        if let Progress::AwaitingAges(ticket) = progress {
            let answer = self.windows.ages[ticket].clone();
            return answer.map_or(Poll::Pending, |ages| Poll::Ready(Ok(Outcome::Ages(ages))));
        } else if !self.steps.is_waiting(rank) {
            let ticket = self.out.ticket();
            self.windows.ages.insert(ticket, None);
            self.out.send(Order::AskAges(ticket));
            *progress = Progress::AwaitingAges(ticket);
        }
        Poll::Pending
    }
}
