//! The rows of a push, in columns.

use bytes::Bytes;
use embank_rows::{
    Basis, Block, BlockBuilder, BlockReader, Format, KeptGradient, MAX_LR, MAX_PUSHED_GRADIENT, Precision,
    RowId, RowUpdate, TableSpec, Uses,
};
use serde::{Deserialize, Serialize};

use crate::columns::{self, MAX_ROWS_BYTES, ensure};
use crate::legacy::Retired;
use crate::malformed::Malformed;
use crate::retention::Verdict;

/// Most rows are one trainer's plain gradient, and their counts are only twice their occurrences.
const IS_LONG: u64 = 1;
const HAS_LR: u64 = 2;
const HAS_STATE: u64 = 4;
const FLAG_BITS: u32 = 3;
/// In place of a row's steps, which are at least 1, this says that its [`Uses`] come first. Only rows with weight decay
/// have those.
const USES_FOLLOW: u64 = 0;
/// The most that a row takes besides its floats: id, occurrences, updates, uses, steps and learning rate.
const MAX_HEADER_BYTES: usize = 8 + 5 + 5 + 11 + 3 + 4;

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

/// Where one row's update lies in its push, for [`UpdateReader`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct UpdateAt {
    lr: f32,
    state_offset: u32,
    row: u32,
    steps: u16,
    has_state: bool,
    uses: Uses,
}

impl UpdateAt {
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
}

/// Updates of rows, to be applied in order. Check them with [`Self::check`] before they reach a log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PushedRows {
    pub(crate) format: Format,
    /// The learning rate of the rows that name none of their own.
    lr: f32,
    #[serde(with = "crate::zero_copy")]
    pub(crate) ids: Bytes,
    #[serde(with = "crate::zero_copy")]
    counts: Bytes,
    #[serde(with = "crate::zero_copy")]
    gradients: Bytes,
    /// For the rows that carry local steps.
    states: Bytes,
    /// Stands for `ids` on a connection, and is empty everywhere else.
    pub(crate) short_ids: Bytes,
    contents: Contents,
    /// Two bits for each row, which only a primary sets. It ends after the last row that is not simply applied.
    verdicts: Bytes,
    /// The [`KeptGradient`] of each row that is not simply applied, up to the last that is not zero.
    kept: Bytes,
    /// Each row's rate is the mean of those that its gradients were made with, which a round then goes by.
    has_own_rates: bool,
    /// Local steps are how far a row's values moved, and what they add to its state. If not, Adam's replace the state,
    /// as in an earlier release's log.
    has_moves: bool,
    retired_13: Retired,
    retired_14: Retired,
    retired_15: Retired,
    retired_16: Retired,
    retired_17: Retired,
    retired_18: Retired,
    retired_19: Retired,
    /// In a plain push: how many of its host's steps have had gradients for the table since the host last told this shard.
    pub new_steps: u32,
}

/// What the floats of [`PushedRows`] are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Contents {
    #[default]
    Updates,
    Values,
    WholeRows,
}

impl PushedRows {
    /// The size of the columns.
    pub fn bytes(&self) -> usize {
        let decided = self.verdicts.len() + self.kept.len();
        self.ids.len() + self.counts.len() + self.gradients.len() + self.states.len() + decided
    }

