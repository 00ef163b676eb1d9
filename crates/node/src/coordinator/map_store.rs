//! The map as the register holds it: its format, and the guard against going back in time.
//!
//! ```text
//! "embank map 2\n" | CRC-32C of the body: u32 | body (protobuf)
//! ```

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use embank_placement::{ClusterMap, ClusterSettings, MAX_MAP_BYTES, Relation, Twin};
use embank_wire::{ClusterId, ServerId, frame};
use serde::{Deserialize, Serialize};

use super::NewClusterConfig;
use super::etcd::Unreachable;
use super::register::{Found, Register, Revision};

const MAGIC: &[u8] = b"embank map 2\n";
/// No register gets this far, so with it no swap succeeds before a read has.
const UNKNOWN: Revision = i64::MAX as Revision;
/// A copy is then an eighth of a server's rows, so one fits on a server that is at 80% of its memory.
const SHARDS_PER_SERVER: u32 = 4;
const DEFAULT_SERVERS: u32 = 2;
const MAX_DEFAULT_SHARDS: u32 = 4096;
const RETRY_DELAY: Duration = Duration::from_millis(500);

struct Stored {
    map: Arc<ClusterMap>,
    /// The last id given to a new data folder. None is given twice.
    last_server: ServerId,
}

/// The same, as it is written.
#[derive(Serialize, Deserialize)]
struct Body {
    /// Its catalog lacks the `twins`.
    map: ClusterMap,
    last_server: ServerId,
    twins: Vec<Twin>,
}

/// The register, and the last value seen in it.
pub(crate) struct MapStore {
    register: Box<dyn Register>,
    revision: Revision,
    stored: Stored,
}

