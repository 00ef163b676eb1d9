//! How a node divides the files that it may have open, sockets included, so that no caller can take those it needs itself.

use anyhow::{Result, ensure};
use rustix::process::{Resource, getrlimit};

/// For its standard streams, listeners, runtimes and small files, and its links to coordinators or to etcd.
const BASIC_FILES: usize = 48;
/// A replica that has run for a while has so many files open, and so many links to its partner.
const REPLICA_FILES: usize = 4;
const REPLICA_LINKS: usize = 2;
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

    /// Fails if so many `copies` of shards would use them up. That may take hours of training, and stops the server.
    pub fn check_room_for(self, copies: usize, has_peers: bool) -> Result<()> {
        let needed = BASIC_FILES + copies * (REPLICA_FILES + if has_peers { REPLICA_LINKS } else { 0 });
        ensure!(
            needed <= self.0,
            "this server may have to hold {copies} copies of shards, and {} open files are too few for that: raise the \
             hard limit on open files to {} or more (`ulimit -Hn`, or systemd's LimitNOFILE)",
            self.0,
            1000 + 14 * copies
        );
        Ok(())
    }

    /// The most copies that a server with peers has room for.
    pub fn max_copies(self) -> u32 {
        (self.0.saturating_sub(BASIC_FILES) / (REPLICA_FILES + REPLICA_LINKS)) as u32
    }

    /// For connections that have proved nothing yet.
    pub fn for_handshakes(self) -> usize {
        (self.0 / 8).min(embank_link::Listener::MAX_FILES)
    }

    /// For those who ask for metrics.
    pub fn for_probes(self) -> usize {
        (self.0 / 32).clamp(1, crate::http::MAX_CALLERS)
    }

    /// For workers and operators, if the node's shards or servers take so many files.
    ///
    /// That figure allows for the worst, so a node that seems to have none left still takes a few callers.
    pub fn for_callers(self, taken: usize) -> usize {
        // For the files and sockets of checkpoints, and for connections that are about to be closed.
        let passing = (self.0 / 8).min(2048);
        let own = BASIC_FILES + self.for_handshakes() + self.for_probes() + passing + taken;
        self.0.saturating_sub(own).max(self.0 / 16)
    }
}