    /// The ids alone, for counting and for probing an index ahead.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = RowId> + Clone + '_ {
        columns::ids(&self.ids)
    }

    /// The ids as they lie in an encoded push, if it is compact.
    pub fn compact_ids(&self) -> Option<&[u8]> {
        (self.format == Format::Compact).then_some(&self.ids)
    }

    /// Each row, and where its update lies. Stops early where malformed.
    #[inline]
    pub fn iter(&self, spec: &TableSpec) -> impl Iterator<Item = (PushedRow, UpdateAt)> + use<'_> {
        let state_bytes = self.format.state_bytes(spec.state_floats());
        let (mut counts, mut states_end) = (&self.counts[..], 0);
        self.ids().zip(0..self.block().rows(spec.dim) as u32).map_while(move |(id, row)| {
            let mut at = UpdateAt {
                lr: self.lr,
                state_offset: states_end as u32,
                row,
                steps: 1,
                has_state: false,
                uses: Uses::NOW,
            };
            let flags = columns::take(&mut counts)?;
            if flags & IS_LONG == 0 {
                return Some((PushedRow { id, updates: 1, occurrences: (flags >> 1).try_into().ok()? }, at));
            }
            let occurrences = (flags >> FLAG_BITS).try_into().ok()?;
            let updates = columns::take(&mut counts)?.try_into().ok().filter(|&updates| updates > 0)?;
            let mut steps = columns::take(&mut counts)?;
            if steps == USES_FOLLOW {
                (at.uses, steps) = (Uses(columns::take(&mut counts)?), columns::take(&mut counts)?);
            }
            at.steps = steps.try_into().ok().filter(|&steps| steps > 0)?;
            if flags & HAS_LR != 0 {
                at.lr = f32::from_le_bytes(counts.split_off(..4)?.try_into().ok()?);
            }
            if flags & HAS_STATE != 0 {
                (at.has_state, states_end) = (true, states_end + state_bytes);
            }
            let is_whole = states_end <= self.states.len() && (state_bytes > 0 || !at.has_state);
            is_whole.then_some((PushedRow { id, updates, occurrences }, at))
        })
    }

    /// The most steps that any of its rows takes, which is what a plain push adds to the table's clock. A sound
    /// host names no row twice in one block.
    pub fn most_steps(&self, spec: &TableSpec) -> u16 {
        self.iter(spec).map(|(_, at)| at.steps).max().unwrap_or(0)
    }

    /// Whether any row carries a cache's local steps, which cannot be added to other gradients.
    pub fn has_local_steps(&self) -> bool {
        !self.states.is_empty()
    }

    /// Makes the gradients stand for new values. They replace the rows' own, and leave the optimizer's state alone.
    #[must_use]
    pub fn into_overwrite(self) -> Self {
        Self { contents: Contents::Values, ..self }
    }

    /// See [`Self::into_overwrite`].
    pub fn is_overwrite(&self) -> bool {
        self.contents == Contents::Values
    }

    /// Makes each gradient and state stand for the row as a lone writer's steps have left it. They replace the row's
    /// own, and are counted like a merged update. Only a plain push in [`Format::F32`] may have such rows.
    #[must_use]
    pub fn into_whole_rows(self) -> Self {
        Self { contents: Contents::WholeRows, ..self }
    }

    /// See [`Self::into_whole_rows`].
    pub fn has_whole_rows(&self) -> bool {
        self.contents == Contents::WholeRows
    }

    /// Says that each row's rate is the mean of those that its gradients were made with.
    #[must_use]
    pub fn with_own_rates(self) -> Self {
        Self { has_own_rates: true, ..self }
    }

    /// See [`Self::with_own_rates`]. If not, a round guesses the rates from those of its last steps.
    pub fn has_own_rates(&self) -> bool {
        self.has_own_rates
    }

    /// Says that the local steps in it are for [`embank_rows::Optimizer::apply_move`].
    #[must_use]
    pub fn with_moves(self) -> Self {
        Self { has_moves: true, ..self }
    }

    /// Whether the update `at` is one of those.
    #[inline]
    pub fn is_move(&self, at: UpdateAt) -> bool {
        at.has_state && self.has_moves
    }

    /// Whether any row is not simply applied.
    pub fn has_verdicts(&self) -> bool {
        !self.verdicts.is_empty() || !self.kept.is_empty()
    }

    /// What the primary has decided about each row. It has no end.
    #[inline]
    pub fn verdicts(&self) -> impl Iterator<Item = Verdict> + use<'_> {
        let mut kept = self.kept.as_chunks().0.iter().map(|&bytes| KeptGradient(u64::from_le_bytes(bytes)));
        (0..).map(move |place: usize| {
            match self.verdicts.get(place / 4).map_or(0, |bits| bits >> (place % 4 * 2) & 3) {
                1 => Verdict::Admit(kept.next().unwrap_or_default()),
                2 => Verdict::Count(kept.next().unwrap_or_default()),
                _ => Verdict::Apply,
            }
        })
    }

    /// Records the verdicts of the rows at these places. All others are applied.
    pub fn set_verdicts(&mut self, mut verdicts: Vec<(usize, Verdict)>) {
        verdicts.sort_unstable_by_key(|&(place, _)| place);
        let (mut bits, mut kept) =
            (vec![0; verdicts.last().map_or(0, |(place, _)| place / 4 + 1)], Vec::new());
        for (place, verdict) in verdicts {
            let (code, gradient) = match verdict {
                Verdict::Apply => continue,
                Verdict::Admit(gradient) => (1, gradient),
                Verdict::Count(gradient) => (2, gradient),
            };
            bits[place / 4] |= code << (place % 4 * 2);
            kept.push(gradient.0.to_le_bytes());
        }
        while kept.pop_if(|last| *last == [0; 8]).is_some() {}
        (self.verdicts, self.kept) = (bits.into(), kept.into_flattened().into());
    }

    /// Decodes the updates of rows of `dim` values.
    pub fn reader(&self, dim: usize) -> UpdateReader<'_> {
        UpdateReader { rows: self, dim, gradients: self.block().reader(dim) }
    }

    /// Makes sure that the rows are whole, fit the table, and cannot overflow what they are applied to.
    pub fn check(&self, spec: &TableSpec) -> Result<(), Malformed> {
        let (rows, state_bytes) = (self.ids().len(), self.format.state_bytes(spec.state_floats()));
        ensure(self.bytes() <= MAX_ROWS_BYTES, "the push is too large")?;
        ensure(!self.has_verdicts(), "only a shard decides which rows are admitted")?;
        ensure(self.block().is_whole(rows, spec.dim), "gradients of the wrong width")?;
        let (mut whole, mut with_state, mut are_rates_sound) = (0, 0, true);
        for (_, at) in self.iter(spec) {
            (whole, with_state) = (whole + 1, with_state + usize::from(at.has_state));
            are_rates_sound &= (0.0..=MAX_LR).contains(&at.lr);
        }
        ensure(
            self.short_ids.is_empty() && self.ids.len() == rows * 8 && whole == rows,
            "the push is cut short",
        )?;
        ensure(self.states.len() == with_state * state_bytes, "optimizer state of the wrong width")?;
        if self.has_whole_rows() {
            ensure(self.format == Format::F32, "whole rows in a lossy format")?;
            ensure(self.states.len() == rows * state_bytes, "whole rows without their optimizer state")?;
            let mut state = vec![0.0; spec.state_floats()];
            for bytes in self.states.chunks_exact(state_bytes.max(1)) {
                self.format.decode_state(bytes, &mut state);
                ensure(spec.optimizer.is_sound_state(&state), "an optimizer state that no steps can leave")?;
            }
        }
        ensure(are_rates_sound, "a learning rate is negative, too large or not finite")?;
        ensure(
            self.format.is_within(&self.gradients, spec.dim, MAX_PUSHED_GRADIENT)
                && self.format.is_state_finite(&self.states, spec.state_floats()),
            "a gradient is too large or not finite",
        )
    }

    #[inline]
    fn block(&self) -> Block<'_> {
        Block { format: self.format, bytes: &self.gradients }
    }
}

