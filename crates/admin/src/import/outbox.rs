//! The rows of an import that wait until there are enough for one shard.
//!
//! Each call is a commit on two disks, whatever its size. So the number of calls follows the bytes, and not the number of
//! shards times that of the chunks.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use embank_checkpoint::row_file::LOAD_BYTES;
use embank_rows::{RowId, ShardId, ShardSalt, TableId, Version};
use embank_shard::{RowBlockBuilder, RowHeader};
use embank_wire::TableInfo;
use parking_lot::Mutex;
use zerocopy::IntoBytes;

use super::THREADS;
use crate::{Result, Transfers};

/// What the blocks of one table may take together, unless each would be smaller than [`MIN_BLOCK_BYTES`].
const TABLE_BYTES: usize = 128 << 20;
const MIN_BLOCK_BYTES: usize = 64 << 10;
/// Beyond the room of so many tables, blocks go before they are full.
const MAX_TABLES: usize = 2;

pub(super) struct Outbox {
    tables: Vec<TableBlocks>,
    shards: u32,
    block_bytes: usize,
    /// The memory of all blocks.
    reserved_bytes: AtomicUsize,
    /// Goes round the blocks of all tables, to make room.
    hand: AtomicUsize,
    /// Whether [`Self::send_first`] has sent rows since the last flush.
    has_sent: AtomicBool,
}

struct TableBlocks {
    id: TableId,
    salt: ShardSalt,
    by_shard: OnceLock<Vec<Mutex<Block>>>,
}

/// Threads fill neighbouring ones, so each has a cache line of its own.
#[derive(Default)]
#[repr(align(64))]
struct Block {
    rows: RowBlockBuilder,
    counted_bytes: usize,
    was_full: bool,
}

impl Outbox {
    pub fn new(tables: &[TableInfo], shards: u32) -> Self {
        let blocks =
            |it: &TableInfo| TableBlocks { id: it.id, salt: it.shard_salt(), by_shard: OnceLock::new() };
        let block_bytes = (TABLE_BYTES / shards as usize).clamp(MIN_BLOCK_BYTES, LOAD_BYTES);
        let (reserved_bytes, hand, has_sent) = Default::default();
        Self {
            tables: tables.iter().map(blocks).collect(),
            shards,
            block_bytes,
            reserved_bytes,
            hand,
            has_sent,
        }
    }

    /// Adds a row to the table at some `place`, and sends its block if that is then full.
    #[inline]
    pub fn add(&self, transfers: &Transfers, place: usize, id: RowId, floats: &[f32]) -> Result<()> {
        let table = &self.tables[place];
        let shard = id.shard(table.salt, self.shards);
        let blocks = table.by_shard.get_or_init(|| (0..self.shards).map(|_| Mutex::default()).collect());
        let mut block = blocks[shard.0 as usize].lock();
        block.rows.add(&RowHeader { id, version: Version(1), ..RowHeader::default() }, floats.as_bytes());
        let bytes = block.rows.bytes();
        if bytes > block.counted_bytes {
            self.count(&mut block, self.block_bytes.min(2 * bytes));
        }
        // All fill at one pace. The first ones differ in size, or they would go in bursts, with an idle link in between.
        let share = if block.was_full { self.shards } else { shard.0 + 1 };
        if bytes * (self.shards as usize) < self.block_bytes * share as usize {
            return Ok(());
        }
        let room = self.block_bytes + size_of::<RowHeader>() + size_of_val(floats);
        let rows = std::mem::replace(&mut block.rows, RowBlockBuilder::new(room));
        block.was_full = true;
        self.count(&mut block, self.block_bytes);
        drop(block);
        transfers.load(shard, table.id, rows.finish())
    }

    /// Sends blocks as they are, for as long as there are too many.
    pub fn make_room(&self, transfers: &Transfers) -> Result<()> {
        while self.reserved_bytes.load(Relaxed)
            > MAX_TABLES * TABLE_BYTES.max(self.block_bytes * self.shards as usize)
        {
            self.send(transfers, self.hand.fetch_add(1, Relaxed) % self.count_blocks())?;
        }
        Ok(())
    }

    /// Sends one block after each flush. While rows wait here, the shards then have some that no earlier receipt covers.
    pub fn send_first(&self, transfers: &Transfers) -> Result<()> {
        if !self.has_sent.load(Relaxed)
            && let Some(number) = self.waiting().next()
        {
            self.has_sent.store(true, Relaxed);
            self.send(transfers, number)?;
        }
        Ok(())
    }

    pub fn flush(&self, transfers: &Transfers) -> Result<()> {
        self.has_sent.store(false, Relaxed);
        let waiting = Vec::from_iter(self.waiting());
        transfers
            .pool
            .run("import", waiting.len(), THREADS, |i, _| self.send(transfers, waiting[i]))
            .map(drop)
    }

    /// The blocks that have rows.
    fn waiting(&self) -> impl Iterator<Item = usize> {
        (0..self.count_blocks())
            .filter(|&number| self.block(number).is_some_and(|it| it.lock().rows.bytes() > 0))
    }

    fn send(&self, transfers: &Transfers, number: usize) -> Result<()> {
        let Some(mut block) = self.block(number).map(Mutex::lock) else { return Ok(()) };
        let rows = std::mem::take(&mut block.rows);
        self.count(&mut block, 0);
        drop(block);
        let (table, shard) = (number / self.shards as usize, (number % self.shards as usize) as u32);
        match rows.bytes() {
            0 => Ok(()),
            _ => transfers.load(ShardId(shard), self.tables[table].id, rows.finish()),
        }
    }

    /// They are numbered by table, and then by shard.
    fn block(&self, number: usize) -> Option<&Mutex<Block>> {
        Some(&self.tables[number / self.shards as usize].by_shard.get()?[number % self.shards as usize])
    }

    fn count_blocks(&self) -> usize {
        self.tables.len() * self.shards as usize
    }

    fn count(&self, block: &mut Block, bytes: usize) {
        let before = std::mem::replace(&mut block.counted_bytes, bytes);
        self.reserved_bytes.fetch_add(bytes.wrapping_sub(before), Relaxed);
    }
}
