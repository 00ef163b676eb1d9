//! What a replica's driver gives it and gets from it.

use std::collections::VecDeque;
use std::time::Duration;

use embank_placement::Position;
use embank_rows::ShardId;
use embank_shard::SaveConfig;
use embank_store::{Command, Fetch};
use embank_wire::timings::WRITER_EXPIRY;
use embank_wire::{MAX_ROUND_BYTES, Refusal, Reply, RetentionCounts, ServerId};

use crate::replication::message::{Message, PeerMessage};
use crate::service::news::Recipient;

/// A replica's bounds and paces. They may differ between servers.
#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    /// Writes wait while this much of the log is uncommitted. Also the most applied in one go.
    pub uncommitted_bytes: usize,
    /// Requests that cannot be handled yet are refused as busy beyond this.
    pub held_bytes: usize,
    /// A round gives way if the older open ones have more parts than this, however much memory is spare.
    pub open_rounds_bytes: usize,
    /// A synchronous step is refused if its parts are larger than this together. A free-running round closes at a quarter of it.
    pub round_bytes: usize,
    /// A larger entry goes to a follower in fragments of `batch_bytes`. Its ids then get no short names.
    pub whole_entry_bytes: usize,
    /// The most log sent to one follower and not yet on its disk.
    pub window_bytes: usize,
    /// The most log kept in memory. Whoever needs older entries reads the disk.
    pub recent_bytes: usize,
    /// The size of a message of log entries, and of a block of rows.
    pub batch_bytes: usize,
    /// The changed rows are saved each time that the log has grown by this share of the rows' size.
    pub log_share: f64,
    /// They are saved no more often than each time that it has grown by about this much.
    pub min_log_bytes: u64,
    /// When memory is full, rows stay on disk until only this share of them is in memory. With 1, none does.
    pub min_in_memory: f64,
    /// They are saved sooner if replaying the log would otherwise take longer than about this.
    pub max_replay: Duration,
    /// The least pace at which rows are saved. It is higher if it must be, to keep the log short.
    pub save_bytes_per_s: u64,
    /// The highest pace of a copy to another server. It goes slower if training needs the link.
    pub copy_bytes_per_s: u64,
    /// The files are read back, to find damage, at a pace that covers the rows' size in this time.
    pub scrub_period: Duration,
    /// An archive asks to be loaded at least this often, to show that its files still give the rows.
    pub archive_load_period: Duration,
    /// A writer that is silent for this long is closed, unless expiry waits for it. Its worker loses nothing by that.
    pub writer_expiry: Duration,
    /// The [marks](embank_wire::Mark) of its epochs follow from this, so each process must draw its own at random.
    pub mark_seed: u64,
}

impl Default for ReplicaConfig {
    fn default() -> Self {
        Self {
            uncommitted_bytes: 32 << 20,
            held_bytes: 64 << 20,
            open_rounds_bytes: 1 << 30,
            round_bytes: MAX_ROUND_BYTES,
            whole_entry_bytes: 32 << 20,
            window_bytes: 32 << 20,
            recent_bytes: 64 << 20,
            batch_bytes: 1 << 20,
            log_share: 1.0,
            min_log_bytes: 128 << 20,
            min_in_memory: 0.02,
            max_replay: Duration::from_secs(300),
            save_bytes_per_s: 16 << 20,
            copy_bytes_per_s: 1 << 30,
            scrub_period: Duration::from_secs(24 * 3600),
            archive_load_period: Duration::from_secs(7 * 24 * 3600),
            writer_expiry: WRITER_EXPIRY,
            mark_seed: 0,
        }
    }
}

impl ReplicaConfig {
    pub(crate) fn save_config(&self) -> SaveConfig {
        SaveConfig {
            block_bytes: self.batch_bytes,
            min_extent_bytes: self.min_log_bytes / 8,
            ..SaveConfig::default()
        }
    }
}

/// A replica's share of its server's memory, which changes as the server fills and as replicas come and go.
#[derive(Clone, Copy, Debug)]
pub struct MemoryShare {
    /// Rows leave memory as they near this. If none may, no write is logged that could take them past it.
    pub rows_bytes: u64,
    /// About what its waiting requests and its recent log may take, if that is less than [`ReplicaConfig`] allows.
    pub queue_bytes: usize,
}

impl MemoryShare {
    /// Each queue gets one part in this many of [`Self::queue_bytes`].
    pub(crate) const QUEUES: usize = 4;
    /// With less than this in a queue, a shard could not keep a disk busy by itself.
    pub(crate) const BUSY_QUEUE_BYTES: usize = 8 << 20;
    /// So many replicas of a server get that much however short its memory is. More share theirs, as they do the disk.
    const BUSY_REPLICAS: usize = 16;

    /// The least [`Self::queue_bytes`] for each of a server's `replicas`.
    pub fn least_queue_bytes(replicas: usize) -> usize {
        Self::QUEUES * Self::BUSY_QUEUE_BYTES * Self::BUSY_REPLICAS / replicas.max(Self::BUSY_REPLICAS)
    }
}

