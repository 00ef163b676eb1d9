//! The rows of a push, in [blocks](crate::block).
//!
//! ```text
//! block  shape | contents | number of ids | runs | counts | states | gradients
//! ```

use bytes::Bytes;
use embank_rows::{
    Block, Format, KeptGradient, MAX_LR, MAX_PUSHED_GRADIENT, RowId, TableId, TableSpec, Uses,
};
use serde::{Deserialize, Serialize};

use super::builder::PushedRowsBuilder;
use super::update::{PushedRow, UpdateAt, UpdateReader};
use crate::block::{Run, Runs, Shape};
use crate::columns::{self, MAX_ROWS_BYTES, ensure};
use crate::retention::Verdict;
use crate::worker::Refusal;

/// Updates of one shard's rows, of any tables, to be applied in order. [Check](Self::check) them before they reach a log.
///
/// A clone copies no rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PushedRows {
    /// The ids of all blocks.
    #[serde(with = "crate::zero_copy")]
    pub(crate) ids: Bytes,
    #[serde(with = "crate::zero_copy")]
    pub(crate) blocks: Bytes,
    /// Only a primary sets them.
    pub(crate) verdicts: Option<Box<Verdicts>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Verdicts {
    /// Two bits for each row. They end after the last row that is not simply applied.
    pub bits: Bytes,
    /// Of each row that is not simply applied, up to the last that is not zero.
    pub kept: Vec<u64>,
}

/// What the floats of a [`PushedBlock`] are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Contents {
    /// Gradients, or a solo cache's local steps. A round guesses their rates from those of its last steps.
    #[default]
    Updates,
    /// Gradients, each at the mean of the rates that it was made with, which a round then goes by.
    OwnRates,
    /// As `Updates`, but local steps are for [`embank_rows::Optimizer::apply_move`]: how far a row's values moved, and
    /// what they add to its state.
    Moves,
    /// An overwrite: new values, which replace the rows' own and leave the optimizer's state alone.
    Values,
    /// Values and state as a lone writer's steps have left them. They replace the row's own, and are counted like a merged
    /// update. Only a plain push in [`Format::F32`] may have them.
    WholeRows,
    /// As `OwnRates`, in a plain push of what did not fit in its writer's latest round. A row that has changed in or
    /// since that round has had that step's weight decay from another host, and gets no second one.
    /// No host sends it any more, but logs of format 9 have it.
    Excess,
}

/// One block of [`PushedRows`].
#[derive(Clone, Copy, Debug)]
pub struct PushedBlock<'a> {
    /// The shape of all the block's rows.
    pub shape: Shape,
    /// What its floats are.
    pub contents: Contents,
    /// How many rows the push's earlier blocks have.
    pub place: usize,
    pub(super) ids: &'a [u8],
    pub(super) runs: &'a [u8],
    pub(super) counts: &'a [u8],
    pub(super) states: &'a [u8],
    pub(super) gradients: &'a [u8],
}

impl PushedRows {
    /// The size of the columns.
    pub fn bytes(&self) -> usize {
        let decided = self.verdicts.as_ref().map_or(0, |it| it.bits.len() + size_of_val(&it.kept[..]));
        self.ids.len() + self.blocks.len() + decided
    }

    /// How many rows it has.
    pub fn count(&self) -> usize {
        self.ids.len() / size_of::<RowId>()
    }