impl MapStore {
    /// Loads the map or stores a blank one, waiting as long as it takes for etcd to answer.
    pub fn open(mut register: Box<dyn Register>, new_cluster: NewClusterConfig) -> Result<MapStore> {
        loop {
            match load_or_prepare(&mut *register, new_cluster) {
                Ok(Some((revision, stored))) => return Ok(MapStore { register, revision, stored }),
                Ok(None) => {}
                Err(error) if error.is::<Unreachable>() => {
                    tracing::warn!(%error, "waiting for etcd");
                    std::thread::sleep(RETRY_DELAY);
                }
                Err(error) => return Err(error),
            }
        }
    }

    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.stored.map
    }

    /// Reads the register. A map that cannot have come after ours is an error, and is not taken.
    pub fn refresh(&mut self) -> Result<()> {
        let (revision, stored) = match self.register.read(self.revision)? {
            Found::Unchanged => return Ok(()),
            Found::Nothing => bail!("the map has vanished from its store; see `embank help rewrite-map`"),
            Found::Value(revision, bytes) => (revision, decode(&bytes)?),
        };
        if stored.map != *self.map() {
            self.check_follows(&stored.map)?;
        }
        (self.revision, self.stored) = (revision, stored);
        Ok(())
    }

    fn check_follows(&self, found: &ClusterMap) -> Result<()> {
        let ours = self.map();
        match found.relation_to(ours) {
            Relation::Newer => Ok(()),
            Relation::Conflicting if ours.is_blank() => Ok(()),
            Relation::Conflicting => {
                bail!("the store now holds the map of another cluster, or another line of this one's")
            }
            _ if found.cluster != ours.cluster => bail!(
                "the servers hold the data of cluster {}, whose map is not in the store; see `embank help rewrite-map`",
                ours.cluster
            ),
            Relation::Older | Relation::Same => bail!(
                "the store has gone back in time, from revision {} of the map to {}; see `embank help rewrite-map`",
                ours.revision,
                found.revision
            ),
        }
    }

    /// Takes a map from a server if it is newer than ours. Servers have only maps that were once stored.
    pub fn adopt(&mut self, map: Arc<ClusterMap>) -> bool {
        let is_newer = map.relation_to(self.map()) == Relation::Newer;
        if is_newer {
            let ids = map.servers.keys().copied().chain(map.retired.iter().map(|member| member.server));
            let last_server = ids.fold(self.stored.last_server, ServerId::max);
            (self.revision, self.stored) = (UNKNOWN, Stored { map, last_server });
        }
        is_newer
    }

    /// Writes over an older map, or into a register that has lost it, what `renumber` makes of ours, given the
    /// revision that was found. Returns whether it wrote.
    pub fn rewrite(&mut self, renumber: impl FnOnce(u64) -> ClusterMap) -> Result<bool> {
        let (revision, found) = match self.register.read(0)? {
            Found::Value(revision, bytes) => (revision, Some(decode(&bytes)?)),
            _ => (0, None),
        };
        let is_needed = found.as_ref().is_none_or(|found| {
            found.map != *self.map()
                && matches!(found.map.relation_to(self.map()), Relation::Older | Relation::Same)
        });
        if is_needed {
            let (found_revision, last_server) =
                found.map(|found| (found.map.revision, found.last_server)).unwrap_or_default();
            let last_server = last_server.max(self.stored.last_server);
            self.register
                .swap(revision, &encode(&Stored { map: renumber(found_revision).into(), last_server })?)?;
        }
        self.revision = UNKNOWN;
        self.refresh().map(|()| is_needed)
    }

    /// Stores the next map. Returns false, having read the winner's, if another change came first.
    pub fn replace(&mut self, map: ClusterMap) -> Result<bool> {
        self.swap(Stored { map: Arc::new(map), last_server: self.stored.last_server })
    }

    /// Stores what is there already, to learn whether writes succeed. Returns false if another change came first.
    pub fn touch(&mut self) -> Result<bool> {
        self.swap(Stored { map: self.map().clone(), last_server: self.stored.last_server })
    }

    /// Whether the register says that it has no room for a write.
    pub fn is_full(&mut self) -> bool {
        self.register.is_full()
    }

    /// Takes an id for a new server, unless another change came first.
    pub fn assign_server_id(&mut self) -> Result<Option<ServerId>> {
        let last_server = self.stored.last_server.next();
        Ok(self.swap(Stored { map: self.map().clone(), last_server })?.then_some(last_server))
    }

    fn swap(&mut self, stored: Stored) -> Result<bool> {
        match self.register.swap(self.revision, &encode(&stored)?)? {
            Some(revision) => (self.revision, self.stored) = (revision, stored),
            None => return self.refresh().map(|()| false),
        }
        Ok(true)
    }
}

/// A blank map lets servers join, and holds the settings for `embank init`. Until then they can still be changed.
///
/// `None` if another coordinator stored one meanwhile.
fn load_or_prepare(
    register: &mut dyn Register,
    new_cluster: NewClusterConfig,
) -> Result<Option<(Revision, Stored)>> {
    let mut replaced = 0;
    if let Found::Value(revision, bytes) = register.read(0)? {
        let stored = decode(&bytes)?;
        let has = stored.map.settings;
        let awaits_others = stored.map.is_blank()
            && new_cluster.servers.is_some_and(|servers| servers != has.initial_servers);
        if new_cluster.over(has) == has && !awaits_others {
            return Ok(Some((revision, stored)));
        }
        ensure!(
            stored.map.is_blank(),
            "this cluster was created with --shards {} --durability {} --failure-timeout {}, which cannot \
             be changed: leave them out, or checkpoint it and restore into a new cluster",
            has.shards,
            durability(&has),
            has.failure_timeout.as_secs_f64()
        );
        replaced = revision;
    }
    let shards = (SHARDS_PER_SERVER * new_cluster.servers()).min(MAX_DEFAULT_SHARDS);
    let settings = new_cluster.over(ClusterSettings::new(shards, new_cluster.servers()));
    let id = ClusterId(embank_link::random_range(1..1 << ClusterId::BITS));
    let stored = Stored { map: Arc::new(ClusterMap::new(id, settings)), last_server: ServerId(0) };
    Ok(register.swap(replaced, &encode(&stored)?)?.map(|revision| (revision, stored)))
}

