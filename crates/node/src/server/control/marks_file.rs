//! The thread that saves the [marks](CommitMark) of other servers' shards, so that neither the control thread nor a map waits for it.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use embank_placement::CommitMark;
use tokio::sync::watch;

use crate::server::Server;

pub(super) struct MarksFile {
    newest: watch::Sender<Vec<CommitMark>>,
    wake: SyncSender<()>,
}

impl MarksFile {
    pub fn start(server: Arc<Server>) -> std::io::Result<Self> {
        let ((newest, to_save), (wake, woken)) = (watch::channel(Vec::new()), sync_channel(1));
        let work = move || {
            for () in woken {
                let marks = to_save.borrow().clone();
                // A full disk is reported elsewhere. The marks are still in memory, and with other witnesses.
                if let Err(error) = server.data_dir.save_marks(server.identity, marks) {
                    tracing::debug!("cannot save the marks of other servers' shards: {error:#}");
                }
            }
        };
        std::thread::Builder::new().name("marks-file".into()).spawn(work)?;
        Ok(Self { newest, wake })
    }

    /// Has `marks` saved soon, unless newer ones come first.
    pub fn save(&self, marks: Vec<CommitMark>) {
        self.newest.send_replace(marks);
        let _ = self.wake.try_send(());
    }
}
