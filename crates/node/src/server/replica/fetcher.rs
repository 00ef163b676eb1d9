//! The thread that reads one replica's cold rows, so that they wait behind no sync and no sync waits behind them.
//!
//! A replica whose rows all fit in memory never has one.

use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Weak};

use embank_store::{DirectReader, ExtentDirectory, Fetch, Purpose};

use super::hosted::HostedReplica;
use crate::server::Server;

/// Its queue needs no bound, since the replica bounds what it asks for. The thread ends with it.
pub(super) struct Fetcher(Sender<Fetch>);

impl Fetcher {
    pub fn start(server: Arc<Server>, hosted: Weak<HostedReplica>, directory: ExtentDirectory) -> Self {
        let (queue, queued) = channel::<Fetch>();
        let shard = hosted.upgrade().expect("its replica has asked for it").shard;
        let work = move || {
            let mut reader =
                DirectReader::new(server.data_dir.replica_path(shard), server.spare_files.clone());
            if reader.has_queue() {
                tracing::info!(
                    shard = shard.0,
                    "some rows are read from the disk, since memory is full or they are checked"
                );
            } else {
                tracing::warn!(
                    shard = shard.0,
                    "rows are read from the disk one at a time: allow io_setup, or raise fs.aio-max-nr"
                );
            }
            while let Ok(first) = queued.recv() {
                let fetches = Vec::from_iter([first].into_iter().chain(queued.try_iter()));
                for purpose in [Purpose::Use, Purpose::Walk] {
                    if fetches.iter().any(|fetch| fetch.purpose() == purpose) {
                        server
                            .metrics
                            .count_disk_reads(purpose, directory.fetch(&fetches, purpose, &mut reader));
                        hosted.upgrade().inspect(|hosted| _ = hosted.drive(|_, _| ()));
                    }
                }
            }
        };
        std::thread::Builder::new().name(format!("fetch-{shard}")).spawn(work).expect("a thread can be had");
        Self(queue)
    }

    pub fn run(&self, fetch: Fetch) {
        assert!(self.0.send(fetch).is_ok(), "a fetcher's thread outlives its queue");
    }
}
