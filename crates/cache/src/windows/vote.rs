//! The flags at the end of the buffer, by which a job's trainers decide together.
//!
//! The all-reduce may round, so a flag only counts as zero or not: it says whether any trainer has set it.

use std::fmt;

use embank_wire::{Error, Result, Stride};
use serde::{Deserialize, Serialize};

/// Why a job has left windows, or has stayed out of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`Display` explains each")]
pub enum WhyOut {
    NoAllReduce,
    NoRounds,
    Join,
    Fused,
    OtherTables,
    NoStride,
    Optimizer,
    Bounds,
    HighRate,
    Cache,
    TentativeStep,
    TooLarge,
    Lag,
    Unannounced,
    Young,
    Evicted,
    NewTable,
    NotStepped,
    NoVoteYet,
    Drained,
}

impl WhyOut {
    /// The reasons that one trainer can tell the others. If several are told, the first counts.
    const FLAGGED: [Self; 12] = [
        Self::NoStride,
        Self::Optimizer,
        Self::Bounds,
        Self::HighRate,
        Self::Cache,
        Self::TentativeStep,
        Self::TooLarge,
        Self::Lag,
        Self::Unannounced,
        Self::Young,
        Self::Evicted,
        Self::NewTable,
    ];
}

impl fmt::Display for WhyOut {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::NoAllReduce => "the job was given no all_reduce",
            Self::NoRounds => "the job is not a synchronous one of several hosts with fixed members",
            Self::Join => "the job has been under PyTorch's Join",
            Self::Fused => "the tables step in the backward pass, as TorchRec's do",
            Self::OtherTables => "the job's trainers do not all have the same tables and settings",
            Self::NoStride => "a table that the job trains sets no stride",
            Self::Optimizer => "a table's optimizer is not Adagrad or row-wise Adagrad without weight decay",
            Self::Bounds => "a table has no slack, or a read or write bound under twice the stride",
            Self::HighRate => "a table's learning rate is too high for windows",
            Self::Cache => "a host's cache has no room for two windows, or has a max_read_delay of 0",
            Self::TentativeStep => "a trainer hands over its gradients in the backward pass",
            Self::TooLarge => "a window's gradients would be too large for one round",
            Self::Lag => "too many lookups are of short-lived rows, which would learn too late in windows",
            Self::Unannounced => "a trainer has not announced its batches twice the stride ahead",
            Self::Young => "a table has had too few steps at its present learning rate",
            Self::Evicted => "a trainer has overwritten, deleted or evicted rows",
            Self::NewTable => "a trainer has begun to train another table",
            Self::NotStepped => "only some trainers had gradients for a table, or their sum overflowed",
            Self::NoVoteYet => "the job has not reached its first vote",
            Self::Drained => "the job has drained, and has not reached its next vote",
        })
    }
}

/// What one trainer says in a step, or what any has said.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Flags {
    pub objects: bool,
    /// Why the job must leave windows, or cannot even have the shortest stride.
    pub why_out: Option<WhyOut>,
    /// In a vote, which of [`Stride::ALL`] are refused.
    pub refused: [bool; Stride::ALL.len()],
    /// For each table, whether it is without a rate.
    pub lacks_rate: Vec<bool>,
    /// In a vote, for each table, whether it has been trained lately.
    pub is_trained: Vec<bool>,
}

impl Flags {
    /// How many floats the flags take in a job of so many tables. Each trainer sets the first to 1.
    pub fn floats(tables: usize) -> usize {
        2 + WhyOut::FLAGGED.len() + Stride::ALL.len() + 2 * tables
    }

    pub fn write(&self, floats: &mut [f32]) {
        let whys = WhyOut::FLAGGED.map(|it| self.why_out == Some(it));
        let all = [true, self.objects].into_iter().chain(whys).chain(self.refused);
        for (float, is_set) in
            floats.iter_mut().zip(all.chain(self.lacks_rate.iter().chain(&self.is_trained).copied()))
        {
            *float = is_set.into();
        }
    }

    /// Fails if the `floats` cannot be the sum of several trainers' flags.
    pub fn read(floats: &[f32]) -> Result<Self> {
        let (&[trainers, objects], rest) = floats.split_first_chunk().expect("the buffer ends in flags");
        if !(trainers >= 2.0 && floats.iter().all(|it| (0.0..f32::INFINITY).contains(it))) {
            return Err(Error::Invalid(format!(
                "all_reduce must replace its array, in place, with the sum over all of the job's trainers, and not \
                 with their mean. Where each trainer gave 1, it has left {trainers}"
            )));
        }
        let (whys, rest) = rest.split_at(WhyOut::FLAGGED.len());
        let (refused, tables) = rest.split_first_chunk().expect("the buffer ends in flags");
        let (lacks_rate, is_trained) = tables.split_at(tables.len() / 2);
        Ok(Self {
            objects: objects != 0.0,
            why_out: WhyOut::FLAGGED.into_iter().zip(whys).find(|it| *it.1 != 0.0).map(|it| it.0),
            refused: refused.map(|it| it != 0.0),
            lacks_rate: lacks_rate.iter().map(|&it| it != 0.0).collect(),
            is_trained: is_trained.iter().map(|&it| it != 0.0).collect(),
        })
    }

    /// The longest stride that nobody refuses.
    pub fn elected(&self) -> Option<Stride> {
        Stride::ALL.into_iter().zip(self.refused).filter(|it| !it.1).map(|it| it.0).max()
    }
}
