//! The rows of a read and of its answer, in columns.

use bytes::Bytes;
use embank_rows::{Block, BlockBuilder, Format, Precision, RowId, TableSpec, Version};
use embank_staleness::{CopyTerms, HeldCopy};
use serde::{Deserialize, Serialize};

use crate::columns::{self, MAX_ROWS_BYTES, ensure};
use crate::found_values::{FoundValues, ValuesBuilder};
use crate::malformed::Malformed;

/// What a read says about one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WantedRow {
    /// Which row.
    pub id: RowId,
    /// The cache's copy. The row is then sent only if that is no longer good.
    pub held: Option<HeldCopy>,
    /// Whether the cache needs the whole optimizer state too, to take exact steps on its copy.
    pub with_state: bool,
    /// Whether the values serve one batch only, so that the compact format may send them coarsely.
    pub is_used_once: bool,
}

const WANTS_STATE: u64 = 1;
const HOLDS_COPY: u64 = 2;
const USED_ONCE: u64 = 4;
const WANTED_FLAG_BITS: u32 = 3;

/// The rows that a read asks for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantedRows {
    format: Format,
    pub(crate) ids: Bytes,
    /// For each row its copy's own updates and flags; and with a copy, its version.
    counts: Bytes,
    /// Stands for `ids` on a connection, and is empty everywhere else.
    pub(crate) short_ids: Bytes,
}

impl WantedRows {
    /// The most rows whose answer is sure to fit in one message.
    pub fn max_rows(format: Format, spec: &TableSpec) -> usize {
        // A question's id and counts can be longer than an answer's version and terms.
        (MAX_ROWS_BYTES - BlockBuilder::MAX_HEADER_BYTES)
            / (8 + 5 + 10 + format.row_bytes(spec.dim) + format.state_bytes(spec.state_floats()))
    }

    /// How the values are to be encoded.
    pub fn format(&self) -> Format {
        self.format
    }

    /// The size of the columns.
    pub fn bytes(&self) -> usize {
        self.ids.len() + self.counts.len()
    }

    /// The ids alone, for counting and for probing an index ahead.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = RowId> + Clone + '_ {
        columns::ids(&self.ids)
    }

    /// Each row. Where the counts are malformed, it is asked for plainly.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = WantedRow> {
        let mut counts = &self.counts[..];
        self.ids().map(move |id| {
            let flags = columns::take(&mut counts).unwrap_or(0);
            let version = if flags & HOLDS_COPY == 0 { None } else { columns::take(&mut counts) };
            let own_updates = (flags >> WANTED_FLAG_BITS) as u32;
            let held = version.map(|version| HeldCopy { version: Version(version), own_updates });
            WantedRow { id, held, with_state: flags & WANTS_STATE != 0, is_used_once: flags & USED_ONCE != 0 }
        })
    }

    /// Makes sure that the answer will fit in a frame.
    pub fn check(&self, spec: &TableSpec) -> Result<(), Malformed> {
        ensure(self.ids().len() <= Self::max_rows(self.format, spec), "the read is too large")
    }
}

/// Collects [`WantedRows`].
#[derive(Debug, Default)]
pub struct WantedRowsBuilder {
    ids: Vec<u8>,
    counts: Vec<u8>,
}

impl WantedRowsBuilder {
    /// Sets aside room for about `rows` rows.
    pub fn new(rows: usize) -> Self {
        Self { ids: Vec::with_capacity(rows * 8), counts: Vec::with_capacity(rows * 3) }
    }

    /// Asks for a row's values, whatever the cache holds.
    #[inline]
    pub fn add_id(&mut self, id: RowId) {
        self.add(WantedRow { id, held: None, with_state: false, is_used_once: false });
    }

    /// Adds a row.
    #[inline]
    pub fn add(&mut self, WantedRow { id, held, with_state, is_used_once }: WantedRow) {
        self.ids.extend_from_slice(&id.0.to_le_bytes());
        let flags = (WANTS_STATE * u64::from(with_state)) | (USED_ONCE * u64::from(is_used_once));
        let Some(HeldCopy { version, own_updates }) = held else { return self.counts.push(flags as u8) };
        columns::put(&mut self.counts, (u64::from(own_updates) << WANTED_FLAG_BITS) | HOLDS_COPY | flags);
        columns::put(&mut self.counts, version.0);
    }

