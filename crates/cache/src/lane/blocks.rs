//! Putting one shard's rows in the order in which they travel.
//!
//! Compact rounding depends on a row's neighbours in its block. So all sorts here are stable, and go by handles, which
//! follow from the job's list of tables: never by slots, lanes or the ids of tables.

use std::ops::Range;

use embank_rows::Format;

use super::tables::Tables;
use crate::config::Handle;

/// A table with so many compact rows in a message keeps a block of its own, in which they are predicted from the
/// directions that they share.
const OWN_BLOCK_ROWS: usize = 100;

/// Rows that share a block.
pub(crate) struct Block {
    pub rows: Range<usize>,
    /// Whether they are set apart from the other rows of their kind.
    pub is_apart: bool,
    /// Whether the block is one table's own.
    pub is_own: bool,
}

pub(crate) fn sort_by_table<T: Copy>(rows: &mut [T], table_of: impl Fn(&T) -> Handle) {
    if rows.is_sorted_by_key(&table_of) {
        return;
    }
    let tables = rows.iter().map(|row| table_of(row).0 as usize + 1).max().unwrap_or(0);
    if tables > 16 * rows.len() {
        return rows.sort_by_key(table_of);
    }
    let mut next = vec![0u32; tables];
    rows.iter().for_each(|row| next[table_of(row).0 as usize] += 1);
    next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    let unsorted = rows.to_vec();
    for row in unsorted {
        let place = &mut next[table_of(&row).0 as usize];
        rows[*place as usize] = row;
        *place += 1;
    }
}

/// Sorts `rows`, which are in order of table, into blocks. Those that `is_apart` share none with the others.
pub(crate) fn sort_into_blocks<T: Copy>(
    rows: &mut [T],
    tables: &Tables,
    table_of: impl Fn(&T) -> Handle,
    is_apart: impl Fn(&T) -> bool,
) -> Vec<Block> {
    let (Some(first), Some(last)) = (rows.first().map(&table_of), rows.last().map(&table_of)) else {
        return Vec::new();
    };
    let has_own =
        |table: Handle, rows: usize| rows >= OWN_BLOCK_ROWS && tables[table].shape.format == Format::Compact;
    if first == last && !rows.iter().any(&is_apart) {
        return vec![Block { rows: 0..rows.len(), is_apart: false, is_own: has_own(first, rows.len()) }];
    }
    // Each kind has two buckets, and so has each table with blocks of its own.
    let shared = 2 * tables.kinds() as usize;
    let (mut next, mut runs) = (vec![0; shared], Vec::new());
    for of_table in rows.chunk_by(|a, b| table_of(a) == table_of(b)) {
        let table = table_of(&of_table[0]);
        let mut first = 2 * tables[table].kind as usize;
        if has_own(table, of_table.len()) {
            first = next.len();
            next.extend([0, 0]);
        }
        for run in of_table.chunk_by(|a, b| is_apart(a) == is_apart(b)) {
            let bucket = first + usize::from(is_apart(&run[0]));
            next[bucket] += run.len();
            runs.push((bucket, run.len()));
        }
    }
    let (mut blocks, mut start) = (Vec::new(), 0);
    for (bucket, next) in next.iter_mut().enumerate() {
        let rows = start..start + std::mem::replace(next, start);
        start = rows.end;
        if !rows.is_empty() {
            blocks.push(Block { rows, is_apart: bucket % 2 == 1, is_own: bucket >= shared });
        }
    }
    if !runs.is_sorted_by_key(|run| run.0) {
        let mut unsorted = &rows.to_vec()[..];
        for (bucket, len) in runs {
            rows[next[bucket]..][..len]
                .copy_from_slice(unsorted.split_off(..len).expect("the runs have all rows"));
            next[bucket] += len;
        }
    }
    blocks
}