    /// Whether it has no block.
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// Each block. Stops early where malformed.
    #[inline]
    pub fn blocks(&self) -> impl Iterator<Item = PushedBlock<'_>> + Clone {
        let (mut bytes, mut ids) = (&self.blocks[..], &self.ids[..]);
        std::iter::from_fn(move || PushedBlock::take(&mut bytes, self.count() - ids.len() / 8, &mut ids))
    }

    /// The runs of all blocks.
    #[inline]
    pub fn runs(&self) -> impl Iterator<Item = Run<'_>> + Clone {
        self.blocks().flat_map(|block| block.runs())
    }

    /// Whether any block is compact.
    pub fn has_compact_block(&self) -> bool {
        self.blocks().any(|block| block.shape.format == Format::Compact)
    }

    /// The same without the rows of the tables that `is_struck`. All others decode to the same bits as before.
    #[must_use]
    pub fn without_tables(&self, is_struck: impl Fn(TableId) -> bool) -> Self {
        let mut builder = PushedRowsBuilder::default();
        self.blocks().for_each(|block| builder.copy_block(block, |table| !is_struck(table)));
        builder.finish()
    }

    /// Whether any row is not simply applied.
    pub fn has_verdicts(&self) -> bool {
        self.verdicts.is_some()
    }

    /// What the primary has decided about each row, through all blocks. It has no end.
    #[inline]
    pub fn verdicts(&self) -> impl Iterator<Item = Verdict> + Clone + use<'_> {
        let (bits, kept) =
            self.verdicts.as_ref().map_or((&[][..], &[][..]), |it| (&it.bits[..], &it.kept[..]));
        decode_verdicts(bits, kept.iter().copied())
    }

    /// Records the verdicts of the rows at these [places](Run::place). All others are applied.
    pub fn set_verdicts(&mut self, mut verdicts: Vec<(usize, Verdict)>) {
        verdicts.retain(|&(_, verdict)| verdict != Verdict::Apply);
        verdicts.sort_unstable_by_key(|&(place, _)| place);
        let mut bits = vec![0; verdicts.last().map_or(0, |(place, _)| place / 4 + 1)];
        let mut kept = Vec::new();
        for (place, verdict) in verdicts {
            let (Verdict::Admit(gradient) | Verdict::Count(gradient)) = verdict else { continue };
            bits[place / 4] |= if matches!(verdict, Verdict::Admit(_)) { 1 } else { 2 } << (place % 4 * 2);
            kept.push(gradient.0);
        }
        while kept.pop_if(|last| *last == 0).is_some() {}
        self.verdicts = (!bits.is_empty()).then(|| Box::new(Verdicts { bits: bits.into(), kept }));
    }

    /// Makes sure that the rows are whole, fit their tables, and cannot overflow what they are applied to.
    /// `check_run` is shown every run once, and returns the spec of its table or else refuses the push.
    pub fn check<'a>(
        &self,
        mut check_run: impl FnMut(Run<'_>) -> Result<&'a TableSpec, Refusal>,
    ) -> Result<(), Refusal> {
        ensure(self.bytes() <= MAX_ROWS_BYTES, "the push is too large")?;
        ensure(!self.has_verdicts(), "only a shard decides which rows are admitted")?;
        let (mut bytes, mut ids) = (&self.blocks[..], &self.ids[..]);
        while !bytes.is_empty() {
            match PushedBlock::take(&mut bytes, self.count() - ids.len() / 8, &mut ids) {
                Some(block) => block.check(&mut check_run)?,
                None => ensure(false, CUT_SHORT)?,
            }
        }
        Ok(ensure(ids.is_empty(), CUT_SHORT)?)
    }
}

const CUT_SHORT: &str = "the push is cut short";

impl<'a> PushedBlock<'a> {
    /// How many rows it has.
    #[inline]
    pub fn count(&self) -> usize {
        self.ids.len() / size_of::<RowId>()
    }

