//! What a step of many hosts costs one shard: `cargo bench -p embank-shard --bench fan_in [HOSTS [TABLES [ROWS [STRIDE]]]]`.
//!
//! Each host pushes and reads so many compact rows of tables of four widths, whose ids follow Zipf's law. With a
//! stride, each round ends a window, and its hosts nominate their next rows.

use std::hint::black_box;
use std::time::Instant;

use embank_rows::{Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec, mix};
use embank_shard::{LogEntry, Shard, ShardConfig};
use embank_wire::{
    Catalog, Contents, Nominees, Part, Push, PushedRow, PushedRowsBuilder, Rates, Read, ReadKind, RoundTag,
    Sequence, Shape, Step, Stride, TableInfo, WantedRowsBuilder, WindowPart, WriterId,
};

const WIDTHS: [usize; 4] = [16, 32, 64, 128];
const STEPS: u64 = 200;

fn main() {
    let mut given = std::env::args().filter_map(|arg| arg.parse().ok());
    let [hosts, tables, rows]: [u64; 3] = [250, 800, 48].map(|usual| given.next().unwrap_or(usual));
    let stride = given.next().map(|steps| Stride::try_from(steps as u32).expect("it is 2, 4, 8 or 16"));
    let mut shard = shard_of(tables);
    let first_writer = shard.applied().0 + 1;
    (0..hosts).for_each(|_| _ = shard.apply(shard.applied().next(), &LogEntry::Open));

    let (mut pushed, mut wanted) = (PushedRowsBuilder::default(), WantedRowsBuilder::default());
    let mut spent = [const { Vec::new() }; 5];
    for step in 0..STEPS {
        let keys = Vec::from_iter((0..hosts).map(|host| draw(step * hosts + host, tables, rows)));
        let push = |(keys, host): (&Vec<_>, u64)| {
            for_each_block(keys, |shape, keys| {
                pushed.begin_block(shape, Contents::Updates, keys.len(), &Default::default());
                for &(_, table, id) in keys {
                    let noise = mix(id.0 ^ mix(step * hosts + host));
                    let gradient: [f32; 128] =
                        std::array::from_fn(|it| mix(noise ^ it as u64) as i8 as f32 / 1e4);
                    pushed.begin_table(table, 0.02, 0);
                    pushed.add(PushedRow { id, updates: 1, occurrences: 1 }, &gradient[..shape.dim], noise);
                }
            });
            let (writer, sequence) = (WriterId(first_writer + host), Sequence(step + 1));
            let mut tag = RoundTag { hosts: hosts as u32, rates: Rates::all(0.02), ..RoundTag::default() };
            if let Some(stride) = stride {
                let coming = draw((step + 2) * hosts + host, tables, rows);
                let list = coming.iter().map(|&(_, table, id)| (table, id)).collect();
                let nominees = Nominees::new(list, coming.iter().map(|_| 1), true);
                let window = WindowPart { trained_steps: stride.into(), nominees, ..WindowPart::default() };
                (tag.part, tag.window) = (Part::Window { stride }, Some(Box::new(window)));
            }
            Push { writer, sequence, tag: Some(tag), rows: pushed.finish(), ..Push::default() }
        };
        let pushes = Vec::from_iter(keys.iter().zip(0..).map(push));
        let read = |keys: &Vec<_>| {
            for_each_block(keys, |shape, keys| {
                wanted.begin_block(shape);
                keys.iter().for_each(|&(_, table, id)| wanted.add_id(table, id));
            });
            Read {
                kind: ReadKind::Current { step: Step(step + 1) },
                rows: wanted.finish(),
                ..Read::default()
            }
        };
        let reads = Vec::from_iter(keys.iter().map(read));

        timed(&mut spent[0], || {
            pushes.iter().for_each(|it| shard.check_push(it).expect("the push is sound"))
        });
        let close = || LogEntry::Round(shard.round_of(Some(Step(step)), hosts as u32, pushes)).encode();
        let payload = timed(&mut spent[1], close);
        let entry = timed(&mut spent[2], || LogEntry::decode(&payload)).expect("the payload is sound");
        timed(&mut spent[3], || shard.apply(shard.applied().next(), &entry));
        let answer =
            |read| drop(black_box(shard.read(read, &Default::default(), None).expect("it is sound")));
        timed(&mut spent[4], || reads.iter().for_each(answer));
    }
    println!("{hosts} hosts with {rows} rows each of {tables} tables, in ns a row of the median step:");
    for (name, mut spent) in ["check", "close", "decode", "apply", "read"].into_iter().zip(spent) {
        spent.sort_by(f64::total_cmp);
        println!("{name:8} {:6.1}", spent[spent.len() / 2] / (hosts * rows) as f64);
    }
}

fn shard_of(tables: u64) -> Shard {
    let optimizer =
        Optimizer::RowwiseAdagrad { lr: 0.02, eps: 1e-10, initial_accumulator: 0.0, weight_decay: 0.0 };
    let table = |number: u64| {
        let (dim, init) = (WIDTHS[number as usize % 4], Init::Normal { mean: 0.0, std: 0.01, seed: number });
        TableInfo::new(TableId(number as u32 + 1), format!("{number}"), TableSpec::new(dim, optimizer, init))
    };
    let catalog = Catalog { revision: 1, tables: (0..tables).map(table).collect(), ..Catalog::default() };
    let mut shard = Shard::new(ShardConfig::new(ShardId(0), 1, 1));
    shard.apply(shard.applied().next(), &LogEntry::Catalog(catalog));
    shard
}

/// A row's width, table and id.
type Key = (usize, TableId, RowId);

/// In order.
fn draw(seed: u64, tables: u64, rows: u64) -> Vec<Key> {
    let key = |number| {
        let id = (mix(mix(seed) ^ number) as f64 / u64::MAX as f64 * 14.0).exp() as u64;
        (WIDTHS[(id % tables % 4) as usize], TableId((id % tables) as u32 + 1), RowId(id))
    };
    let mut keys = std::collections::BTreeSet::new();
    (0..).map(key).find(|&key| keys.insert(key) && keys.len() as u64 == rows);
    keys.into_iter().collect()
}

fn for_each_block(keys: &[Key], mut add: impl FnMut(Shape, &[Key])) {
    for keys in keys.chunk_by(|a, b| a.0 == b.0) {
        add(Shape { format: Format::Compact, dim: keys[0].0, state_floats: 1 }, keys);
    }
}

fn timed<T>(spent_ns: &mut Vec<f64>, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = black_box(work());
    spent_ns.push(began.elapsed().as_nanos() as f64);
    result
}
