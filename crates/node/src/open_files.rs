//! How a node divides the files that it may have open, sockets included, so that no caller can take those it needs itself.

use anyhow::{Result, ensure};
use embank_store::RealFs;
use rustix::process::{Resource, getrlimit};

/// For its standard streams, listeners, runtimes and small files, and its links to coordinators or to etcd.
const BASIC_FILES: usize = 48;
/// Besides its files, a replica has links to and from its partner.
const REPLICA_LINKS: usize = 2;
/// Up to this, callers need all that a node can do without.
const LOW_LIMIT: usize = 8192;
/// Beyond this, other bounds come first.
const AMPLE_FILES: u64 = 1 << 24;

/// The process's limit on open files.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OpenFiles(pub usize);

impl OpenFiles {
    /// Raises the limit as far as is allowed.
    pub fn claim() -> Self {
        crate::host::allow_many_connections();
        Self(getrlimit(Resource::Nofile).current.map_or(AMPLE_FILES, |it| it.min(AMPLE_FILES)) as usize)
    }

    /// How many files each replica may keep open, on a server that may come to have so many `copies`.
    pub fn for_each_replica(self, copies: usize) -> usize {
        let is_ample = copies <= self.max_copies(RealFs::USUAL_OPEN_FILES, true);
        if is_ample { RealFs::USUAL_OPEN_FILES } else { RealFs::FEWEST_OPEN_FILES }
    }

    /// The most copies that a server has room for, if each keeps so many `files` open.
    pub fn max_copies(self, files: usize, has_peers: bool) -> usize {
        self.0.saturating_sub(BASIC_FILES) / (files + if has_peers { REPLICA_LINKS } else { 0 })
    }

    /// Fails if so many `copies` would use them up. That may take hours of training, and stops the server.
    pub fn check_room_for(self, copies: usize, files: usize, has_peers: bool) -> Result<()> {
        ensure!(
            copies <= self.max_copies(files, has_peers),
            "{} open files are too few for {copies} copies of shards: raise the hard limit on open files to {} or \
             more (`ulimit -Hn`, or systemd's LimitNOFILE)",
            self.0,
            1000 + 14 * copies
        );
        Ok(())
    }

    /// For connections that have proved nothing yet.
    pub fn for_handshakes(self) -> usize {
        (self.0 / 8).min(embank_link::Listener::MAX_FILES)
    }

    /// For those who ask for metrics.
    pub fn for_probes(self) -> usize {
        (self.0 / 32).clamp(1, crate::http::MAX_CALLERS)
    }

    /// For extents that stay open, so that cold rows are quicker to read. A low limit has none to spare.
    pub fn for_extents(self) -> usize {
        self.0.saturating_sub(LOW_LIMIT) / 2
    }

    /// For workers and operators, if the node's shards or servers take so many files.
    ///
    /// That figure allows for the worst, so a node that seems to have none left still takes a few callers.
    pub fn for_callers(self, taken: usize) -> usize {
        // For the files and sockets of checkpoints, and for connections that are about to be closed.
        let passing = (self.0 / 8).min(2048);
        let own =
            BASIC_FILES + self.for_handshakes() + self.for_probes() + self.for_extents() + passing + taken;
        self.0.saturating_sub(own).max(self.0 / 16)
    }
}
