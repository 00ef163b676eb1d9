//! The rows of a read and of its answer, in columns.

use bytes::Bytes;
use embank_rows::{Block, BlockBuilder, Format, Precision, RowId, TableSpec, Version};
use serde::{Deserialize, Serialize};

use crate::columns::{self, MAX_ROWS_BYTES, ensure};
use crate::found_values::{FoundValues, ValuesBuilder, ValuesReader};
use crate::malformed::Malformed;
use crate::retention::Retention;

/// What a read says about one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WantedRow {
    /// Which row.
    pub id: RowId,
    /// The version of the host's copy. The row is then sent only if it has changed.
    pub held: Option<Version>,
    /// Whether the host needs the optimizer's state too.
    pub with_state: bool,
    /// Whether a solo cache will keep the row, so that the compact format must send it finely.
    pub is_kept: bool,
}

const WANTS_STATE: u8 = 1;
const HOLDS_COPY: u8 = 2;
const IS_KEPT: u8 = 4;
/// In a question and in an answer. As one number, the version of a later era would take at least six bytes.
const HAS_ERA: u8 = 128;

#[inline]
fn era_flag(version: Version) -> u8 {
    HAS_ERA * u8::from(version.era() > 0)
}

#[inline]
fn put_version(counts: &mut Vec<u8>, version: Version) {
    columns::put(counts, version.age());
    if version.era() > 0 {
        columns::put(counts, version.era());
    }
}

#[inline]
fn take_version(counts: &mut &[u8], flags: u8) -> Option<Version> {
    let age = columns::take(counts)?;
    Some(Version::new(if flags & HAS_ERA == 0 { 0 } else { columns::take(counts)? }, age))
}

/// The rows that a read asks for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantedRows {
    format: Format,
    pub(crate) ids: Bytes,
    /// For each row its flags, and with a copy its version. It is empty if every row has just the `usual_flags`.
    counts: Bytes,
    /// Stands for `ids` on a connection, and is empty everywhere else.
    pub(crate) short_ids: Bytes,
    usual_flags: u8,
}

impl WantedRows {
    /// The most bytes that one row takes, in a read or in its answer.
    pub fn max_row_bytes(format: Format, spec: &TableSpec) -> usize {
        // A question has an id, flags and a version. An answer has flags, a version and a lease.
        8 + 1 + 10 + format.corrected_row_bytes(spec.dim) + format.state_bytes(spec.state_floats())
    }

    /// The most rows whose answer is sure to fit in one message.
    pub fn max_rows(format: Format, spec: &TableSpec) -> usize {
        (MAX_ROWS_BYTES - BlockBuilder::MAX_HEADER_BYTES) / Self::max_row_bytes(format, spec)
    }

    /// How the values are to be encoded.
    pub fn format(&self) -> Format {
        self.format
    }

    /// The size of the columns.
    pub fn bytes(&self) -> usize {
        self.ids.len() + self.short_ids.len() + self.counts.len()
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
            let flags = counts.split_off_first().map_or(self.usual_flags, |&flags| flags);
            let held = if flags & HOLDS_COPY == 0 { None } else { take_version(&mut counts, flags) };
            WantedRow { id, held, with_state: flags & WANTS_STATE != 0, is_kept: flags & IS_KEPT != 0 }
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
        Self { ids: Vec::with_capacity(rows * 8), counts: Vec::with_capacity(rows * 2) }
    }

    /// Asks for a row's values, whatever the host holds.
    #[inline]
    pub fn add_id(&mut self, id: RowId) {
        self.add(WantedRow { id, held: None, with_state: false, is_kept: false });
    }

    /// Adds a row.
    #[inline]
    pub fn add(&mut self, WantedRow { id, held, with_state, is_kept }: WantedRow) {
        self.ids.extend_from_slice(&id.0.to_le_bytes());
        let flags = (WANTS_STATE * u8::from(with_state)) | (IS_KEPT * u8::from(is_kept));
        self.counts.push(flags | held.map_or(0, |version| HOLDS_COPY | era_flag(version)));
        held.inspect(|&version| put_version(&mut self.counts, version));
    }

    /// The rows, to be answered in `format`.
    pub fn finish(mut self, format: Format) -> WantedRows {
        let usual_flags = self.counts.first().map_or(0, |flags| flags & !HOLDS_COPY);
        if self.counts.iter().all(|&flags| flags == usual_flags) {
            self.counts.clear();
        }
        WantedRows {
            format,
            ids: self.ids.into(),
            counts: self.counts.into(),
            short_ids: Bytes::new(),
            usual_flags,
        }
    }
}

