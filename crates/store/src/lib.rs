//! Where a shard's rows lie: in memory, and on disk.
//!
//! In memory, a table is a [`RowStore`] (slabs behind an index). On disk, a replica is
//! a [`Manifest`], its extents of opaque blocks, and a log of opaque [`Record`]s, kept by a [`Disk`] over an [`Fs`].

mod disk;
mod fs;
mod memory;

pub use disk::{
    Command, Completion, Damaged, Disk, DiskConfig, MAX_PAYLOAD_BYTES, Manifest, Record, Recovered, Save,
    SharedReserve,
};
pub use fs::{
    Fs, Lender, RealFs, SimFs, close_to_others, create_folder, is_full, sync_folder_and_parents,
    wait_for_room,
};
pub use memory::{
    ExtentId, Row, RowCursor, RowHeader, RowMut, RowStore, Selection, Slot, SlotGuesses, SpareSlots,
    drop_in_background,
};
