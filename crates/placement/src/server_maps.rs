//! A server's own copy of the cluster map, from which a lost or old map is noticed and rebuilt.
//!
//! Every map is saved to the server's disk in the background, so a failover waits for no save. Tables do wait:
//! replicas are shown a catalog only once it is saved. So no row is ever logged under a table id that every
//! saved map lacks, and that an old map could give out again.

use std::sync::Arc;

use embank_planted::planted;
use embank_wire::Catalog;

use crate::lineage::Relation;
use crate::map::ClusterMap;

#[derive(Debug)]
pub(crate) struct ServerMaps {
    /// The newest map that this server has seen, in this run or an earlier one.
    newest: Option<Arc<ClusterMap>>,
    /// `newest`, until the driver has taken it to the disk.
    to_save: Option<Arc<ClusterMap>>,
    saved_catalog: Catalog,
    /// The map for the replicas, until they have been given all of it.
    to_obey: Option<Arc<ClusterMap>>,
    has_news: bool,
}

impl ServerMaps {
    pub fn new(saved: Option<Arc<ClusterMap>>) -> Self {
        planted!(Bug::ForgetsMap, let saved = None);
        let saved_catalog = saved.as_ref().map(|map| map.catalog.clone()).unwrap_or_default();
        Self { newest: saved, to_save: None, saved_catalog, to_obey: None, has_news: false }
    }

    pub fn newest(&self) -> Option<&Arc<ClusterMap>> {
        self.newest.as_ref()
    }

    /// Takes `map` unless it is older than ours, or conflicts with it.
    pub fn accept(&mut self, map: &Arc<ClusterMap>) -> bool {
        match self.newest.as_ref().map_or(Relation::Newer, |newest| map.relation_to(newest)) {
            Relation::Older | Relation::Conflicting => return false,
            Relation::Same => {}
            Relation::Newer => (self.newest, self.to_save) = (Some(map.clone()), Some(map.clone())),
        }
        true
    }

    pub fn obey(&mut self, map: Arc<ClusterMap>) {
        (self.to_obey, self.has_news) = (Some(map), true);
    }

    pub fn poll_save(&mut self) -> Option<Arc<ClusterMap>> {
        self.to_save.take()
    }

    pub fn handle_saved(&mut self, map: &ClusterMap) {
        if map.catalog.revision > self.saved_catalog.revision {
            (self.saved_catalog, self.has_news) = (map.catalog.clone(), true);
        }
    }

    pub fn has_unsaved_catalog(&self) -> bool {
        self.newest.as_ref().is_some_and(|map| map.catalog.revision > self.saved_catalog.revision)
    }

    pub fn poll_obey(&mut self) -> Option<Arc<ClusterMap>> {
        let map = self.to_obey.as_ref().filter(|_| std::mem::take(&mut self.has_news))?;
        planted!(Bug::ObeysUnsavedCatalog, return self.to_obey.take());
        if map.catalog.revision <= self.saved_catalog.revision {
            return self.to_obey.take();
        }
        // After an accepted loss, the new pair must never answer a worker of the old history.
        (map.catalog.history == self.saved_catalog.history)
            .then(|| Arc::new(ClusterMap { catalog: self.saved_catalog.clone(), ..ClusterMap::clone(map) }))
    }
}
