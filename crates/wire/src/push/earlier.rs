//! Pushes as the logs of formats 4 to 6 hold them, with a block for each table.

use bytes::Bytes;
use embank_rows::{Format, TableId, TableSpec};
use serde::{Deserialize, Serialize};

use super::payload::{Author, Push};
use super::rows::{Contents, PushedBlock, PushedRows, decode_verdicts};
use crate::block::{RunsWriter, Shape};
use crate::legacy::Retired;
use crate::worker::{Sequence, WriterId};

/// A push from the log of an earlier format. Its blocks do not say how wide they are, so only a shard can read them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierPush {
    writer: WriterId,
    sequence: Sequence,
    tag: Retired,
    tables: Vec<(TableId, EarlierRows)>,
    author: Author,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct EarlierRows {
    format: Format,
    lr: f32,
    #[serde(with = "crate::zero_copy")]
    ids: Bytes,
    #[serde(with = "crate::zero_copy")]
    counts: Bytes,
    #[serde(with = "crate::zero_copy")]
    gradients: Bytes,
    states: Bytes,
    short_ids: Retired,
    contents: EarlierContents,
    verdicts: Bytes,
    kept: Bytes,
    has_own_rates: bool,
    has_moves: bool,
    retired_13: Retired,
    retired_14: Retired,
    retired_15: Retired,
    retired_16: Retired,
    retired_17: Retired,
    retired_18: Retired,
    retired_19: Retired,
    new_steps: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum EarlierContents {
    Updates,
    Values,
    WholeRows,
}

impl EarlierPush {
    /// The same push in today's form, with one run in each block. The rows of a table that has no spec are left out.
    pub fn upgrade<'a>(&self, spec_of: impl Fn(TableId) -> Option<&'a TableSpec>) -> Push {
        let (mut ids, mut blocks, mut verdicts) = (Vec::new(), Vec::new(), Vec::new());
        for (table, rows) in &self.tables {
            let Some(spec) = spec_of(*table) else { continue };
            let (place, count, mut runs) = (ids.len() / 8, rows.ids.len() / 8, RunsWriter::default());
            runs.begin(*table, rows.lr, rows.new_steps);
            runs.count(count);
            let block = PushedBlock {
                shape: Shape::of(rows.format, spec),
                contents: rows.contents(),
                place,
                ids: &rows.ids[..count * 8],
                runs: runs.column(),
                counts: &rows.counts,
                states: &rows.states,
                gradients: &rows.gradients,
            };
            block.put(&mut ids, &mut blocks);
            let kept = rows.kept.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes));
            let decided = count.min(rows.verdicts.len() * 4);
            verdicts.extend((place..place + decided).zip(decode_verdicts(&rows.verdicts, kept)));
        }
        let mut rows = PushedRows { ids: ids.into(), blocks: blocks.into(), verdicts: None };
        rows.set_verdicts(verdicts);
        Push { writer: self.writer, sequence: self.sequence, rows, author: self.author, ..Push::default() }
    }
}

impl EarlierRows {
    fn contents(&self) -> Contents {
        match self.contents {
            EarlierContents::Values => Contents::Values,
            EarlierContents::WholeRows => Contents::WholeRows,
            // Only solo hosts have sent moves, and only others their own rates.
            EarlierContents::Updates if self.has_moves => Contents::Moves,
            EarlierContents::Updates if self.has_own_rates => Contents::OwnRates,
            EarlierContents::Updates => Contents::Updates,
        }
    }
}
