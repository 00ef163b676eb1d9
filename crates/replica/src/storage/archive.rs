//! The rows of a replica that keeps only files.
//!
//! The log holds gradients, so a replica without rows in memory could never trim it. Now and then its primary therefore
//! sends it a *base*: the same scan that fills a new backup. The blocks go into extents unread. Once a manifest lists them,
//! the disk removes the older base, and the log is trimmed to where the scan began. The folder is thus always that of a
//! stopped replica, and loading it is an ordinary restart.
//!
//! A base that a restart finds is read through once, since the status counts it as a copy only then.
//! Checksums show only that the files are as they were written. So an archive also asks to be loaded now and then, which
//! shows that they still give rows, and has it compare digests with the primary.

use bytes::Bytes;
use embank_rows::{ShardId, mix};
use embank_shard::SaveConfig;
use embank_store::{ExtentId, Manifest};
use embank_wire::{LogIndex, Time};

use crate::interface::ReplicaConfig;
use crate::storage::scrubbing::ScrubTimer;

/// An extent takes one part in this many of what has arrived before it, so that a large base has few files.
const EXTENT_PART: u64 = 128;

pub(crate) struct Archive {
    pub base: Base,
    pub arriving: Option<ArrivingBase>,
    pub scrub: ScrubTimer,
    /// When the replica first ran as an archive.
    since: Option<Time>,
    pub is_load_due: bool,
    /// See [`crate::Replica::pause_loads`].
    pub pauses_loads: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Base {
    /// The archive has no base, or a damaged one.
    Missing,
    /// The disk has been asked for its manifest. A log that `starts_at_first_entry` needs none.
    Unread { starts_at_first_entry: bool },
    /// The base's size, and how many bytes the replica had logged when the base began.
    Whole { bytes: u64, logged_before: u64 },
}

pub(crate) struct ArrivingBase {
    /// `None` until the first block has come. It lists the blocks so far.
    pub manifest: Option<Manifest>,
    pub bytes: u64,
    /// The open extent ends once so many bytes have come.
    extent_ends_at: u64,
    logged_before: u64,
    /// Whether all of the base has been handed to the disk.
    pub is_whole: bool,
}

impl Archive {
    pub fn new(base: Base) -> Self {
        Self {
            base,
            arriving: None,
            scrub: ScrubTimer::Unset,
            since: None,
            is_load_due: false,
            pauses_loads: false,
        }
    }

    /// Each `shard` has its own share of the period, from a half to all, so that a cluster's archives do not all load at once.
    pub fn note_time(&mut self, now: Time, shard: ShardId, config: &ReplicaConfig) {
        let share = 0.5 + (mix(shard.0.into()) % 1024) as f64 / 2048.0;
        let idle = now - *self.since.get_or_insert(now);
        // A load abandons the base that is arriving. If bases took longer than the period, none would ever be whole.
        self.is_load_due |=
            self.arriving.is_none() && idle.div_duration_f64(config.archive_load_period) >= share;
    }

    pub fn base_bytes(&self) -> u64 {
        if let Base::Whole { bytes, .. } = self.base { bytes } else { 0 }
    }

    /// Whether it could begin on a new base now.
    pub fn takes_base(&self) -> bool {
        !matches!(self.base, Base::Unread { .. }) && self.arriving.as_ref().is_none_or(|it| !it.is_whole)
    }

    /// Notes that the manifest of the arriving base is durable.
    pub fn adopt_arrived(&mut self) {
        let ArrivingBase { bytes, logged_before, .. } =
            self.arriving.take().expect("only a base has a manifest");
        self.base = Base::Whole { bytes, logged_before };
    }
}

impl ArrivingBase {
    pub fn new(logged_before: u64) -> Self {
        Self { manifest: None, bytes: 0, extent_ends_at: 0, logged_before, is_whole: false }
    }

    /// Takes the scan's first block, which has all but the rows as they were at `position`.
    pub fn add_header(&mut self, header: Bytes, position: LogIndex) {
        self.manifest = Some(Manifest { position, consistent_at: position, header, extents: Vec::new() });
    }

    /// Returns the extent for a further block that was `taken_at` some position, unless that is out of order.
    pub fn add_block(&mut self, block: &Bytes, taken_at: LogIndex, config: SaveConfig) -> Option<ExtentId> {
        let manifest = self.manifest.as_mut().filter(|it| it.consistent_at <= taken_at)?;
        manifest.consistent_at = taken_at;
        if self.bytes >= self.extent_ends_at {
            // The older base's extents have the same ids, but other files.
            manifest.extents.push(ExtentId::all().nth(manifest.extents.len())?);
            self.extent_ends_at = self.bytes + config.min_extent_bytes.max(self.bytes / EXTENT_PART).max(1);
        }
        self.bytes += block.len() as u64;
        manifest.extents.last().copied()
    }

    /// The manifest of a scan that has ended at `end`.
    pub fn finish(&mut self, end: LogIndex) -> Option<Manifest> {
        let manifest = self.manifest.as_mut().filter(|it| it.consistent_at <= end && !self.is_whole)?;
        (manifest.consistent_at, self.is_whole) = (end, true);
        Some(manifest.clone())
    }
}
