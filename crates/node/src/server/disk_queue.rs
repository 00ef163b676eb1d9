//! How a replica sends requests to its disk's thread.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Instant;

use embank_placement::Position;
use embank_replica::Replica;
use embank_store::Command;

pub(super) enum DiskRequest {
    Run(Command),
    /// Move the files out of the way, and go on in an empty folder.
    SetAside,
    /// The same, but only until the new folder has rows. The old log ends here.
    Supersede(Position),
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
pub(super) struct DiskQueue(pub Sender<DiskRequest>);

/// A last sync that is under way.
pub(super) struct Synced(Receiver<()>);

impl DiskQueue {
    pub fn run(&self, command: Command) {
        self.send(DiskRequest::Run(command));
    }

    pub fn set_aside(&self) {
        self.send(DiskRequest::SetAside);
    }

    pub fn supersede(&self, tip: Position) {
        self.send(DiskRequest::Supersede(tip));
    }

    pub fn stop(self) -> Synced {
        let (done, synced) = channel();
        self.send(DiskRequest::Last(Shutdown::Stop(done)));
        Synced(synced)
    }

    pub fn end(self, how: Ending, replica: Replica) {
        self.send(DiskRequest::Last(how(Box::new(replica))));
    }

    fn send(&self, request: DiskRequest) {
        assert!(self.0.send(request).is_ok(), "a disk thread outlives its queue");
    }
}

impl Synced {
    pub fn ends_by(&self, deadline: Instant) -> bool {
        self.0.recv_timeout(deadline.saturating_duration_since(Instant::now())).is_ok()
    }
}
