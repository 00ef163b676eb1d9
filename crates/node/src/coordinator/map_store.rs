//! The map as the register holds it, and the guard against going back in time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use embank_placement::{ClusterMap, ClusterSettings, MAX_MAP_BYTES, Relation};
use embank_wire::{ClusterId, ServerId};

use super::NewClusterConfig;
use super::etcd::Unreachable;
use super::map_format::{Base, Stored, Value};
use super::register::{Found, Register, Revision};

/// A smaller map is always stored whole.
const MIN_BASE_BYTES: usize = 32 << 10;
/// No register gets this far, so with it no swap succeeds before a read has.
const UNKNOWN: Revision = i64::MAX as Revision;
/// A copy is then an eighth of a server's rows, so one fits on a server that is at 80% of its memory.
const SHARDS_PER_SERVER: u32 = 4;
const DEFAULT_SERVERS: u32 = 2;
const MAX_DEFAULT_SHARDS: u32 = 4096;
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// On a full disk, tables leave the map this much room for a drop's intent, a failover or a restart.
const RESERVED_BYTES: usize = 2 << 10;
const RESERVED_BYTES_PER_SHARD: usize = 128;
/// Half of what a folder holds for the map's growth.
const MAX_RESERVED_BYTES: usize = 32 << 10;
/// New tables leave this much more, since a `max_rows` for an old one is a way to free the disk.
const SETTINGS_BYTES: usize = 1 << 10;

/// The register, and the last value seen in it.
pub(crate) struct MapStore {
    register: Box<dyn Register>,
    revision: Revision,
    stored: Stored,
    /// What that is a change to, if it is, and how much we have written in changes to it.
    base: Option<Base>,
    changes_bytes: usize,
}