/// What a host of a job may do with a row, from the step for which it has read it. The default allows nothing beyond
/// that step, and is all that a plain read gets for a stored row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowLease {
    /// The row is due so many steps later. Until then the host only adds up its gradients.
    pub due_in: u16,
    /// Whether the copy may be served until then too. It may not if it was read before an earlier due step was over.
    pub is_lasting: bool,
    /// Whether its gradients go in the first part of a round. A plain read sets it for a row that has yet to be
    /// admitted: the shard may not apply its next update, so a solo host must not apply that to its copy either.
    pub is_urgent: bool,
    /// A host that holds the gradients of more occurrences than this pushes them at once. 0 if `due_in` is.
    pub max_occurrences: u32,
}

/// What a shard found for one wanted row.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Found<'a> {
    /// The row is not stored, and is at [`FoundRows::first_version`]. The host computes its value from the table's
    /// initialiser.
    Unwritten { lease: RowLease },
    /// The row is urgent, and will change before it is used. The host must peek at it.
    Deferred,
    /// The host's copy is still the row.
    Unchanged { lease: RowLease },
    /// The row. If its `state` was asked for, it is for [`Format::decode_state`], and otherwise it is empty.
    Row { version: Version, lease: RowLease, values: FoundValues, state: &'a [u8] },
}

const UNWRITTEN: u8 = 0;
const DEFERRED: u8 = 1;
const UNCHANGED: u8 = 2;
const ROW: u8 = 3;
const KIND: u8 = 3;
const HAS_STATE: u8 = 4;
const IS_CHANGE: u8 = 8;
const IS_DUE_LATER: u8 = 16;
const IS_LASTING: u8 = 32;
const IS_URGENT: u8 = 64;

/// The answer to [`WantedRows`], in the same order and without the ids.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FoundRows {
    /// For each row its kind and flags; if it is due later, its lease; and if it is sent, its version and state.
    #[serde(with = "crate::zero_copy")]
    counts: Bytes,
    /// Of the rows that are sent.
    #[serde(with = "crate::zero_copy")]
    values: Bytes,
    first_version: Version,
    retention: Retention,
    /// See [`crate::transfer::RoundHistory::has_short_leases`].
    pub has_short_leases: bool,
}

impl FoundRows {
    /// The version of every row that is not stored. It is 0 until the table first loses rows, and rises each time
    /// that it does.
    pub fn first_version(&self) -> Version {
        self.first_version
    }

    /// The table's retention, which may change at any time. A host must not hold a row's gradients back for so long
    /// that the row is taken for idle.
    pub fn retention(&self) -> Retention {
        self.retention
    }

    /// Has the host act as under a `min_count`, for a shard that cannot tell yet whether the table has been given one.
    pub fn assume_admission(&mut self) {
        self.retention.min_count = self.retention.min_count.max(Some(2));
    }

    /// The size of the columns.
    pub fn bytes(&self) -> usize {
        self.counts.len() + self.values.len()
    }