/// The cluster's durability, as its flag spells it.
pub(super) fn durability(settings: &ClusterSettings) -> String {
    format!("{:?}", settings.durability).to_lowercase()
}

impl NewClusterConfig {
    /// How many servers a new cluster starts with.
    pub fn servers(self) -> u32 {
        self.servers.unwrap_or(DEFAULT_SERVERS)
    }

    fn over(self, base: ClusterSettings) -> ClusterSettings {
        ClusterSettings {
            shards: self.shards.unwrap_or(base.shards),
            durability: self.durability.unwrap_or(base.durability),
            failure_timeout: self.failure_timeout.unwrap_or(base.failure_timeout),
            ..base
        }
    }
}

fn encode(stored: &Stored) -> Result<Vec<u8>> {
    let (mut map, mut body) = (ClusterMap::clone(&stored.map), Vec::new());
    let twins = Twin::take_from(&mut map.catalog);
    frame::serialize(&Body { map, last_server: stored.last_server, twins }, &mut body);
    ensure!(
        body.len() <= MAX_MAP_BYTES,
        "the map would take {} bytes, over the limit of {MAX_MAP_BYTES}",
        body.len()
    );
    Ok([MAGIC, &frame::checksum(&body).to_le_bytes(), &body].concat())
}

fn decode(bytes: &[u8]) -> Result<Stored> {
    let (checksum, body) = (bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk))
        .context("what is stored is not a map that this release of embank can read")?;
    ensure!(frame::checksum(body) == u32::from_le_bytes(*checksum), "the stored map fails its checksum");
    let Body { mut map, last_server, twins } =
        frame::deserialize(body).context("the stored map cannot be read")?;
    Twin::put_back(twins, &mut map.catalog)
        .context("the stored map has a hidden copy of a table that it lacks")?;
    Ok(Stored { map: map.into(), last_server })
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use embank_placement::{Incarnation, Member};
    use parking_lot::Mutex;

    use super::*;

    const NEW_CLUSTER: NewClusterConfig =
        NewClusterConfig { servers: None, shards: None, durability: None, failure_timeout: None };

    /// Every value ever stored, and whether to lose the replies to the next swaps.
    #[derive(Clone, Default)]
    struct Memory(Arc<Mutex<Vec<Vec<u8>>>>, VecDeque<bool>);

    impl Register for Memory {
        fn read(&mut self, _known: Revision) -> Result<Found> {
            let values = self.0.lock();
            Ok(values.last().map_or(Found::Nothing, |last| Found::Value(values.len() as u64, last.clone())))
        }

        fn swap(&mut self, expected: Revision, value: &[u8]) -> Result<Option<Revision>> {
            let mut values = self.0.lock();
            if expected != values.len() as u64 {
                return Ok(None);
            }
            values.push(value.to_vec());
            ensure!(!self.1.pop_front().unwrap_or(false), "the reply was lost");
            Ok(Some(expected + 1))
        }
    }

    fn open(register: &Memory) -> MapStore {
        MapStore::open(Box::new(register.clone()), NEW_CLUSTER).unwrap()
    }

    fn successor(store: &MapStore) -> ClusterMap {
        ClusterMap { revision: store.map().revision + 1, ..ClusterMap::clone(store.map()) }
    }

    #[test]
    fn no_id_is_given_twice_through_races_and_lost_replies() {
        let register = Memory::default();
        let mut one = open(&register);
        let mut other = open(&Memory(register.0.clone(), [true].into()));
        assert_eq!(one.assign_server_id().unwrap(), Some(ServerId(1)));
        assert_eq!(other.assign_server_id().unwrap(), None);
        assert!(other.assign_server_id().is_err());
        assert_eq!(other.assign_server_id().unwrap(), None);
        assert_eq!(other.assign_server_id().unwrap(), Some(ServerId(3)));
    }

    #[test]
    fn a_store_that_went_back_in_time_is_not_followed_or_written() {
        let register = Memory::default();
        let mut store = open(&register);
        assert!(store.replace(successor(&store)).unwrap());
        register.0.lock().pop();
        assert!(store.replace(successor(&store)).unwrap_err().to_string().contains("back in time"));
        assert_eq!((store.map().revision, register.0.lock().len()), (2, 1));
    }

    #[test]
    fn a_map_from_a_server_exposes_an_old_store_and_can_be_written_back() {
        let register = Memory::default();
        let mut store = open(&register);
        assert!(store.adopt(Arc::new(successor(&store))));
        assert!(store.replace(successor(&store)).unwrap_err().to_string().contains("back in time"));
        let ours = ClusterMap::clone(store.map());
        assert!(store.rewrite(|_| ours).unwrap());
        assert!(store.replace(successor(&store)).unwrap());
        assert_eq!(open(&register).map().revision, 3);
    }

    #[test]
    fn the_settings_can_be_changed_until_the_cluster_is_created() {
        let register = Memory::default();
        let mut first = open(&register);
        MapStore::open(Box::new(register.clone()), NewClusterConfig { servers: Some(3), ..NEW_CLUSTER })
            .unwrap();
        first.refresh().unwrap();
        assert_eq!(first.map().settings, ClusterSettings::new(12, 3));
        assert_eq!(open(&register).map(), first.map());
    }

    #[test]
    fn a_cluster_keeps_the_shards_that_it_was_created_with() {
        let register = Memory::default();
        let mut store = open(&register);
        let mut created = successor(&store);
        created.shards[0].form(Member { server: ServerId(1), incarnation: Incarnation(1) }, None);
        assert!(store.replace(created).unwrap());
        assert_eq!(open(&register).map().settings.shards, 8);
        let refusal =
            MapStore::open(Box::new(register), NewClusterConfig { shards: Some(5), ..NEW_CLUSTER }).err();
        assert!(refusal.unwrap().to_string().contains("--shards 8"));
    }

    #[test]
    fn hidden_copies_of_tables_take_little_room_and_come_back_as_they_were() {
        use embank_rows::{Init, Optimizer, TableId, TableSpec};
        use embank_wire::{Retention, Staleness, TableInfo};

        let register = Memory::default();
        let mut store = open(&register);
        let mut map = successor(&store);
        let table = |id: u32, name: String| TableInfo {
            loading: name.contains(' '),
            revision: id.into(),
            is_imported: id.is_multiple_of(2),
            starts_with_short_leases: id.is_multiple_of(3),
            ..TableInfo::new(
                TableId(id),
                name,
                TableSpec { dim: 1, optimizer: Optimizer::sgd(1.0), init: Init::Zeros },
            )
        };
        let tables = &mut map.catalog.tables;
        tables.extend((1..=4096).map(|id| table(id, format!("{id:x>128}"))));
        tables
            .extend((2..=4097).map(|id| table(id + 5000, format!("{id:x>128} (loading 0123456789abcdef)"))));
        tables.push(table(10_000, "later".into()));
        tables[5000].spec.dim = 2;
        tables[5001].staleness.read_bound += 1;
        tables[5002].retention.ttl = Some(60.0);
        tables[5003 - 4095].retention.ttl = Some(60.0);
        assert!(store.replace(map.clone()).unwrap());
        assert!(register.0.lock().last().unwrap().len() < 1 << 20);
        assert!(**open(&register).map() == map);
    }

    #[test]
    fn every_flipped_bit_of_a_stored_map_is_noticed() {
        let bytes = encode(&open(&Memory::default()).stored).unwrap();
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode(&damaged).is_err(), "bit {bit}");
        }
    }
}