    /// Whose its rows are.
    #[inline]
    pub fn runs(&self) -> Runs<'a> {
        Runs::new(self.runs, self.ids, self.place)
    }

    /// Each row of all runs, and where its update lies. Stops early where malformed. Its updates may be decoded only
    /// if the push was built here or has passed its check.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (PushedRow, UpdateAt)> + Clone + use<'a> {
        let (mut runs, mut counts, state_bytes) = (self.runs(), self.counts, self.shape.state_bytes());
        let mut ids: &[[u8; 8]] = &[];
        let (table, uses) = (TableId(0), Uses::NOW);
        let mut next = UpdateAt { table, lr: 0.0, state_offset: 0, row: 0, steps: 1, has_state: false, uses };
        std::iter::from_fn(
            #[inline(always)]
            move || {
                while ids.is_empty() {
                    let run = runs.next()?;
                    ids = run.ids.as_chunks().0;
                    (next.table, next.lr, next.row) = (run.table, run.lr, run.first_row as u32);
                }
                let mut at = next;
                let row = at.take_counts(RowId(u64::from_le_bytes(*ids.split_off_first()?)), &mut counts)?;
                next.row = at.row.wrapping_add(1);
                next.state_offset =
                    at.state_offset.wrapping_add(state_bytes as u32 * u32::from(at.has_state));
                Some((row, at))
            },
        )
    }

    /// Decodes its updates.
    #[inline]
    pub fn reader(&self) -> UpdateReader<'a> {
        UpdateReader {
            shape: self.shape,
            states: self.states,
            gradients: self.floats().reader(self.shape.dim),
        }
    }

    /// Whether it has only gradients that can be added to others, as all blocks of a round must.
    pub fn has_only_gradients(&self) -> bool {
        self.states.is_empty() && !matches!(self.contents, Contents::Values | Contents::WholeRows)
    }

    /// Whether the update `at` is for [`embank_rows::Optimizer::apply_move`].
    #[inline]
    pub fn is_move(&self, at: UpdateAt) -> bool {
        at.has_state && self.contents == Contents::Moves
    }

    /// Appends it to a push's `ids` and `blocks`.
    pub(super) fn put(&self, ids: &mut Vec<u8>, blocks: &mut Vec<u8>) {
        ids.extend_from_slice(self.ids);
        self.put_columns(self.count(), blocks);
    }

    /// Appends all but the ids, of which there are so many `rows`.
    pub(super) fn put_columns(&self, rows: usize, blocks: &mut Vec<u8>) {
        self.shape.put(blocks);
        blocks.push(self.contents as u8);
        columns::put(blocks, rows as u64);
        for column in [self.runs, self.counts, self.states, self.gradients] {
            columns::put_column(blocks, column);
        }
    }

    #[inline]
    fn take(bytes: &mut &'a [u8], place: usize, ids: &mut &'a [u8]) -> Option<Self> {
        use Contents::{Excess, Moves, OwnRates, Updates, Values, WholeRows};
        Some(Self {
            shape: Shape::take(bytes)?,
            contents: *[Updates, OwnRates, Moves, Values, WholeRows, Excess]
                .get(usize::from(*bytes.split_off_first()?))?,
            place,
            ids: columns::take_ids(bytes, ids)?,
            runs: columns::take_column(bytes)?,
            counts: columns::take_column(bytes)?,
            states: columns::take_column(bytes)?,
            gradients: columns::take_column(bytes)?,
        })
    }

    #[inline]
    pub(super) fn floats(&self) -> Block<'a> {
        Block { format: self.shape.format, bytes: self.gradients }
    }

    fn check<'s>(
        &self,
        check_run: &mut impl FnMut(Run<'_>) -> Result<&'s TableSpec, Refusal>,
    ) -> Result<(), Refusal> {
        let (Shape { format, dim, state_floats }, state_bytes) = (self.shape, self.shape.state_bytes());
        let (mut whole, mut with_state, mut are_rates_sound) = (0, 0, true);
        for (_, at) in self.iter() {
            (whole, with_state) = (whole + 1, with_state + usize::from(at.has_state));
            are_rates_sound &= (0.0..=MAX_LR).contains(&at.lr);
        }
        ensure(whole == self.count(), CUT_SHORT)?;
        let has_its_states =
            self.states.len() == with_state * state_bytes && (with_state == 0 || state_bytes > 0);
        ensure(has_its_states, "optimizer state of the wrong width")?;
        let has_whole_rows = self.contents == Contents::WholeRows;
        if has_whole_rows {
            ensure(format == Format::F32, "whole rows in a lossy format")?;
            ensure(self.states.len() == whole * state_bytes, "whole rows without their optimizer state")?;
        }
        let (mut runs, mut state) = (self.runs(), vec![0.0; if has_whole_rows { state_floats } else { 0 }]);
        let mut states = self.states.chunks_exact(state_bytes.max(1));
        for run in runs.by_ref() {
            let spec = check_run(run)?;
            ensure(self.shape.fits(spec), "gradients of the wrong width")?;
            for bytes in states.by_ref().take(if has_whole_rows { run.count() } else { 0 }) {
                format.decode_state(bytes, &mut state);
                ensure(spec.optimizer.is_sound_state(&state), "an optimizer state that no steps can leave")?;
            }
        }
        let has_its_floats = runs.rows_if_whole().is_some_and(|rows| self.floats().is_whole(rows, dim));
        ensure(has_its_floats, "gradients of the wrong width")?;
        ensure(are_rates_sound, "a learning rate is negative, too large or not finite")?;
        let is_finite = format.is_within(self.gradients, dim, MAX_PUSHED_GRADIENT)
            && format.is_state_finite(self.states, state_floats);
        Ok(ensure(is_finite, "a gradient is too large or not finite")?)
    }
}

#[inline]
pub(super) fn decode_verdicts(
    bits: &[u8],
    mut kept: impl Iterator<Item = u64> + Clone,
) -> impl Iterator<Item = Verdict> + Clone {
    (0..).map(move |place: usize| match bits.get(place / 4).map_or(0, |bits| bits >> (place % 4 * 2) & 3) {
        1 => Verdict::Admit(KeptGradient(kept.next().unwrap_or_default())),
        2 => Verdict::Count(KeptGradient(kept.next().unwrap_or_default())),
        _ => Verdict::Apply,
    })
}
