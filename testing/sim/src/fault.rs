//! All that can be done to a simulated cluster.

use std::sync::Arc;
use std::time::Duration;

use embank_placement::{Change, ClusterMap};
use embank_replica::Headroom;
use embank_rows::TableId;

use crate::hosts::Host;
use crate::loader::LoadKind;

/// A fault, its repair, or an operator's act. Servers are named by their hosts' numbers.
#[derive(Clone, Debug)]
pub enum Fault {
    /// Ends a server's process.
    Stop(usize, Stop),
    /// Asks a server to hand its shards over and stop.
    Leave(usize),
    /// Kills a server, and harms its disk.
    Harm(usize, DiskFault),
    /// Flips a bit in each file of a running server whose name starts like this.
    Rot(usize, &'static str),
    /// Notes the state of a server's disk, for [`DiskFault::RollBack`].
    CopyDisk(usize),
    /// Makes a server's disks fail after this many more writes.
    FailDisk(usize, u64),
    /// Makes every batch on a server's disk take this much longer.
    SlowDisk(usize, Duration),
    /// Makes a server's reads of cold rows take up to this much longer.
    SlowReads(usize, Duration),
    /// Makes all of those fail, or work again.
    FailReads(usize, bool),
    /// Freezes all of a server's replicas, or wakes them, while its heartbeats go on.
    Hang(usize, bool),
    /// Fills or frees a server's memory and disk.
    SetHeadroom(usize, Headroom),
    /// Sets the bytes that a server's rows may take.
    SetMemoryBudget(usize, u64),
    /// Kills a coordinator, or a worker, which starts again at once.
    Kill(Host),
    /// Kills one of a worker's trainers, which ends its job.
    KillTrainer(usize),
    /// Starts a server or a coordinator that is not running.
    Start(Host),
    /// Starts a server that takes this long to read its disk.
    StartSlowly(usize, Duration),
    /// Freezes a process. Its clock runs on, and what is sent to it waits.
    Pause(Host),
    /// Undoes [`Fault::Pause`].
    Resume(Host),
    /// Loses all that the first of each pair sends to the second.
    Cut(Vec<(Host, Host)>),
    /// Undoes [`Fault::Cut`].
    Mend(Vec<(Host, Host)>),
    /// Puts an old or a blank map into the store, as when that is restored from a backup or emptied.
    SetMap(Arc<ClusterMap>),
    /// Has the operator go on asking for the cluster to be created, as from the start, or stop.
    CallInit(bool),
    /// Asks every coordinator, once, to write the servers' map back.
    RewriteMap,
    /// Makes the network drop this share of its packets.
    DropPackets(f64),
    /// Makes one server's link drop this share of its packets, and delay the rest by so much, each way.
    BadLink(usize, f64, Duration),
    /// Refuses the coordinators' connections to a server, as its kernel does after a crash, or a firewall at any time.
    Refuse(usize),
    /// Asks every coordinator for a change.
    Change(Change),
    /// Delivers a duplicate of the call that came this many before the last.
    RepeatCall(usize),
    /// Has another process begin to load these tables.
    Load(LoadKind, Vec<TableId>),
    /// The same, but it dies at some stage.
    HalfLoad(LoadKind, Vec<TableId>),
    /// Freezes a worker's trainers, or wakes them, while its cache goes on.
    HangTrainers(usize, bool),
    /// Gives a server an advertised address at which nobody reaches it, or a right one.
    Misaddress(usize, bool),
}

/// How a server's process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// It syncs its logs first.
    Clean,
    /// In the middle of a write. The operating system keeps what it was given.
    Kill,
    /// What was not synced is lost, torn or reordered.
    PowerCut,
}

/// How a disk loses what was synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// It is emptied, and the server keeps its id.
    Wipe,
    /// It is emptied, and the server comes back under a new id.
    Replace,
    /// It goes back to the last [`Fault::CopyDisk`].
    RollBack,
    /// One bit flips in each shard's folder.
    Corrupt,
    /// The last bit flips in each shard's newest extent, which is found out only once other rows have loaded.
    CorruptRows,
}
