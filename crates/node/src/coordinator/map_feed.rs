//! The maps for the servers. Each link gets one whole, and then only what has changed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use embank_placement::{ClusterMap, MapChange};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::messages::CoordinatorMessage;

pub(super) struct MapFeed {
    pub newest: watch::Sender<Offer>,
    /// For each link, the revision of the last catalog that has been written to its socket.
    written: watch::Sender<BTreeMap<u64, u64>>,
    links_opened: AtomicU64,
    /// The last change to be worked out. Most links need the same.
    last: Mutex<Option<Known>>,
}

#[derive(Clone)]
pub(super) struct Offer {
    /// The newest map that the servers should take.
    due: Arc<ClusterMap>,
    /// A later one, which they keep at hand in case the coordinator dies before it is due.
    held: Option<Arc<ClusterMap>>,
}

/// What one link has been sent.
pub(super) struct LinkFeed<'a> {
    feed: &'a MapFeed,
    id: u64,
    last: Option<Arc<ClusterMap>>,
    last_due: Option<Arc<ClusterMap>>,
}

struct Known {
    old: Arc<ClusterMap>,
    new: Arc<ClusterMap>,
    change: Arc<MapChange>,
}

impl MapFeed {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        let (written, links_opened, last) = Default::default();
        Self { newest: watch::Sender::new(Offer { due: map, held: None }), written, links_opened, last }
    }

    pub fn release(&self, map: Arc<ClusterMap>) {
        self.newest.send_replace(Offer { due: map, held: None });
    }

    pub fn hold(&self, map: Arc<ClusterMap>) {
        self.newest.send_modify(|offer| offer.held = Some(map));
    }

    pub fn open_link(&self) -> LinkFeed<'_> {
        LinkFeed { feed: self, id: self.links_opened.fetch_add(1, Relaxed), last: None, last_due: None }
    }

    /// Returns once that `revision` of the catalog has left this process on every link. No server has to answer.
    pub async fn written(&self, revision: u64) {
        let _ = self.written.subscribe().wait_for(|links| links.values().all(|&it| it >= revision)).await;
    }

    fn change(&self, old: Arc<ClusterMap>, new: Arc<ClusterMap>) -> Option<Arc<MapChange>> {
        let mut last = self.last.lock();
        if !last.as_ref().is_some_and(|it| Arc::ptr_eq(&it.old, &old) && Arc::ptr_eq(&it.new, &new)) {
            *last = MapChange::between(&old, &new).map(|change| Known { old, new, change: change.into() });
        }
        last.as_ref().map(|it| it.change.clone())
    }
}

impl LinkFeed<'_> {
    /// What brings the link to the newest map of the `offer`. That is not held if the link has yet to get the due one.
    pub fn message(&mut self, Offer { due, held }: Offer) -> CoordinatorMessage {
        let has_due = self.last_due.replace(due.clone()).is_some_and(|it| Arc::ptr_eq(&it, &due));
        let (is_held, map) = (has_due && held.is_some(), held.unwrap_or(due));
        match self.last.replace(map.clone()).and_then(|old| self.feed.change(old, map.clone())) {
            None => CoordinatorMessage::Map(map),
            Some(change) if is_held => CoordinatorMessage::HeldMapChange(change),
            Some(change) => CoordinatorMessage::MapChange(change),
        }
    }

    /// Notes that all messages so far have been written to the socket.
    pub fn note_written(&self) {
        let revision = self.last.as_ref().map_or(0, |map| map.catalog.revision);
        self.feed.written.send_if_modified(|links| links.insert(self.id, revision) != Some(revision));
    }
}

impl Drop for LinkFeed<'_> {
    fn drop(&mut self) {
        self.feed.written.send_if_modified(|links| links.remove(&self.id).is_some());
    }
}
