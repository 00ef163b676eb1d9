//! Hot rows with their exact floats, as they travel in answers, in moves and in the log.
//!
//! ```text
//! rows    for each: table | id | version | its number of floats x 2, plus 1 if it is hot
//! floats  of all rows, in four bytes each
//! ```

use bytes::Bytes;
use embank_rows::{RowId, TableId, Version};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::columns;

/// Some rows' exact values, each followed by its optimizer's state. Or how those have changed.
#[derive(Clone, Debug, Default)]
pub struct HotRows {
    rows: Vec<(HotRow, u32)>,
    floats: Vec<f32>,
    /// See [`Self::share`].
    shared: Option<Box<Packed>>,
}

/// One of [`HotRows`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct HotRow {
    /// Whose row it is.
    pub table: TableId,
    /// Which row.
    pub id: RowId,
    /// Its version on the shard. A move has that of the answer from which its trainers began.
    pub version: Version,
    /// Whether it is hot in window j + 2. If not, it has just cooled.
    pub is_hot: bool,
}

/// The two columns of [`HotRows`].
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Packed {
    #[serde(with = "crate::zero_copy")]
    rows: Bytes,
    #[serde(with = "crate::zero_copy")]
    floats: Bytes,
}

impl HotRows {
    /// The most [bytes](Self::bytes) of one shard's hot rows in one window, and so of their moves. An answer has two such lists.
    pub const MAX_LIST_BYTES: usize = 4 << 20;
    /// A sum of `f32` stops growing at 2^25 times its largest term, so moves up to this size can overflow no row.
    pub const MAX_MOVE: f32 = 1e29;
    /// The largest gradient on which a hot row takes a step. The squares of a window's 16 stay within [`Self::MAX_MOVE`].
    pub const MAX_GRADIENT: f32 = 5e13;

    /// What a row of so many `floats` adds to [`Self::bytes`].
    pub fn row_bytes(floats: usize) -> usize {
        size_of::<(HotRow, u32)>() + floats * size_of::<f32>()
    }

    /// Makes room for so many more `floats`.
    pub fn reserve(&mut self, floats: usize) {
        self.floats.reserve(floats);
    }

    /// Adds a row.
    pub fn push(&mut self, row: HotRow, floats: &[f32]) {
        self.rows.push((row, floats.len() as u32));
        self.floats.extend_from_slice(floats);
        self.shared = None;
    }

    /// Encodes them now, so that all the frames that they go into share those bytes.
    pub fn share(&mut self) {
        self.shared = Some(Box::new(self.pack()));
    }

    /// Each row with its floats.
    pub fn iter(&self) -> impl Iterator<Item = (HotRow, &[f32])> {
        let mut floats = &self.floats[..];
        self.rows.iter().map_while(move |&(row, width)| Some((row, floats.split_off(..width as usize)?)))
    }

    /// How many rows there are.
    pub fn count(&self) -> usize {
        self.rows.len()
    }

    /// Their size in memory. They take less in a frame.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.rows[..]) + size_of_val(&self.floats[..])
    }

    fn pack(&self) -> Packed {
        let mut rows = Vec::with_capacity(size_of_val(&self.rows[..]));
        for &(HotRow { table, id, version, is_hot }, width) in &self.rows {
            columns::put(&mut rows, table.0.into());
            rows.extend_from_slice(&id.0.to_le_bytes());
            columns::put(&mut rows, version.0);
            columns::put(&mut rows, u64::from(width) << 1 | u64::from(is_hot));
        }
        let floats = Vec::from_iter(self.floats.iter().map(|it| it.to_le_bytes())).into_flattened();
        Packed { rows: rows.into(), floats: floats.into() }
    }
}

impl PartialEq for HotRows {
    fn eq(&self, other: &Self) -> bool {
        (&self.rows, &self.floats) == (&other.rows, &other.floats)
    }
}

impl Serialize for HotRows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.shared {
            Some(packed) => packed.serialize(serializer),
            None => self.pack().serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for HotRows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Packed::deserialize(deserializer)?
            .unpack()
            .ok_or_else(|| D::Error::custom("hot rows that are cut short"))
    }
}

impl Packed {
    /// `None` unless the rows have exactly the floats, and are no more than an answer may have.
    fn unpack(&self) -> Option<HotRows> {
        let (mut column, mut rows, mut bytes_left) =
            (&self.rows[..], Vec::new(), 2 * HotRows::MAX_LIST_BYTES);
        while !column.is_empty() {
            let table = TableId(columns::take(&mut column)?.try_into().ok()?);
            let id = RowId(u64::from_le_bytes(column.split_off(..8)?.try_into().ok()?));
            let (version, flags) = (Version(columns::take(&mut column)?), columns::take(&mut column)?);
            let width = u32::try_from(flags >> 1).ok()?;
            bytes_left = bytes_left.checked_sub(HotRows::row_bytes(width as usize))?;
            rows.push((HotRow { table, id, version, is_hot: flags & 1 == 1 }, width));
        }
        let float_bytes = rows.iter().map(|&(_, width)| width as usize * size_of::<f32>()).sum::<usize>();
        let floats = self.floats.as_chunks().0.iter().map(|&it| f32::from_le_bytes(it));
        (float_bytes == self.floats.len()).then(|| HotRows { rows, floats: floats.collect(), shared: None })
    }
}
