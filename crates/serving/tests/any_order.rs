//! Offers a reader deltas between random positions of a made-up table, and compares it with that table's past.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use embank_checkpoint::Location;
use embank_checkpoint::export::{Cursor, Dtype, ExportIndex, PartWriter, Since};
use embank_rows::{Init, Optimizer, RowId, ShardId, ShardSalt, TableId, TableSpec};
use embank_serving::Export;
use embank_wire::{Cause, ClusterId, DeltaFault, Error, History, Lineage, LogIndex, Mark, Staleness};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use zerocopy::IntoBytes;

const SHARDS: usize = 3;
const IDS: u64 = 24;
const ENTRIES: usize = 200;

type Positions = [usize; SHARDS];

/// For each shard, the row that each entry is about, and whether it removes that row or sets it to its own position.
struct Logs([Vec<(RowId, bool)>; SHARDS]);

impl Logs {
    fn rows_at(&self, shard: usize, position: usize) -> BTreeMap<RowId, f32> {
        let latest =
            BTreeMap::from_iter(self.0[shard][..position].iter().zip(1..).map(|(it, at)| (it.0, (it.1, at))));
        latest.into_iter().filter(|(_, (removes, _))| !removes).map(|(id, (_, at))| (id, at as f32)).collect()
    }

    /// Writes a full export, or with `since` the delta of that number, and returns the URL of its index.
    fn export(&self, location: &Location, since: Option<(u64, Positions)>, until: Positions) -> String {
        let mut parts = Vec::new();
        for shard in 0..SHARDS {
            let (number, start) = since.map_or((0, 0), |(number, since)| (number, since[shard]));
            let mut rows = self.rows_at(shard, until[shard]);
            rows.retain(|_, changed_at| *changed_at > start as f32);
            let (prefix, count) =
                (format!("{number}-{shard}-"), since.is_none().then_some(rows.len() as u64));
            let mut writer =
                PartWriter::new(location, &prefix, ShardId(shard as u32), (Dtype::F32, 1), count);
            rows.iter().for_each(|(&id, value)| writer.add_row(id, value.as_bytes()).unwrap());
            let removals = self.0[shard][start..until[shard]].iter().filter(|it| it.1 && start > 0);
            removals.for_each(|it| writer.add_removed(it.0).unwrap());
            parts.extend(writer.finish().unwrap());
        }
        let indexes = |positions: Positions| positions.map(|it| LogIndex(it as u64)).into();
        let index = ExportIndex {
            padding: None,
            num_embeddings: None,
            table: "t".into(),
            spec: TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros),
            staleness: Staleness::default(),
            dtype: Dtype::F32,
            created: 0.0,
            since: since.map(|(number, since)| Since { number, positions: indexes(since) }),
            cursor: Cursor {
                cluster: ClusterId(1),
                history: History(0),
                table: TableId(1),
                positions: indexes(until),
                lineages: Vec::new(),
            },
            rows: parts.iter().map(|it| it.rows).sum(),
            removed: parts.iter().map(|it| it.removed).sum(),
            parts,
            salt: None,
        };
        assert!(location.publish(&index.name(), index.text().into()).unwrap());
        location.path(&index.name())
    }
}

#[test]
fn each_shard_is_always_as_it_was_at_one_position_and_never_goes_back() {
    let (mut rng, mut outcomes) = (SmallRng::seed_from_u64(0), BTreeSet::new());
    let ids = Vec::from_iter((0..IDS).map(RowId));
    let logs = Logs(std::array::from_fn(|shard| {
        let is_here = |id: &RowId| id.shard(ShardSalt::of_table("t"), SHARDS as u32).0 as usize == shard;
        let here = Vec::from_iter(ids.iter().copied().filter(is_here));
        (0..ENTRIES).map(|_| (here[rng.random_range(..here.len())], rng.random_bool(0.3))).collect()
    }));
    let folder = tempfile::tempdir().unwrap();
    let url = folder.path().to_str().unwrap();
    let (location, mut at) = (Location::open(url).unwrap(), [10, 20, 15]);
    logs.export(&location, None, at);
    let reader = Export::open(url, url, &Default::default(), || false).unwrap();

    for number in 1..150 {
        let since = at.map(|at| (at + 2 - rng.random_range(0..12)).clamp(1, ENTRIES));
        let until = since.map(|since| (since + rng.random_range(0..8)).min(ENTRIES));
        let since = since.map(|since| if rng.random_bool(0.2) { 0 } else { since }); // A whole shard.
        let count_ahead =
            |positions: Positions| (0..SHARDS).filter(|&shard| positions[shard] > at[shard]).count();
        let (starts_ahead, ends_ahead) = (count_ahead(since), count_ahead(until));
        match reader.apply(&logs.export(&location, Some((number, since)), until), || false) {
            Err(Error::Refused(Cause::Delta { fault: DeltaFault::Gap, .. })) if starts_ahead > 0 => {
                outcomes.insert("gap")
            }
            Err(Error::Refused(Cause::Delta { fault: DeltaFault::Repeated, .. })) if ends_ahead == 0 => {
                outcomes.insert("repeated")
            }
            Ok(()) if starts_ahead == 0 && ends_ahead > 0 => {
                at = std::array::from_fn(|shard| at[shard].max(until[shard]));
                outcomes.insert(if ends_ahead < SHARDS { "applied in part" } else { "applied" })
            }
            other => panic!("{since:?} to {until:?} at {at:?}: {other:?}"),
        };
        let expected = BTreeMap::from_iter((0..SHARDS).flat_map(|shard| logs.rows_at(shard, at[shard])));
        let mut values = vec![f32::NAN; ids.len()];
        reader.table().lookup(&ids, &mut values).unwrap();
        assert_eq!(
            values,
            Vec::from_iter(ids.iter().map(|id| expected.get(id).copied().unwrap_or_default()))
        );
        assert_eq!(reader.table().count(), expected.len() as u64);
    }
    assert_eq!(outcomes.len(), 4, "{outcomes:?}");
}