    /// The rows, to be answered in `format`.
    pub fn finish(self, format: Format) -> WantedRows {
        WantedRows { format, ids: self.ids.into(), counts: self.counts.into(), short_ids: Bytes::new() }
    }
}

/// What a shard found for one wanted row.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Found<'a> {
    /// The row is at version 0. The worker computes its value from the table's initialiser.
    Unwritten,
    /// The held copy may still be used, though the row is now at `version`.
    StillGood { version: Version, terms: CopyTerms },
    /// The row.
    Row { version: Version, terms: CopyTerms, values: FoundValues<'a>, state: FoundState<&'a [u8]> },
}

/// What comes with a row of its optimizer state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FoundState<Floats> {
    /// All of it. In an answer, it is for [`Format::decode_state`].
    Whole(Floats),
    /// Only [`embank_rows::Optimizer::squares`], where the whole would take more room and was not asked for.
    MeanSquare(f32),
}

impl Found<'_> {
    /// The row's version on its shard.
    #[inline]
    pub fn version(&self) -> Version {
        match *self {
            Self::Unwritten => Version(0),
            Self::StillGood { version, .. } | Self::Row { version, .. } => version,
        }
    }
}

const HAS_VALUES: u64 = 1;
const HAS_STATE: u64 = 2;
const WATCHED: u64 = 4;
const LATE: u64 = 8;
const IS_CHANGE: u64 = 16;
const FOUND_FLAG_BITS: u32 = 5;

/// The answer to [`WantedRows`], in the same order and without the ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundRows {
    /// For each row its version; unless that is 0, its terms and flags; and if it is sent, its state.
    #[serde(with = "crate::zero_copy")]
    counts: Bytes,
    /// Of the rows that are sent.
    #[serde(with = "crate::zero_copy")]
    values: Bytes,
}

impl FoundRows {
    /// The size of the columns.
    pub fn bytes(&self) -> usize {
        self.counts.len() + self.values.len()
    }

    /// Each row. Stops early where malformed, so count them against the rows wanted.
    #[inline]
    pub fn iter(
        &self,
        format: Format,
        spec: &TableSpec,
    ) -> impl Iterator<Item = Found<'_>> + Clone + use<'_> {
        let (block, state_bytes) =
            (Block { format, bytes: &self.values }, format.state_bytes(spec.state_floats()));
        let (mut counts, mut rows) = (&self.counts[..], block.rows(spec.dim));
        std::iter::from_fn(move || {
            let version = Version(columns::take(&mut counts)?);
            if version == Version(0) {
                return Some(Found::Unwritten);
            }
            let flags = columns::take(&mut counts)?;
            let hold = (flags >> FOUND_FLAG_BITS) as u16;
            let terms = CopyTerms { hold, watched: flags & WATCHED != 0, late: flags & LATE != 0 };
            if flags & HAS_VALUES == 0 {
                return Some(Found::StillGood { version, terms });
            }
            let values = FoundValues { block, at: rows.next()?, is_change: flags & IS_CHANGE != 0 };
            let state = match flags & HAS_STATE {
                0 => FoundState::MeanSquare(f32::from_le_bytes(counts.split_off(..4)?.try_into().ok()?)),
                _ => FoundState::Whole(counts.split_off(..state_bytes)?),
            };
            Some(Found::Row { version, terms, values, state })
        })
    }
}

/// Collects [`FoundRows`].
#[derive(Debug)]
pub struct FoundRowsBuilder {
    format: Format,
    rows_left: usize,
    counts: Vec<u8>,
    values: ValuesBuilder,
}

impl FoundRowsBuilder {
    /// Sets aside room for `rows` rows, with one float of state each.
    pub fn new(format: Format, spec: &TableSpec, rows: usize) -> Self {
        let counts = Vec::with_capacity(rows * (5 + format.state_bytes(1)));
        Self { format, rows_left: rows, counts, values: ValuesBuilder::new(format, spec, rows) }
    }

