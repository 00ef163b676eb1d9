//! The thread that saves each new cluster map in the data folder, so that the control thread waits for no disk.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use embank_placement::{ClusterMap, MapSaves};
use tokio::sync::watch;

use crate::host;
use crate::server::Server;

/// A disk that is full to the last byte is tried again this often.
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// So many failures in a row are no passing trouble.
const LASTING_FAILURES: u32 = 10;
/// That trouble is over after so many saves in a row, which take 5 s. One may owe its inode to a deleted replica.
const TRIAL_SAVES: u32 = 26;
/// With fewer free inodes they do not count, since the next replicas would use those up.
const AMPLE_INODES: u64 = 128;

/// The newest map that a server has, and the newest that is on its disk.
pub(super) struct MapFile {
    newest: watch::Sender<Option<Arc<ClusterMap>>>,
    wake: SyncSender<()>,
    saves: watch::Receiver<MapSaves>,
    pub saved: watch::Receiver<Option<Arc<ClusterMap>>>,
}

impl MapFile {
    /// Starts the thread. `found` is what the disk holds now.
    pub fn start(server: Arc<Server>, found: Option<Arc<ClusterMap>>) -> std::io::Result<Self> {
        let (newest, to_save) = watch::channel(found.clone());
        let ((wake, woken), (done, saved)) = (sync_channel(1), watch::channel(None));
        let (verdict, saves) = watch::channel(MapSaves::Work);
        let work = move || save_maps(&server, found, &woken, &to_save, &done, &verdict);
        std::thread::Builder::new().name("map-file".into()).spawn(work)?;
        Ok(Self { newest, wake, saves, saved })
    }

    /// Has `map` saved soon, unless a newer one comes first.
    pub fn save(&self, map: Arc<ClusterMap>) {
        self.newest.send_replace(Some(map));
        let _ = self.wake.try_send(());
    }

    /// How the last saves went.
    pub fn saves(&self) -> MapSaves {
        *self.saves.borrow()
    }

    /// Where other tasks can see the newest map, saved or not.
    pub fn newest(&self) -> watch::Receiver<Option<Arc<ClusterMap>>> {
        self.newest.subscribe()
    }
}

fn save_maps(
    server: &Server,
    mut on_disk: Option<Arc<ClusterMap>>,
    woken: &Receiver<()>,
    newest: &watch::Receiver<Option<Arc<ClusterMap>>>,
    saved: &watch::Sender<Option<Arc<ClusterMap>>>,
    verdict: &watch::Sender<MapSaves>,
) {
    let (mut failures, mut trial_left) = (0_u32, 0_u32);
    while failures > 0 || trial_left > 0 || woken.recv().is_ok() {
        let Some(map) = newest.borrow().clone() else { continue };
        if on_disk.as_ref().is_some_and(|old| map.catalog.may_remove_rows_of(&old.catalog)) {
            server.capacity.make_way_for_removal();
        }
        match server.data_dir.save_map(&map) {
            Ok(()) => {
                (failures, on_disk) = (0, Some(map.clone()));
                if trial_left > 0
                    && host::free_inodes(server.data_dir.path()).is_none_or(|free| free >= AMPLE_INODES)
                {
                    trial_left -= 1;
                }
                saved.send_replace(Some(map));
            }
            Err(error) => {
                failures = failures.saturating_add(1);
                if failures >= LASTING_FAILURES || trial_left > 0 {
                    trial_left = TRIAL_SAVES;
                } else if failures == 1 {
                    tracing::error!("cannot save the cluster map, so changes to tables wait: {error:#}");
                }
            }
        }
        // There each save could use up some of the room that is held for a removal.
        if server.capacity.is_disk_nearly_full() {
            trial_left = 0;
        }
        verdict.send_replace(match (failures, trial_left) {
            (LASTING_FAILURES.., _) => MapSaves::Fail,
            (_, 1..) => MapSaves::OnTrial,
            _ => MapSaves::Work,
        });
        if failures > 0 || trial_left > 0 {
            std::thread::sleep(RETRY_DELAY);
        }
    }
}