/// Decodes a push's updates in their order. Rows may be left out.
#[derive(Debug)]
pub struct UpdateReader<'a> {
    rows: &'a PushedRows,
    dim: usize,
    gradients: BlockReader<'a>,
}

impl UpdateReader<'_> {
    /// Decodes a row's gradient alone.
    #[inline]
    pub fn decode_gradient(&mut self, at: UpdateAt, gradient: &mut [f32]) {
        self.gradients.decode(at.row as usize, gradient);
    }

    /// Decodes a row's update into `scratch`, which is as wide as the row with its state.
    #[inline]
    pub fn decode<'a>(&mut self, at: UpdateAt, scratch: &'a mut [f32]) -> RowUpdate<'a> {
        let (gradient, state) = scratch.split_at_mut(self.dim);
        self.decode_gradient(at, gradient);
        if !at.has_state {
            return RowUpdate { steps: at.steps, uses: at.uses, ..RowUpdate::plain(gradient, at.lr) };
        }
        let PushedRows { format, states, .. } = self.rows;
        format.decode_state(&states[at.state_offset as usize..][..format.state_bytes(state.len())], state);
        RowUpdate { lr: at.lr, steps: at.steps, gradient, state, uses: at.uses }
    }
}

/// Collects [`PushedRows`].
#[derive(Debug)]
pub struct PushedRowsBuilder {
    format: Format,
    lr: f32,
    ids: Vec<u8>,
    counts: Vec<u8>,
    gradients: BlockBuilder,
    states: Vec<u8>,
}

impl PushedRowsBuilder {
    /// Sets aside room for about `rows` rows. Those at the learning rate `lr` take four bytes less.
    pub fn new(format: Format, dim: usize, lr: f32, rows: usize) -> Self {
        Self::with_basis(format, dim, lr, rows, &Basis::default())
    }

    /// The same, with the directions from which the compact format may predict the gradients.
    pub fn with_basis(format: Format, dim: usize, lr: f32, rows: usize, basis: &Basis) -> Self {
        Self {
            format,
            lr,
            ids: Vec::with_capacity(rows * 8),
            counts: Vec::with_capacity(rows * 2),
            gradients: BlockBuilder::new(format, dim, rows, basis),
            states: Vec::new(),
        }
    }

    /// The most bytes that one row can add.
    pub fn max_row_bytes(format: Format, spec: &TableSpec) -> usize {
        MAX_HEADER_BYTES + format.row_bytes(spec.dim) + format.state_bytes(spec.state_floats())
    }