    /// Decodes the values that [`Self::iter`] finds.
    pub fn reader(&self, format: Format, spec: &TableSpec) -> ValuesReader<'_> {
        ValuesReader { block: Block { format, bytes: &self.values }.reader(spec.dim), init: spec.init }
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
        let (mut counts, mut rows) = (&self.counts[..], 0..block.rows(spec.dim));
        let dim = spec.dim;
        std::iter::from_fn(move || {
            let &flags = counts.split_off_first()?;
            let (is_lasting, is_urgent) = (flags & IS_LASTING != 0, flags & IS_URGENT != 0);
            let mut lease = RowLease { is_lasting, is_urgent, ..RowLease::default() };
            if flags & IS_DUE_LATER != 0 {
                lease.due_in = columns::take(&mut counts)?.try_into().ok()?;
                lease.max_occurrences = columns::take(&mut counts)?.try_into().ok()?;
            }
            Some(match flags & KIND {
                UNWRITTEN => Found::Unwritten { lease },
                DEFERRED => Found::Deferred,
                UNCHANGED => Found::Unchanged { lease },
                _ => Found::Row {
                    version: take_version(&mut counts, flags)?,
                    lease,
                    values: {
                        let row = rows.next()?;
                        let is_corrected = block.is_correction(row + 1, dim) && rows.next().is_some();
                        FoundValues { row, is_change: flags & IS_CHANGE != 0, is_corrected }
                    },
                    state: counts.split_off(..if flags & HAS_STATE == 0 { 0 } else { state_bytes })?,
                },
            })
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
    pub fn unwritten(&mut self, lease: RowLease) {
        self.begin_row(UNWRITTEN, lease);
    }

    /// Adds a [`Found::Deferred`].
    #[inline]
    pub fn deferred(&mut self) {
        self.begin_row(DEFERRED, RowLease::default());
    }

    /// Adds a [`Found::Unchanged`].
    #[inline]
    pub fn unchanged(&mut self, lease: RowLease) {
        self.begin_row(UNCHANGED, lease);
    }

    /// Adds a [`Found::Row`], whose `state` is whole or empty. `precision` and `noise` are as for
    /// [`BlockBuilder::add`].
    #[inline]
    pub fn row(
        &mut self,
        (id, version): (RowId, Version),
        lease: RowLease,
        values: &[f32],
        state: &[f32],
        precision: Precision,
        noise: u64,
    ) {
        let is_change = self.values.add(id, values, precision, noise, self.rows_left);
        self.begin_row(
            ROW | (HAS_STATE * u8::from(!state.is_empty()))
                | (IS_CHANGE * u8::from(is_change))
                | era_flag(version),
            lease,
        );
        put_version(&mut self.counts, version);
        self.format.encode_state(state, &mut self.counts);
    }

    /// The rows, ready to send.
    pub fn finish(self, first_version: Version, retention: Retention) -> FoundRows {
        FoundRows {
            counts: self.counts.into(),
            values: self.values.finish().into(),
            first_version,
            retention,
            has_short_leases: false,
        }
    }

    #[inline]
    fn begin_row(&mut self, flags: u8, lease: RowLease) {
        let RowLease { due_in, is_lasting, is_urgent, max_occurrences } = lease;
        self.rows_left = self.rows_left.saturating_sub(1);
        let flags = flags | (IS_LASTING * u8::from(is_lasting)) | (IS_URGENT * u8::from(is_urgent));
        self.counts.push(flags | (IS_DUE_LATER * u8::from(due_in > 0)));
        if due_in > 0 {
            columns::put(&mut self.counts, due_in.into());
            columns::put(&mut self.counts, max_occurrences.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use embank_rows::{Init, Optimizer, accumulate, mean_square, mix};

    use super::*;

    #[test]
    fn wanted_rows_tell_version_zero_from_nothing_held() {
        let wanted = [(0, None, true), (u64::MAX, Some(0), false), (5, Some(u64::MAX), true)].map(
            |(id, held, with_state)| WantedRow {
                id: RowId(id),
                held: held.map(Version),
                with_state,
                is_kept: id == 5,
            },
        );
        for wanted in [&wanted[..], &wanted[1..], &wanted[1..2]] {
            let mut builder = WantedRowsBuilder::default();
            wanted.iter().for_each(|&row| builder.add(row));
            assert_eq!(builder.finish(Format::F32).iter().collect::<Vec<_>>(), wanted);
        }
    }

    #[test]
    fn rows_that_are_all_wanted_alike_take_only_their_ids() {
        let wanted =
            [1, 2].map(|id| WantedRow { id: RowId(id), held: None, with_state: true, is_kept: false });
        let mut builder = WantedRowsBuilder::default();
        wanted.iter().for_each(|&row| builder.add(row));
        let rows = builder.finish(Format::F32);
        assert_eq!((rows.bytes(), rows.iter().collect::<Vec<_>>()), (16, wanted.to_vec()));
    }

    /// Sends `rows` in one answer, and returns them as they arrive, with the answer's size.
    fn answer(format: Format, rows: &[Vec<f32>]) -> (Vec<Vec<f32>>, usize) {
        let spec = TableSpec { dim: rows[0].len(), optimizer: Optimizer::sgd(1.0), init: Init::Zeros };
        let mut builder = FoundRowsBuilder::new(format, &spec, rows.len());
        for (id, row) in (0..).zip(rows) {
            builder.row((RowId(id), Version(1)), RowLease::default(), row, &[], Precision::FINEST, mix(id));
        }
        let found = builder.finish(Version(0), Retention::default());
        assert!(found.bytes() <= rows.len() * WantedRows::max_row_bytes(format, &spec));
        let mut reader = found.reader(format, &spec);
        let decode = |(id, found)| {
            let (Found::Row { values, .. }, mut row) = (found, vec![0.0; spec.dim]) else { unreachable!() };
            reader.decode(values, RowId(id), &mut row);
            row
        };
        ((0..).zip(found.iter(format, &spec)).map(decode).collect(), found.bytes())
    }

    fn normal_row(id: u64, dim: usize, std: f32) -> Vec<f32> {
        let mut row = vec![0.0; dim];
        Init::Normal { mean: 0.0, std, seed: 0 }.fill(RowId(id), &mut row);
        row
    }

    #[test]
    fn a_row_arrives_within_about_a_hundredth_of_its_length_however_far_one_column_stands_out() {
        for format in [Format::Int8, Format::Compact] {
            for dim in [16, 64, 1000, 4096] {
                let row = |id: u64| {
                    let size = [1e-9, 1.0, 1e9][id as usize % 3];
                    let mut row = normal_row(id, dim, size * 0.95f32.powi(id as i32));
                    row[id as usize % dim] = size;
                    row
                };
                let sent = Vec::from_iter((0..200).map(row));
                let (arrived, _) = answer(format, &sent);
                assert_eq!(arrived.len(), sent.len());
                for (mut error, sent) in arrived.into_iter().zip(sent) {
                    accumulate(&mut error, &sent, -1.0);
                    let share = (mean_square(&error) / mean_square(&sent)).sqrt();
                    assert!(share < 0.016, "{format} errs by {share} with {dim} floats");
                }
            }
        }
    }

    #[test]
    fn zeros_and_the_smallest_and_largest_floats_leave_their_neighbours_in_place() {
        let sizes = [0.0, -0.0, 1e-45, -1e-39, 1e-37, -1e-33, 1.0, -1e14, 1e38, f32::MAX, f32::MIN];
        for (format, narrowest) in [(Format::Int8, 1), (Format::Compact, 1025)] {
            for dim in [narrowest, narrowest + 63, embank_rows::MAX_DIM] {
                let row = |(&size, rest): (&f32, f32)| {
                    Vec::from_iter((0..dim).map(|column| if column == 0 { size } else { size * rest }))
                };
                let shapes = sizes.iter().flat_map(|size| [0.0, 0.004, 1.0].map(|rest| (size, rest)));
                let sent = Vec::from_iter(shapes.map(row));
                let (arrived, _) = answer(format, &sent);
                assert_eq!(arrived.len(), sent.len());
                for (arrived, sent) in arrived.iter().zip(&sent).filter(|(_, sent)| sent[0].abs() <= 1e38) {
                    let most = sent[0].abs() / 100.0 + 2.0 * f32::MIN_POSITIVE;
                    let is_near = arrived.iter().zip(sent).all(|(a, b)| (a - b).abs() <= most);
                    assert!(is_near, "{format}, {dim} floats of {}: {}", sent[0], arrived[0]);
                }
            }
        }
    }

    #[test]
    fn corrections_have_no_bias_and_ordinary_rows_need_few() {
        let mut row = vec![0.003; 64];
        row[0] = 1.0;
        let (arrived, _) = answer(Format::Int8, &vec![row.clone(); 10_000]);
        for (column, &sent) in row.iter().enumerate() {
            let mean = arrived.iter().map(|it| f64::from(it[column])).sum::<f64>() / 1e4;
            assert!((mean - f64::from(sent)).abs() < 2e-6, "{mean} for {sent}");
        }
        let ordinary = Vec::from_iter((0..1000).map(|id| normal_row(id, 64, 1.0)));
        assert!(answer(Format::Int8, &ordinary).1 < 1000 * (2 + 66 + 3));
    }

    #[test]
    fn only_the_floats_that_are_sent_take_room() {
        let optimizer =
            Optimizer::Adagrad { lr: 0.1, eps: 1e-10, initial_accumulator: 0.0, weight_decay: 0.0 };
        let lease =
            RowLease { due_in: u16::MAX, is_lasting: true, is_urgent: true, max_occurrences: u32::MAX };
        let (version, none) = (Version::new(2, 300), RowLease::default());
        let (spec, row) = (TableSpec { dim: 1, optimizer, init: Init::Zeros }, (RowId(7), version));
        let mut builder = FoundRowsBuilder::new(Format::F32, &spec, 3);
        builder.unwritten(none);
        builder.row(row, lease, &[1.0], &[2.5], Precision::FINEST, 0);
        builder.deferred();
        builder.row(row, none, &[3.0], &[], Precision::FINEST, 0);
        builder.unchanged(lease);
        let found = builder.finish(Version(0), Retention::default());
        assert_eq!(found.values, [1f32, 3.0].map(f32::to_le_bytes).concat());
        let values = |row| FoundValues { row, is_change: false, is_corrected: false };
        assert_eq!(
            found.iter(Format::F32, &spec).collect::<Vec<_>>(),
            [
                Found::Unwritten { lease: none },
                Found::Row { version, lease, values: values(0), state: &2.5f32.to_le_bytes() },
                Found::Deferred,
                Found::Row { version, lease: none, values: values(1), state: &[] },
                Found::Unchanged { lease },
            ]
        );
    }
}
