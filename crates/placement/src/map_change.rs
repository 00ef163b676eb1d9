//! The difference between two maps, so that sending or storing a change costs its own size and not that of the cluster.

use embank_rows::ShardId;
use embank_wire::{CatalogChange, ServerId};
use serde::{Deserialize, Serialize};

use crate::lineage::MapVersion;
use crate::map::{ClusterMap, Placement, Position, ServerEntry};

/// What turns one [`ClusterMap`] into another of the same cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MapChange {
    from: MapVersion,
    /// The new map, without the lists that follow.
    rest: ClusterMap,
    servers: Vec<(ServerId, ServerEntry)>,
    removed_servers: Vec<ServerId>,
    shards: Vec<(ShardId, Placement)>,
    committed: Vec<(ShardId, Position)>,
    catalog: CatalogChange,
}

impl MapChange {
    /// The change that turns `old` into `new`, unless they are maps of different clusters.
    pub fn between(old: &ClusterMap, new: &ClusterMap) -> Option<Self> {
        if (old.cluster, old.shards.len()) != (new.cluster, new.shards.len()) {
            return None;
        }
        let servers = new.servers.iter().filter(|&(id, entry)| old.servers.get(id) != Some(entry));
        Some(Self {
            from: old.version(),
            rest: ClusterMap {
                servers: Default::default(),
                shards: Vec::new(),
                committed: Vec::new(),
                catalog: Default::default(),
                lineage: new.lineage.clone(),
                retired: new.retired.clone(),
                accepted_losses: new.accepted_losses.clone(),
                given_up: new.given_up.clone(),
                intents: new.intents.clone(),
                cold_starts: new.cold_starts.clone(),
                revoked: new.revoked.clone(),
                byte_limits: new.byte_limits.clone(),
                ..*new
            },
            servers: servers.map(|(&id, entry)| (id, entry.clone())).collect(),
            removed_servers: old.servers.keys().copied().filter(|id| !new.servers.contains_key(id)).collect(),
            shards: differences(&old.shards, &new.shards),
            committed: differences(&old.committed, &new.committed),
            catalog: CatalogChange::between(&old.catalog, &new.catalog),
        })
    }

    /// The new map, unless `old` is not the one that this change is for.
    pub fn apply_to(&self, old: &ClusterMap) -> Option<ClusterMap> {
        let (mut servers, mut catalog) = (old.servers.clone(), old.catalog.clone());
        if (old.cluster, old.version()) != (self.rest.cluster, self.from)
            || !self.catalog.apply_to(&mut catalog)
        {
            return None;
        }
        servers.retain(|id, _| !self.removed_servers.contains(id));
        servers.extend(self.servers.iter().cloned());
        let (shards, committed) =
            (patched(&old.shards, &self.shards)?, patched(&old.committed, &self.committed)?);
        Some(ClusterMap { servers, shards, committed, catalog, ..self.rest.clone() })
    }
}

fn differences<T: Clone + PartialEq>(old: &[T], new: &[T]) -> Vec<(ShardId, T)> {
    let all = (0..).map(ShardId).zip(old.iter().zip(new));
    all.filter(|(_, (old, new))| old != new).map(|(shard, (_, new))| (shard, new.clone())).collect()
}

fn patched<T: Clone>(old: &[T], changes: &[(ShardId, T)]) -> Option<Vec<T>> {
    let mut all = old.to_vec();
    for (shard, new) in changes {
        all.get_mut(shard.0 as usize)?.clone_from(new);
    }
    Some(all)
}