    /// The most rows that are sure to fit in one push.
    pub fn max_rows(format: Format, spec: &TableSpec) -> usize {
        (MAX_ROWS_BYTES - BlockBuilder::MAX_HEADER_BYTES) / Self::max_row_bytes(format, spec)
    }

    /// The size of the rows so far, or [a little more](BlockBuilder::bytes).
    #[inline]
    pub fn bytes(&self) -> usize {
        self.ids.len() + self.counts.len() + self.gradients.bytes() + self.states.len()
    }

    /// Adds a row with a plain gradient, at the push's own learning rate.
    pub fn add(&mut self, row: PushedRow, gradient: &[f32], noise: u64) {
        self.add_update(row, RowUpdate::plain(gradient, self.lr), Precision::FINEST, noise);
    }

    /// Adds a row. `precision` and `noise` are as for [`BlockBuilder::add`].
    #[inline(always)]
    pub fn add_update(
        &mut self,
        row: PushedRow,
        update: RowUpdate<'_>,
        precision: Precision,
        noise: u64,
    ) -> UpdateAt {
        let (has_lr, has_state) = (update.lr != self.lr, !update.state.is_empty());
        let at = UpdateAt {
            lr: update.lr,
            state_offset: self.states.len() as u32,
            row: self.rows() as u32,
            steps: update.steps,
            has_state,
            uses: update.uses,
        };
        self.gradients.add(update.gradient, precision, noise);
        self.ids.extend_from_slice(&row.id.0.to_le_bytes());
        let flags = IS_LONG | (HAS_LR * u64::from(has_lr)) | (HAS_STATE * u64::from(has_state));
        let has_uses = update.uses != Uses::NOW;
        if (flags, row.updates, update.steps, has_uses) == (IS_LONG, 1, 1, false) {
            columns::put(&mut self.counts, u64::from(row.occurrences) << 1);
            return at;
        }
        columns::put(&mut self.counts, (u64::from(row.occurrences) << FLAG_BITS) | flags);
        columns::put(&mut self.counts, row.updates.into());
        if has_uses {
            columns::put(&mut self.counts, USES_FOLLOW);
            columns::put(&mut self.counts, update.uses.0);
        }
        columns::put(&mut self.counts, update.steps.into());
        if has_lr {
            self.counts.extend_from_slice(&update.lr.to_le_bytes());
        }
        if has_state {
            self.format.encode_state(update.state, &mut self.states);
        }
        at
    }

    /// How many rows were added.
    pub fn rows(&self) -> usize {
        self.ids.len() / 8
    }

