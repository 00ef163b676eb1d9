//! The row store against hashbrown over a plain vector: `cargo bench -p embank-store --bench index [ROWS]`.
//!
//! Rows have 64 floats and an accumulator. Ids are uniform, so nearly every access misses the caches.

use std::hint::black_box;
use std::time::{Duration, Instant};

use embank_rows::{RowId, mix, prefetch};
use embank_store::RowStore;

const FLOATS: usize = 65;
const BATCH: usize = 2048;
const READS: u64 = 10_000_000;

trait Rows {
    fn insert(&mut self, ids: &[RowId]);
    fn gather(&self, ids: &[RowId], out: &mut Vec<f32>);
}

impl Rows for RowStore {
    fn insert(&mut self, ids: &[RowId]) {
        let probe = self.probe(ids.iter().copied());
        for (place, &id) in ids.iter().enumerate() {
            let (slot, _) = self.find_or_insert(&probe, place, id);
            self.row_mut(slot).words.fill(1);
        }
    }

    fn gather(&self, ids: &[RowId], out: &mut Vec<f32>) {
        let probe = self.probe(ids.iter().copied());
        let slots = ids.iter().enumerate().filter_map(|(place, &id)| self.find(&probe, place, id));
        slots.for_each(|slot| out.extend_from_slice(zerocopy::transmute_ref!(self.row(slot).words)));
    }
}

/// The same counts beside each row, but the id only in the map.
type PlainRow = ([u32; 7], [f32; FLOATS]);

/// With `two_passes`, as much batching as a library's map allows: all slots first, then rows with prefetch.
#[derive(Default)]
struct Hashbrown {
    slots: hashbrown::HashMap<RowId, u32>,
    rows: Vec<PlainRow>,
    two_passes: bool,
}

impl Rows for Hashbrown {
    fn insert(&mut self, ids: &[RowId]) {
        for &id in ids {
            self.slots.insert(id, self.rows.len() as u32);
            self.rows.push(([0; 7], [1.0; FLOATS]));
        }
    }

    fn gather(&self, ids: &[RowId], out: &mut Vec<f32>) {
        let rows = ids.iter().filter_map(|id| self.slots.get(id)).map(|&slot| &self.rows[slot as usize].1);
        if !self.two_passes {
            return rows.for_each(|row| out.extend_from_slice(row));
        }
        let rows: Vec<_> = rows.collect();
        for (place, row) in rows.iter().enumerate() {
            rows.get(place + 12).inspect(|ahead| prefetch(&ahead[..]));
            out.extend_from_slice(*row);
        }
    }
}

fn main() {
    let rows = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(20_000_000);
    println!(
        "{rows} rows              insert ns  longest batch ms  hit ns  miss ns  bytes a row (most, last)"
    );
    measure("embank", RowStore::new(FLOATS, 1), rows);
    measure("hashbrown", Hashbrown::default(), rows);
    measure("hashbrown, two passes", Hashbrown { two_passes: true, ..Hashbrown::default() }, rows);
}

fn measure(name: &str, mut store: impl Rows, rows: u64) {
    let before = resident_bytes();
    let (mut inserting, mut longest, mut most_bytes) = (Duration::ZERO, Duration::ZERO, 0.0f64);
    for start in (0..rows).step_by(BATCH) {
        let ids: Vec<_> = (start..rows).take(BATCH).map(|n| RowId(mix(n))).collect();
        let began = Instant::now();
        store.insert(&ids);
        (inserting, longest) = (inserting + began.elapsed(), longest.max(began.elapsed()));
        if start > rows / 4 {
            most_bytes = most_bytes.max((resident_bytes() - before) / start as f64);
        }
    }
    let [hit, miss] = [0, rows].map(|first| {
        let ids: Vec<_> = (0..READS).map(|n| RowId(mix(first + mix(n) % rows))).collect();
        let (mut out, began) = (Vec::new(), Instant::now());
        for batch in ids.chunks(BATCH) {
            out.clear();
            store.gather(batch, black_box(&mut out));
        }
        began.elapsed().as_nanos() as f64 / READS as f64
    });
    let (insert, longest) = (inserting.as_nanos() as f64 / rows as f64, longest.as_secs_f64() * 1e3);
    let bytes = (resident_bytes() - before) / rows as f64;
    println!("{name:24} {insert:12.0} {longest:17.1} {hit:7.1} {miss:8.1} {most_bytes:12.1} {bytes:6.1}");
}

fn resident_bytes() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("this benchmark needs Linux");
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
    kibibytes.and_then(|it| it.parse::<f64>().ok()).expect("Linux reports it") * 1024.0
}