/// Asks the driver for room for a reply of so many bytes on a connection. A read waits until it gets some.
pub type ReserveReply<'a> = &'a mut dyn FnMut(ConnectionId, usize) -> bool;

/// Tells workers' connections apart, so that replies find their way back. A later one has a higher number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// Something for the driver to do.
#[derive(Debug)]
pub enum Output {
    /// Answer a worker, if its connection is still there.
    Reply(ConnectionId, Reply),
    /// Send to another server. The message may be lost, repeated or overtaken.
    Peer(ServerId, PeerMessage),
    /// Run on the replica's disk, in order. If that fails, stop the process.
    Disk(Command),
    /// Have the disk's [directory](embank_store::ExtentDirectory) carry this out, at any time, and then give the replica a turn.
    Fetch(Fetch),
    /// The entry submitted with this ticket is committed and applied, or may never be.
    Submitted(u64, Result<(), Refusal>),
    /// Two other servers hold the shard: drop the replica and delete its folder.
    Retire,
    /// Keep the files as they are for an operator, and give all later commands to an empty disk.
    SetAside,
    /// The same, for rows that are too old to catch up and whose log ends here. They are needed until a copy is whole.
    Supersede(Position),
    /// The same, if the files [have remains](embank_store::Disk::has_remains) of rows. Only a salvage can use those, so
    /// they never take the place of files that were superseded earlier.
    SupersedeRemains,
    /// Drop the replica, set its files aside, and open a new one on those that it superseded.
    GoBack,
    /// Keep a copy of the files for an operator, and go on with them. The shard waits at this revision of its catalog
    /// until you [say how that went](crate::Replica::note_copy_aside).
    CopyAside(u64),
}

/// Counts since the replica started, and its present backlogs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplicaStats {
    /// Reads answered.
    pub reads: u64,
    /// Rows in those reads.
    pub rows_read: u64,
    /// Pushes logged as the primary, the parts of rounds included.
    pub pushes: u64,
    /// Rows in those pushes.
    pub rows_pushed: u64,
    /// Rounds logged as the primary.
    pub rounds: u64,
    /// Rows that stalled rounds gave up to make room for others, and that their hosts have to send again.
    pub rows_set_aside: u64,
    /// What it has admitted and removed as the primary.
    pub retention: RetentionCounts,
    /// Pushes that had been logged or staged already.
    pub duplicates: u64,
    /// Requests refused as malformed, such as for a gradient that is not finite.
    pub invalid: u64,
    /// Writes refused for lack of memory or disk.
    pub refused_full: u64,
    /// Requests refused because they could not be held any longer.
    pub refused_busy: u64,
    /// Writers closed for their silence.
    pub writers_expired: u64,
    /// Results of entries compared with the primary's.
    pub digests_compared: u64,
    /// Those that differed. Each made this replica discard its rows and take a new copy.
    pub digests_mismatched: u64,
    /// Bytes written to extents, copies from the primary included.
    pub bytes_saved: u64,
    /// Bytes read back from the disk and found sound.
    pub bytes_scrubbed: u64,
    /// How often a file was found damaged instead. Each is written anew.
    pub files_damaged: u64,
    /// Changes to the tables that it has applied, and that dropped one or gave it another retention.
    pub removals: u64,
    /// Bytes of rows sent to other servers.
    pub bytes_copied: u64,
    /// Copies that went on after their receiver had lost its place, or the epoch had changed.
    pub copies_resumed: u64,
    /// Bytes added to the log.
    pub bytes_logged: u64,
    /// Cold rows that were asked back to memory.
    pub rows_fetched: u64,
    /// How often a peek was due, and had to wait for the disk.
    pub peeks_delayed: u64,
    /// How often a cold row could not be read. Then the replica takes a new copy, or with no other, tries again.
    pub unreadable_rows: u64,
    /// Now: the rows that are only on disk.
    pub cold_rows: u64,
    /// Now: see [`embank_shard::Shard::updates_abandoned`].
    pub updates_abandoned: u64,
    /// Now: the bytes of requests that wait, staged parts included.
    pub held_bytes: u64,
    /// Now: the entries that are logged and not yet applied.
    pub unapplied_entries: u64,
}

/// Where the parts of a replica leave what they want done.
#[derive(Debug)]
pub(crate) struct Outbox {
    pub shard: ShardId,
    /// A reply gets its news as it leaves.
    pub outputs: VecDeque<(Output, Option<Recipient>)>,
    pub stats: ReplicaStats,
}

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.outputs.push_back((output, None));
    }

    pub fn disk(&mut self, command: Command) {
        self.push(Output::Disk(command));
    }

    pub fn send(&mut self, to: ServerId, epoch: embank_wire::Epoch, message: Message) {
        self.push(Output::Peer(to, PeerMessage { shard: self.shard, epoch, message }));
    }
}

/// How long `bytes` take at a pace.
pub(crate) fn time_for(bytes: usize, bytes_per_s: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_s.max(1) as f64)
}
