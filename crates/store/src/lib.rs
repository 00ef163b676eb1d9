//! Where a shard's rows lie: in memory, and on disk.
//!
//! In memory, a table is a [`RowStore`] (slabs behind an index). On disk, a replica is
//! a [`Manifest`], its extents of opaque blocks, and a log of opaque [`Record`]s, kept by a [`Disk`] over an [`Fs`].
//! A row that memory has no room for is *cold*: it stays in its extent, from which a [`Fetch`] reads it.

mod disk;
mod fetch;
mod fs;
mod memory;

pub use disk::{
    Command, Completion, Damaged, Disk, DiskConfig, ExtentId, ExtentPlace, MAX_PAYLOAD_BYTES, Manifest,
    Record, Recovered, Remains, Save, SharedReserve, latest_sound_record,
};
pub use fetch::{
    BlockNumber, Device, DirectReader, ExtentDirectory, ExtentReads, Fetch, PageRead, Purpose, ReadCounts,
    Span, SpareFiles,
};
pub use fs::{
    Fs, Lender, ReadOnlyFs, RealFs, SimFs, close_to_others, create_folder, is_full, sync_folder,
    sync_folder_and_parents, wait_for_room,
};
pub use memory::{
    Address, Home, Place, Row, RowCursor, RowHeader, RowMut, RowStore, RowTags, SavedRows, Selection, Slot,
    SlotGuesses, SpareSlots, drop_in_background, find_cold,
};