#[test]
fn threads_that_refresh_at_once_apply_each_delta_once_and_no_row_goes_back() {
    let ids = Vec::from_iter((0..IDS).map(RowId));
    let logs = Logs(std::array::from_fn(|shard| {
        let is_here = |id: &RowId| id.shard(ShardSalt::of_table("t"), SHARDS as u32).0 as usize == shard;
        ids.iter().copied().filter(is_here).cycle().take(ENTRIES).map(|id| (id, false)).collect()
    }));
    let folder = tempfile::tempdir().unwrap();
    let url = folder.path().to_str().unwrap();
    let location = Location::open(url).unwrap();
    logs.export(&location, None, [5; SHARDS]);
    for number in 1..20 {
        logs.export(&location, Some((number as u64, [number * 5; SHARDS])), [number * 5 + 5; SHARDS]);
    }
    let reader = Export::open(url, url, &Default::default(), || false).unwrap().guarded_by(|step| {
        std::thread::sleep(std::time::Duration::from_millis(1));
        step();
    });
    let applied: usize = std::thread::scope(|scope| {
        let threads = [(); 6].map(|()| scope.spawn(|| reader.refresh(|| false).unwrap()));
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    let expected = BTreeMap::from_iter((0..SHARDS).flat_map(|shard| logs.rows_at(shard, 100)));
    let mut values = vec![f32::NAN; ids.len()];
    reader.table().lookup(&ids, &mut values).unwrap();
    assert_eq!((applied, values), (19, expected.into_values().collect()));
}

#[test]
fn a_delta_that_another_thread_makes_foreign_while_it_is_read_changes_nothing() {
    static RIVAL: OnceLock<(Export, String)> = OnceLock::new();
    static STEPS: AtomicUsize = AtomicUsize::new(0);
    let ids = Vec::from_iter((0..IDS).map(RowId));
    let logs = Logs(std::array::from_fn(|shard| {
        let is_here = |id: &RowId| id.shard(ShardSalt::of_table("t"), SHARDS as u32).0 as usize == shard;
        ids.iter().copied().filter(is_here).cycle().take(ENTRIES).map(|id| (id, false)).collect()
    }));
    let folder = tempfile::tempdir().unwrap();
    let url = folder.path().to_str().unwrap();
    let location = Location::open(url).unwrap();
    logs.export(&location, None, [5; SHARDS]);
    // Two copies of the cluster have gone their own ways since.
    let [first, second] = [1, 2].map(|number| {
        let path = logs.export(&location, Some((number, [5; SHARDS])), [number as usize * 50; SHARDS]);
        let mut index = ExportIndex::read(&location, path.rsplit_once('/').unwrap().1).unwrap();
        let mut lineage = Lineage::default();
        lineage.add(LogIndex(6), Mark(number));
        index.cursor.lineages = vec![lineage; SHARDS];
        std::fs::write(&path, index.text()).unwrap();
        path
    });
    let reader = Export::open(url, url, &Default::default(), || false).unwrap().guarded_by(|step| {
        // The first step looks at the cursor, and the second changes the rows.
        if STEPS.fetch_add(1, Relaxed) == 1 {
            let (reader, first) = RIVAL.get().unwrap();
            reader.apply(first, || false).unwrap();
        }
        step();
    });
    let (reader, _) = RIVAL.get_or_init(|| (reader, first));
    let refused = reader.apply(&second, || false);
    assert!(matches!(refused, Err(Error::Refused(Cause::Delta { fault: DeltaFault::Foreign, .. }))));
    let expected = BTreeMap::from_iter((0..SHARDS).flat_map(|shard| logs.rows_at(shard, 50)));
    let mut values = vec![f32::NAN; ids.len()];
    reader.table().lookup(&ids, &mut values).unwrap();
    assert_eq!(values, Vec::from_iter(expected.into_values()));
}
