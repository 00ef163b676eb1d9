//! One pushed row: its counts, and how its update is found and decoded.

use embank_rows::{BlockReader, RowId, RowUpdate, TableId, Uses};

use crate::block::Shape;
use crate::columns;

/// Most rows are one trainer's plain gradient, and their counts are only twice their occurrences.
const IS_LONG: u64 = 1;
const HAS_LR: u64 = 2;
const HAS_STATE: u64 = 4;
const FLAG_BITS: u32 = 3;
/// In place of a row's steps, which are at least 1, this says that its [`Uses`] come first. Only rows with weight decay
/// have those.
const USES_FOLLOW: u64 = 0;
/// The most that a row takes besides its floats: id, occurrences, updates, uses, steps and learning rate.
pub(super) const MAX_ROW_HEADER_BYTES: usize = 8 + 5 + 5 + 11 + 3 + 4;

/// What a push says about one row, besides its update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PushedRow {
    /// Which row.
    pub id: RowId,
    /// How many updates it stands for. At least 1.
    pub updates: u32,
    /// How many occurrences of the id those came from.
    pub occurrences: u32,
}

/// Where one row's update lies in its block, for [`UpdateReader`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct UpdateAt {
    pub(super) table: TableId,
    pub(super) lr: f32,
    pub(super) state_offset: u32,
    pub(super) row: u32,
    pub(super) steps: u16,
    pub(super) has_state: bool,
    pub(super) uses: Uses,
}

impl UpdateAt {
    /// Whose row it is.
    #[inline]
    pub fn table(self) -> TableId {
        self.table
    }

    /// Its number among the block's gradients, for [`UpdateReader::gradient`].
    #[inline]
    pub fn number(self) -> u32 {
        self.row
    }

    /// How many optimizer steps the update stands for, and so raises its row's version by. At least 1.
    #[inline]
    pub fn steps(self) -> u16 {
        self.steps
    }

    /// The learning rate.
    #[inline]
    pub fn lr(self) -> f32 {
        self.lr
    }

    /// Whether the update is a gradient, and not the outcome of a cache's local steps.
    #[inline]
    pub fn is_gradient(self) -> bool {
        !self.has_state
    }

    /// See [`RowUpdate::uses`].
    #[inline]
    pub fn uses(self) -> Uses {
        self.uses
    }

    /// Appends the counts of this update of `row`, in a run whose rate is `usual_lr`.
    #[inline(always)]
    pub(super) fn put_counts(self, row: PushedRow, usual_lr: f32, counts: &mut Vec<u8>) {
        let (has_lr, has_uses) = (self.lr != usual_lr, self.uses != Uses::NOW);
        let flags = IS_LONG | (HAS_LR * u64::from(has_lr)) | (HAS_STATE * u64::from(self.has_state));
        if (flags, row.updates, self.steps, has_uses) == (IS_LONG, 1, 1, false) {
            return columns::put(counts, u64::from(row.occurrences) << 1);
        }
        columns::put(counts, (u64::from(row.occurrences) << FLAG_BITS) | flags);
        columns::put(counts, row.updates.into());
        if has_uses {
            columns::put(counts, USES_FOLLOW);
            columns::put(counts, self.uses.0);
        }
        columns::put(counts, self.steps.into());
        if has_lr {
            counts.extend_from_slice(&self.lr.to_le_bytes());
        }
    }

