//! How a replica sends requests to its disk's thread.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Instant;

use embank_placement::Position;
use embank_replica::Replica;
use embank_store::Command;

pub(super) enum DiskRequest {
    Run(Vec<Command>),
    /// Move the files out of the way, and go on in an empty folder.
    SetAside,
    /// The same, but only until the new folder has rows. The old log ends here, unless the files give no rows.
    Supersede(Option<Position>),
    /// Keep a copy of the files, whose catalog has this revision.
    CopyAside(u64),
    Last(Shutdown),
}

pub(super) enum Shutdown {
    /// Sync, then hang up on this.
    Stop(Sender<()>),
    /// Free the rows here, where it keeps nobody waiting, and delete the folder.
    Retire(Box<Replica>),
    /// Free them too, but set the folder aside and open the former one in its place.
    GoBack(Box<Replica>),
}

/// [`Shutdown::Retire`] or [`Shutdown::GoBack`].
pub(super) type Ending = fn(Box<Replica>) -> Shutdown;

/// Has no bound of its own, since the replica bounds the bytes that it leaves unanswered.
pub(super) struct DiskQueue {
    requests: Sender<DiskRequest>,
    /// An append and its sync go together, or the thread would wake for each.
    commands: Vec<Command>,
}

/// A last sync that is under way.
pub(in crate::server) struct Synced(Receiver<()>);

impl DiskQueue {
    pub fn new(requests: Sender<DiskRequest>) -> Self {
        Self { requests, commands: Vec::new() }
    }

    /// The disk gets the command with the next [`Self::hand_over`], or before any other request.
    pub fn run(&mut self, command: Command) {
        self.commands.push(command);
    }

    pub fn hand_over(&mut self) {
        if !self.commands.is_empty() {
            let commands = std::mem::take(&mut self.commands);
            self.send(DiskRequest::Run(commands));
        }
    }

    pub fn set_aside(&mut self) {
        self.send(DiskRequest::SetAside);
    }

    pub fn supersede(&mut self, tip: Option<Position>) {
        self.send(DiskRequest::Supersede(tip));
    }

    pub fn copy_aside(&mut self, revision: u64) {
        self.send(DiskRequest::CopyAside(revision));
    }

    pub fn stop(mut self) -> Synced {
        let (done, synced) = channel();
        self.send(DiskRequest::Last(Shutdown::Stop(done)));
        Synced(synced)
    }

    pub fn end(mut self, how: Ending, replica: Replica) {
        self.send(DiskRequest::Last(how(Box::new(replica))));
    }

    fn send(&mut self, request: DiskRequest) {
        self.hand_over();
        assert!(self.requests.send(request).is_ok(), "a disk thread outlives its queue");
    }
}

impl Synced {
    pub fn ends_by(&self, deadline: Instant) -> bool {
        self.0.recv_timeout(deadline.saturating_duration_since(Instant::now())).is_ok()
    }
}