impl MapStore {
    /// Loads the map or stores a blank one, waiting as long as it takes for etcd to answer.
    pub fn open(mut register: Box<dyn Register>, new_cluster: NewClusterConfig) -> Result<MapStore> {
        loop {
            match load_or_prepare(&mut *register, new_cluster) {
                Ok(Some((revision, stored, base))) => {
                    return Ok(MapStore { register, revision, stored, base, changes_bytes: 0 });
                }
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
        let loaded = load(&mut *self.register, self.revision, self.base.as_ref())?;
        if matches!(loaded, Loaded::Unchanged) {
            return Ok(());
        }
        // A store that has gone back will give our revision out again, to another value.
        self.revision = UNKNOWN;
        let Loaded::Map(revision, stored, base) = loaded else {
            bail!("the map has vanished from its store; see `embank help rewrite-map`")
        };
        if stored.map != *self.map() {
            self.check_follows(&stored.map)?;
        }
        (self.revision, self.stored, self.base) = (revision, stored, base);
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
        let (revision, found) = match load(&mut *self.register, 0, None)? {
            Loaded::Map(revision, stored, _) => (revision, Some(stored)),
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
                .swap(revision, &Stored { map: renumber(found_revision).into(), last_server }.encode()?)?;
        }
        self.revision = UNKNOWN;
        self.refresh().map(|()| is_needed)
    }

    /// Stores the next map. Returns false, having read the winner's, if another change came first.
    pub fn replace(&mut self, map: ClusterMap) -> Result<bool> {
        self.swap(Stored { map: Arc::new(map), last_server: self.stored.last_server })
    }

    /// Whether a caller's change to `next` leaves the room that the map needs for other things than tables.
    pub fn has_room_for(&mut self, next: &ClusterMap) -> bool {
        let Stored { map, last_server } = &self.stored;
        let size = |map: &ClusterMap| Stored::size_of(map, *last_server);
        let reserved =
            (RESERVED_BYTES + next.shards.len() * RESERVED_BYTES_PER_SHARD).min(MAX_RESERVED_BYTES);
        let settings = if next.catalog.last_table > map.catalog.last_table { SETTINGS_BYTES } else { 0 };
        next.catalog.revision == map.catalog.revision
            || self.register.hold_room(&|| size(next) + reserved + settings)
            || size(&ClusterMap { catalog: next.catalog.clone(), ..ClusterMap::clone(map) }) <= size(map)
    }

    /// Stores what is there already, to learn whether writes succeed. Returns false if another change came first.
    pub fn touch(&mut self) -> Result<bool> {
        self.swap(Stored { map: self.map().clone(), last_server: self.stored.last_server })
    }

    /// Whether the register says that it has no room for a write.
    pub fn is_full(&mut self) -> bool {
        self.register.is_full()
    }

    /// See [`Register::count_voters`].
    pub fn count_voters(&mut self) -> Option<u32> {
        self.register.count_voters()
    }

    /// Takes an id for a new server, unless another change came first.
    pub fn assign_server_id(&mut self) -> Result<Option<ServerId>> {
        let last_server = self.stored.last_server.next();
        Ok(self.swap(Stored { map: self.map().clone(), last_server })?.then_some(last_server))
    }

    fn swap(&mut self, stored: Stored) -> Result<bool> {
        let (swapped, base) = self.write(&stored)?;
        match swapped {
            Some(revision) => (self.revision, self.stored, self.base) = (revision, stored, base),
            None => return self.refresh().map(|()| false),
        }
        Ok(true)
    }

    /// Returns the swap's outcome, and the base that it leaves if it was made.
    fn write(&mut self, stored: &Stored) -> Result<(Option<Revision>, Option<Base>)> {
        // Each change has all since its base, so a new base pays once they have together taken as much.
        if let Some(base) = &self.base
            && let Some(change) = stored.encode_against(base)
            && self.changes_bytes + change.len() < base.bytes
            && base.bytes + change.len() <= MAX_MAP_BYTES
        {
            self.changes_bytes += change.len();
            return Ok((self.register.swap(self.revision, &change)?, Some(base.clone())));
        }
        let whole = stored.encode()?;
        let Some(bases) = self.register.bases().filter(|_| whole.len() >= MIN_BASE_BYTES) else {
            return Ok((self.register.swap(self.revision, &whole)?, None));
        };
        let base = Base::new(stored.map.clone(), &whole);
        let change = stored.encode_against(&base).expect("the base is this very map");
        self.changes_bytes = 0;
        Ok((bases.swap_with_base(self.revision, &change, &whole)?, Some(base)))
    }
}

/// A blank map lets servers join, and holds the settings for `embank init`. Until then they can still be changed.
///
/// `None` if another coordinator stored one meanwhile.
fn load_or_prepare(
    register: &mut dyn Register,
    new_cluster: NewClusterConfig,
) -> Result<Option<(Revision, Stored, Option<Base>)>> {
    let mut replaced = 0;
    if let Loaded::Map(revision, stored, base) = load(register, 0, None)? {
        let has = stored.map.settings;
        let awaits_others = stored.map.is_blank()
            && new_cluster.servers.is_some_and(|servers| servers != has.initial_servers);
        if new_cluster.over(has) == has && !awaits_others {
            return Ok(Some((revision, stored, base)));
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
    Ok(register.swap(replaced, &stored.encode()?)?.map(|revision| (revision, stored, None)))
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

/// What the register holds.
enum Loaded {
    Unchanged,
    Nothing,
    /// With the base that it was a change to, if any.
    Map(Revision, Stored, Option<Base>),
}

/// Reads the register, unless it is still at `known`. The `base` is the last one that was seen.
fn load(register: &mut dyn Register, known: Revision, base: Option<&Base>) -> Result<Loaded> {
    let (mut base, mut lacked_base) = (base.cloned(), None);
    loop {
        let (revision, change) = match register.read(known)? {
            Found::Unchanged => return Ok(Loaded::Unchanged),
            Found::Nothing => return Ok(Loaded::Nothing),
            Found::Value(revision, bytes) => match Value::decode(&bytes)? {
                Value::Whole(stored) => return Ok(Loaded::Map(revision, stored, None)),
                Value::Change(change) => (revision, change),
            },
        };
        let mut stored = base.as_ref().and_then(|base| change.apply_to(base));
        if stored.is_none() {
            let bytes = register.bases().map(|it| it.read_base()).transpose()?.flatten();
            base = bytes.as_deref().map(Base::decode).transpose()?;
            stored = base.as_ref().and_then(|base| change.apply_to(base));
        }
        if let Some(stored) = stored {
            return Ok(Loaded::Map(revision, stored, base));
        }
        // Another coordinator may have replaced both between the two reads.
        ensure!(
            lacked_base.replace(revision) != Some(revision),
            "the stored map is a change to a `map-base` that the store lacks: delete the key `map` as well, and see \
             `embank help rewrite-map`"
        );
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use embank_placement::{Incarnation, Member};
    use parking_lot::Mutex;

    use super::super::register::Bases;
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

    /// The same with a base, as in etcd, and the bytes of all bases that were written.
    #[derive(Clone, Default)]
    struct WithBase(Memory, Arc<Mutex<(Option<Vec<u8>>, usize)>>);

    impl Register for WithBase {
        fn read(&mut self, known: Revision) -> Result<Found> {
            self.0.read(known)
        }

        fn swap(&mut self, expected: Revision, value: &[u8]) -> Result<Option<Revision>> {
            self.0.swap(expected, value)
        }

        fn bases(&mut self) -> Option<&mut dyn Bases> {
            Some(self)
        }
    }

    impl Bases for WithBase {
        fn read_base(&mut self) -> Result<Option<Vec<u8>>> {
            Ok(self.1.lock().0.clone())
        }

        fn swap_with_base(
            &mut self,
            expected: Revision,
            value: &[u8],
            base: &[u8],
        ) -> Result<Option<Revision>> {
            let swapped = self.0.swap(expected, value);
            if !matches!(swapped, Ok(None)) {
                let mut stored = self.1.lock();
                *stored = (Some(base.to_vec()), stored.1 + base.len());
            }
            swapped
        }
    }

    fn open_large(register: &WithBase) -> Result<MapStore> {
        MapStore::open(Box::new(register.clone()), NewClusterConfig { shards: Some(4000), ..NEW_CLUSTER })
    }

    /// The next map, in which these `shards` have a new pair.
    fn with_new_pairs(store: &MapStore, shards: std::ops::Range<usize>) -> ClusterMap {
        let mut map = successor(store);
        let member = |server| Member { server: ServerId(server), incarnation: Incarnation(u64::MAX / 3) };
        map.shards[shards].iter_mut().for_each(|placement| placement.form(member(1), Some(member(2))));
        map
    }

    #[test]
    fn small_changes_to_a_large_map_take_little_room_and_every_coordinator_reads_them() {
        let register = WithBase::default();
        // Every seventh of its replies is lost.
        let unlucky = WithBase(
            Memory(register.0.0.clone(), (0..400).map(|it| it % 7 == 0).collect()),
            register.1.clone(),
        );
        let mut stores = [open_large(&register).unwrap(), open_large(&unlucky).unwrap()];
        assert!(stores[0].replace(with_new_pairs(&stores[0], 0..4000)).unwrap());
        for change in 0..400 {
            let store = &mut stores[change / 50 % 2];
            store.refresh().unwrap();
            let next = with_new_pairs(store, change * 4..change * 4 + 4);
            assert!(store.replace(next.clone()).unwrap_or(true));
            stores[0].refresh().unwrap();
            assert!(**stores[0].map() == next);
        }
        assert!(open_large(&register).unwrap().map() == stores[0].map());
        let (whole, bases) = (stores[0].stored.encode().unwrap().len(), register.1.lock().1);
        let written = bases + register.0.0.lock().iter().map(Vec::len).sum::<usize>();
        assert!(
            bases > 2 * whole && written < 400 * whole / 10,
            "{bases} and {written}, for maps of {whole}"
        );
    }

    #[test]
    fn a_revision_that_a_restored_store_gives_out_again_is_not_taken_for_the_old_one() {
        let register = Memory::default();
        let [mut leader, mut standby] =
            [(); 2].map(|()| MapStore::open(Box::new(register.clone()), NEW_CLUSTER).unwrap());
        assert!(leader.replace(successor(&leader)).unwrap());
        standby.refresh().unwrap();
        register.0.lock().pop();
        assert!(standby.refresh().is_err());
        let rewritten = successor(&leader);
        assert!(leader.rewrite(|_| rewritten).unwrap());
        assert!(!standby.touch().unwrap() && standby.map() == leader.map());
    }

    #[test]
    fn a_change_whose_base_is_gone_is_refused_with_the_remedy() {
        let register = WithBase::default();
        let mut store = open_large(&register).unwrap();
        assert!(store.replace(with_new_pairs(&store, 0..4000)).unwrap());
        let older = register.1.lock().0.clone();
        assert!(store.replace(with_new_pairs(&store, 0..4000)).unwrap());
        for base in [None, older] {
            register.1.lock().0 = base;
            assert!(open_large(&register).err().unwrap().to_string().contains("rewrite-map"));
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
        use embank_wire::TableInfo;

        let register = Memory::default();
        let mut store = open(&register);
        let mut map = successor(&store);
        let table = |id: u32, name: String| TableInfo {
            loading: name.contains(' '),
            revision: id.into(),
            is_imported: id.is_multiple_of(2),
            starts_with_short_leases: id.is_multiple_of(3),
            inherits: None,
            salt: None,
            closed_by: 0,
            cursor_id: None,
            branch_history: None,
            heartbeats: 0,
            imported_over: None,
            is_operators: None,
            num_embeddings: None,
            padding: None,
            ..TableInfo::new(TableId(id), name, TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros))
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
        let bytes = open(&Memory::default()).stored.encode().unwrap();
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Value::decode(&damaged).is_err(), "bit {bit}");
        }
    }
}