    /// Reads the counts of row `id`. What they do not say stays as it is, which must be a plain gradient's.
    #[inline(always)]
    pub(super) fn take_counts(&mut self, id: RowId, counts: &mut &[u8]) -> Option<PushedRow> {
        // Nearly all rows have one byte, or three if they are several trainers' gradients: occurrences, updates and one
        // step. Which of the two cannot be predicted, so both take the same instructions.
        if let Some(&bytes) = counts.first_chunk() {
            let word = u32::from_le_bytes(bytes);
            let (is_long, updates) = (word & IS_LONG as u32, word >> 8 & 0xff);
            // The first two bytes end their numbers, no other flag is set, the steps are 1 and the updates at least 1.
            let unusual_if_long =
                (word ^ 1 << 16) & 0xff_8000 | word & (HAS_LR | HAS_STATE) as u32 | u32::from(updates == 0);
            if word & 0x80 | unusual_if_long & is_long.wrapping_neg() == 0 {
                *counts = &counts[1 + 2 * is_long as usize..];
                let occurrences = (word & 0x7f) >> (1 + (FLAG_BITS - 1) * is_long);
                return Some(PushedRow {
                    id,
                    updates: std::hint::select_unpredictable(is_long == 1, updates, 1),
                    occurrences,
                });
            }
        }
        let flags = columns::take(counts)?;
        if flags & IS_LONG == 0 {
            return Some(PushedRow { id, updates: 1, occurrences: (flags >> 1).try_into().ok()? });
        }
        let occurrences = (flags >> FLAG_BITS).try_into().ok()?;
        let updates = columns::take(counts)?.try_into().ok().filter(|&updates| updates > 0)?;
        let mut steps = columns::take(counts)?;
        if steps == USES_FOLLOW {
            (self.uses, steps) = (Uses(columns::take(counts)?), columns::take(counts)?);
        }
        self.steps = steps.try_into().ok().filter(|&steps| steps > 0)?;
        if flags & HAS_LR != 0 {
            self.lr = f32::from_le_bytes(counts.split_off(..4)?.try_into().ok()?);
        }
        self.has_state = flags & HAS_STATE != 0;
        Some(PushedRow { id, updates, occurrences })
    }
}

/// Decodes a block's updates in their order. Rows may be left out.
#[derive(Debug)]
pub struct UpdateReader<'a> {
    pub(super) shape: Shape,
    pub(super) states: &'a [u8],
    pub(super) gradients: BlockReader<'a>,
}

impl UpdateReader<'_> {
    /// Decodes a row's gradient alone.
    #[inline]
    pub fn decode_gradient(&mut self, at: UpdateAt, gradient: &mut [f32]) {
        self.gradients.decode(at.row as usize, gradient);
    }

    /// The gradient with this [number](UpdateAt::number). It goes to `scratch` unless the decoder has the floats anyway.
    #[inline(always)]
    pub fn gradient<'a>(&'a mut self, number: u32, scratch: &'a mut [f32]) -> &'a [f32] {
        self.gradients.row(number as usize, scratch)
    }

    /// Decodes a row's update into `scratch`, which is as wide as the row with its state.
    #[inline]
    pub fn decode<'a>(&mut self, at: UpdateAt, scratch: &'a mut [f32]) -> RowUpdate<'a> {
        let (gradient, state) = scratch.split_at_mut(self.shape.dim);
        self.decode_gradient(at, gradient);
        if !at.has_state {
            return RowUpdate { steps: at.steps, uses: at.uses, ..RowUpdate::plain(gradient, at.lr) };
        }
        self.shape.format.decode_state(self.state_of(at), state);
        RowUpdate { lr: at.lr, steps: at.steps, gradient, state, uses: at.uses }
    }

    #[inline]
    fn state_of(&self, at: UpdateAt) -> &[u8] {
        &self.states[at.state_offset as usize..][..self.shape.state_bytes()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With fewer than four bytes left, counts are read one number at a time.
    #[test]
    fn any_three_bytes_of_counts_mean_the_same_whether_or_not_more_follow() {
        let read = |bytes: &[u8]| {
            let (table, uses, mut rest) = (TableId(0), Uses::NOW, bytes);
            let mut at =
                UpdateAt { table, lr: 0.5, state_offset: 0, row: 0, steps: 1, has_state: false, uses };
            let row = at.take_counts(RowId(0), &mut rest)?;
            Some((row, at, bytes.len() - rest.len())).filter(|it| it.2 <= 3)
        };
        for bytes in (0..1 << 24).map(u32::to_le_bytes) {
            assert_eq!(read(&bytes), read(&bytes[..3]), "{bytes:?}");
        }
    }
}
