//! How much a push may take, counted as its shard will count it.

use embank_rows::{Format, Invalid, RowId, require};
use embank_wire::{
    History, MAX_ROUND_BYTES, MAX_ROUND_ENTRY_BYTES, MAX_ROWS_BYTES, Push, PushedRows, PushedRowsBuilder,
    Rates, Shape, TableInfo,
};

use crate::config::{Handle, HostConfig, Mode, Table};

/// What a pushed row usually takes at most besides its gradient: an id, and a count of occurrences.
const USUAL_HEADER_BYTES: usize = 10;

/// Refuses a job that a step would end in which a host has gradients for so many of the first rows of each of these
/// `tables`. They are all of the job's.
pub fn check_dense_step(config: &HostConfig, tables: &[(&TableInfo, u64)]) -> Result<(), Invalid> {
    let open =
        |&(info, rows): &(&TableInfo, u64)| (Table::new(Handle(0), info.clone(), History(0), config), rows);
    let tables = Vec::from_iter(tables.iter().map(open));
    let is_exact = config.mode() == Mode::Synchronous && tables.iter().any(|(it, _)| it.longest_lease == 0);
    let Some(job) = config.job.as_ref().filter(|_| is_exact) else { return Ok(()) };
    let (mut loads, mut slack) = (vec![(0, 0); config.shards as usize], 0);
    for (Table { info, format, .. }, rows) in &tables {
        // Most of these gradients are zeros, which take next to nothing on the compact wire.
        let floats = if *format == Format::Compact { 0 } else { format.row_bytes(info.spec.dim) };
        let salt = info.shard_salt();
        for id in (0..*rows).map(RowId) {
            let (count, bytes) = &mut loads[id.shard(salt, config.shards).0 as usize];
            (*count, *bytes) = (*count + 1, *bytes + USUAL_HEADER_BYTES + floats);
        }
        let most_for_a_row = PushedRowsBuilder::max_row_bytes(Shape::of(*format, &info.spec));
        slack = slack.max(most_for_a_row + PushedRowsBuilder::MAX_BLOCK_BYTES);
    }
    // Each table may have a rate of its own.
    let rates = tables.iter().map(|(it, _)| (it.info.id, it.info.id.0 as f32)).collect();
    let room = Room::share_of_round(job.hosts, 2, &rates);
    for (rows, bytes) in loads.into_iter().filter(|&(rows, _)| rows > 0) {
        require!(
            room.holds(rows, bytes + slack),
            "the tables are too large for step_all_rows in this job: each step would send one shard {} KiB, but one of {} \
             hosts may send it only {} KiB. Convert fewer of them with step_all_rows, or use a cluster with more shards.",
            (bytes + slack).div_ceil(1024),
            job.hosts,
            room.row_bytes / 1024
        );
    }
    Ok(())
}

/// What is left for rows.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// For their columns.
    row_bytes: usize,
    /// For those, and all that surrounds them in the log. Very narrow rows use this up first.
    entry_bytes: usize,
}

impl Room {
    /// In a plain push.
    pub const PLAIN: Self = Self { row_bytes: MAX_ROWS_BYTES, entry_bytes: MAX_ROUND_ENTRY_BYTES };

    /// In all `parts` that one of so many `hosts` has in a round, if each has these `rates`.
    pub fn share_of_round(hosts: u32, parts: usize, rates: &Rates) -> Self {
        let (rows, entry) = (MAX_ROUND_BYTES / hosts as usize, MAX_ROUND_ENTRY_BYTES / hosts as usize);
        Self {
            row_bytes: rows.min(MAX_ROWS_BYTES),
            entry_bytes: entry.saturating_sub(parts * Push::max_empty_bytes(rates)),
        }
    }

    /// Itself, or as much as one row of so many `bytes` takes in a push if that is more.
    pub fn for_at_least(self, bytes: usize) -> Self {
        let bytes = bytes + 2 * PushedRowsBuilder::MAX_BLOCK_BYTES;
        Self {
            row_bytes: self.row_bytes.max(bytes),
            entry_bytes: self.entry_bytes.max(Push::max_rows_bytes(1, bytes)),
        }
    }

    pub fn half(self) -> Self {
        Self { row_bytes: self.row_bytes / 2, entry_bytes: self.entry_bytes / 2 }
    }

    /// Whether so many `rows` fit, if their columns have so many `bytes`.
    #[inline]
    pub fn holds(self, rows: usize, bytes: usize) -> bool {
        bytes <= self.row_bytes && Push::max_rows_bytes(rows, bytes) <= self.entry_bytes
    }

    pub fn without(self, rows: &PushedRows) -> Self {
        let (rows, bytes) = (rows.count(), rows.bytes());
        Self {
            row_bytes: self.row_bytes.saturating_sub(bytes),
            entry_bytes: self.entry_bytes.saturating_sub(Push::max_rows_bytes(rows, bytes)),
        }
    }
}