    /// Adds a [`Found::Unwritten`].
    #[inline]
    pub fn unwritten(&mut self) {
        self.rows_left = self.rows_left.saturating_sub(1);
        self.counts.push(0);
    }

    /// Adds a [`Found::StillGood`].
    #[inline]
    pub fn still_good(&mut self, version: Version, terms: CopyTerms) {
        self.written(version, terms, 0);
    }

    /// Adds a [`Found::Row`]. `precision` and `noise` are as for [`BlockBuilder::add`].
    #[inline]
    pub fn row(
        &mut self,
        (id, version): (RowId, Version),
        terms: CopyTerms,
        values: &[f32],
        state: FoundState<&[f32]>,
        precision: Precision,
        noise: u64,
    ) {
        let is_change = self.values.add(id, values, precision, noise, self.rows_left);
        let has_state = matches!(state, FoundState::Whole(_));
        self.written(
            version,
            terms,
            HAS_VALUES | (HAS_STATE * u64::from(has_state)) | (IS_CHANGE * u64::from(is_change)),
        );
        match state {
            FoundState::Whole(state) => self.format.encode_state(state, &mut self.counts),
            FoundState::MeanSquare(squares) => self.counts.extend_from_slice(&squares.to_le_bytes()),
        }
    }

    /// The rows, ready to send.
    pub fn finish(self) -> FoundRows {
        FoundRows { counts: self.counts.into(), values: self.values.finish().into() }
    }

    #[inline]
    fn written(&mut self, version: Version, terms: CopyTerms, flags: u64) {
        assert!(version > Version(0), "a stored row has had an update, or was imported as if by one");
        self.rows_left = self.rows_left.saturating_sub(1);
        let flags = flags | (WATCHED * u64::from(terms.watched)) | (LATE * u64::from(terms.late));
        columns::put(&mut self.counts, version.0);
        columns::put(&mut self.counts, (u64::from(terms.hold) << FOUND_FLAG_BITS) | flags);
    }
}

#[cfg(test)]
mod tests {
    use embank_rows::{Init, Optimizer};

    use super::*;

    #[test]
    fn wanted_rows_tell_version_zero_from_nothing_held() {
        let held = |version, own_updates| Some(HeldCopy { version: Version(version), own_updates });
        let wanted =
            [(0, None, true), (u64::MAX, held(0, 0), false), (5, held(u64::MAX, u32::MAX), true)].map(
                |(id, held, with_state)| WantedRow { id: RowId(id), held, with_state, is_used_once: id == 5 },
            );
        let mut builder = WantedRowsBuilder::default();
        wanted.iter().for_each(|&row| builder.add(row));
        assert_eq!(builder.finish(Format::F32).iter().collect::<Vec<_>>(), wanted);
    }

    #[test]
    fn only_the_floats_that_are_sent_take_room() {
        let optimizer = Optimizer::Adagrad { lr: 0.1, eps: 1e-10, initial_accumulator: 0.0 };
        let (version, terms) = (Version(300), CopyTerms { hold: u16::MAX, watched: true, late: true });
        let (spec, row) = (TableSpec { dim: 1, optimizer, init: Init::Zeros }, (RowId(7), version));
        let mut builder = FoundRowsBuilder::new(Format::F32, &spec, 3);
        builder.unwritten();
        builder.row(row, terms, &[1.0], FoundState::Whole(&[2.5]), Precision::FINEST, 0);
        builder.row(row, terms, &[3.0], FoundState::MeanSquare(0.5), Precision::FINEST, 0);
        builder.still_good(version, terms);
        let found = builder.finish();
        let block = Block { format: Format::F32, bytes: &[1f32, 3.0].map(f32::to_le_bytes).concat() };
        let values = |row| FoundValues { block, at: block.rows(1).nth(row).unwrap(), is_change: false };
        assert_eq!(
            found.iter(Format::F32, &spec).collect::<Vec<_>>(),
            [
                Found::Unwritten,
                Found::Row {
                    version,
                    terms,
                    values: values(0),
                    state: FoundState::Whole(&2.5f32.to_le_bytes())
                },
                Found::Row { version, terms, values: values(1), state: FoundState::MeanSquare(0.5) },
                Found::StillGood { version, terms },
            ]
        );
    }
}