    /// The rows, ready to send.
    pub fn finish(self) -> PushedRows {
        let Self { format, lr, ids, counts, gradients, states } = self;
        PushedRows {
            format,
            lr,
            ids: ids.into(),
            counts: counts.into(),
            gradients: gradients.finish().into(),
            states: states.into(),
            ..PushedRows::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use embank_rows::{Init, Optimizer};

    use super::*;

    const ROW: PushedRow = PushedRow { id: RowId(u64::MAX), updates: 3, occurrences: 300 };

    fn spec(dim: usize) -> TableSpec {
        let optimizer =
            Optimizer::Adagrad { lr: 0.1, eps: 1e-10, initial_accumulator: 0.0, weight_decay: 0.0 };
        TableSpec { dim, optimizer, init: Init::Zeros }
    }

    fn push(row: PushedRow, gradient: &[f32], state: &[f32], lr: f32) -> PushedRows {
        let mut builder = PushedRowsBuilder::new(Format::F32, gradient.len(), 0.1, 1);
        builder.add_update(
            row,
            RowUpdate { steps: 3, state, ..RowUpdate::plain(gradient, lr) },
            Precision::FINEST,
            0,
        );
        builder.finish()
    }

    #[test]
    fn rows_come_back_as_they_were_added() {
        let local_steps =
            RowUpdate { lr: 0.5, steps: 3, gradient: &[3.0, 4.0], state: &[5.0, 6.0], uses: Uses::default() };
        let updates = [
            RowUpdate::plain(&[1.0, -2.0], 0.1),
            local_steps,
            RowUpdate { uses: Uses(u64::MAX), ..RowUpdate::plain(&[7.0, 8.0], 0.0) },
            local_steps,
        ];
        let mut builder = PushedRowsBuilder::new(Format::F32, 2, 0.1, 1);
        let added = updates.map(|update| (ROW, builder.add_update(ROW, update, Precision::FINEST, 0)));
        let rows = builder.finish();
        rows.check(&spec(2)).unwrap();
        assert_eq!(rows.iter(&spec(2)).collect::<Vec<_>>(), added);
        for ((_, at), update) in added.into_iter().zip(updates) {
            assert_eq!(rows.reader(2).decode(at, &mut [0.0; 4]), update);
        }
    }

    #[test]
    fn one_trainers_gradient_needs_only_its_occurrences() {
        for (occurrences, bytes) in [(1, 1), (63, 1), (64, 2), (u32::MAX, 5)] {
            let (row, mut builder) = (
                PushedRow { updates: 1, occurrences, ..ROW },
                PushedRowsBuilder::new(Format::F32, 1, 0.1, 1),
            );
            builder.add(row, &[1.0], 0);
            let rows = builder.finish();
            assert_eq!((rows.iter(&spec(1)).next().unwrap().0, rows.counts.len()), (row, bytes));
        }
    }

    #[test]
    fn compact_rows_of_any_length_come_back_and_their_block_must_be_whole() {
        let (spec, mut builder) = (spec(16), PushedRowsBuilder::new(Format::Compact, 16, 0.1, 1));
        let (precision, sizes) = (Precision { absolute: 0.01, relative: 1.0 }, [1.0, 0.0, 0.03, 1.0]);
        let added = sizes
            .map(|size| (ROW, builder.add_update(ROW, RowUpdate::plain(&[size; 16], 0.1), precision, 7)));
        let rows = builder.finish();
        rows.check(&spec).unwrap();
        assert_eq!(rows.iter(&spec).collect::<Vec<_>>(), added);
        let mut reader = rows.reader(16);
        let decoded = added.map(|(_, at)| reader.decode(at, &mut [0.0; 32]).gradient.to_vec());
        assert!(decoded.iter().zip(sizes).all(|(row, size)| row.iter().all(|x| (x - size).abs() < 0.05)));
        assert_ne!(decoded[0], decoded[3], "each row has noise of its own");

        for gradients in [&rows.gradients[..rows.gradients.len() - 1], &[&rows.gradients[..], &[0]].concat()]
        {
            assert!(
                PushedRows { gradients: gradients.to_vec().into(), ..rows.clone() }.check(&spec).is_err()
            );
        }
    }

    #[test]
    fn whole_rows_pass_only_with_a_state_that_steps_can_leave() {
        let passes = |optimizer, value, state: &[f32]| {
            push(ROW, &[value], state, 0.1)
                .into_whole_rows()
                .check(&TableSpec { optimizer, ..spec(1) })
                .is_ok()
        };
        let (lr, eps, weight_decay, corrects_eps, decays_first) = (0.1, 1e-8, 0.0, true, false);
        let adam =
            Optimizer::Adam { lr, beta1: 0.9, beta2: 0.99, eps, weight_decay, corrects_eps, decays_first };
        let adagrad = spec(1).optimizer;
        assert!(passes(adagrad, -1.0, &[2.0]) && passes(adam, -1.0, &[0.1, 1.0, -3.0, 9.0]));
        assert!(
            !passes(adagrad, 1.0, &[-2.0]) && !passes(adagrad, 1.0, &[]) && !passes(adagrad, 3e38, &[2.0])
        );
        for state in
            [[-0.1, 0.5, 1.0, 1.0], [0.5, 2.0, 1.0, 1.0], [0.5, 0.5, 3e38, 1.0], [0.5, 0.5, 1.0, -1.0]]
        {
            assert!(!passes(adam, 1.0, &state), "{state:?}");
        }
    }

    #[test]
    fn pushes_that_would_harm_a_row_fail_the_check() {
        let sound = push(ROW, &[1.0], &[1.0], 0.5);
        sound.check(&spec(1)).unwrap();
        assert!(sound.check(&TableSpec { optimizer: Optimizer::sgd(1.0), ..spec(1) }).is_err());
        for harmful in [
            push(ROW, &[1.0, 2.0], &[], 0.1),
            push(ROW, &[f32::NAN], &[], 0.1),
            push(ROW, &[3e38], &[], 0.1),
            push(ROW, &[1.0], &[f32::INFINITY], 0.1),
            push(ROW, &[1.0], &[1.0, 1.0], 0.1),
            push(ROW, &[1.0], &[], -1.0),
            push(PushedRow { updates: 0, ..ROW }, &[1.0], &[], 0.1),
            PushedRows { lr: f32::NAN, ..push(ROW, &[1.0], &[], 0.1) },
            PushedRows { counts: Bytes::new(), ..sound },
        ] {
            assert!(harmful.check(&spec(1)).is_err(), "{harmful:?}");
        }
    }
}
