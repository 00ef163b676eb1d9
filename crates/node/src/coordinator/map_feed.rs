//! The maps for the servers. Each link gets one whole, and then only what has changed.

use std::sync::Arc;

use embank_placement::{ClusterMap, MapChange};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::messages::CoordinatorMessage;

pub(super) struct MapFeed {
    pub newest: watch::Sender<Arc<ClusterMap>>,
    /// The last change to be worked out. Most links need the same.
    last: Mutex<Option<Known>>,
}

struct Known {
    old: Arc<ClusterMap>,
    new: Arc<ClusterMap>,
    change: Arc<MapChange>,
}

impl MapFeed {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        Self { newest: watch::Sender::new(map), last: Mutex::default() }
    }

    /// What brings a link from the map that it was last `sent` to `map`.
    pub fn message(&self, sent: &mut Option<Arc<ClusterMap>>, map: Arc<ClusterMap>) -> CoordinatorMessage {
        let change = sent.replace(map.clone()).and_then(|old| self.change(old, map.clone()));
        change.map_or(CoordinatorMessage::Map(map), CoordinatorMessage::MapChange)
    }

    fn change(&self, old: Arc<ClusterMap>, new: Arc<ClusterMap>) -> Option<Arc<MapChange>> {
        let mut last = self.last.lock();
        if !last.as_ref().is_some_and(|it| Arc::ptr_eq(&it.old, &old) && Arc::ptr_eq(&it.new, &new)) {
            *last = MapChange::between(&old, &new).map(|change| Known { old, new, change: change.into() });
        }
        last.as_ref().map(|it| it.change.clone())
    }
}
