//! Whatever trainers send and put in their shared memory, their agent's cache neither crashes nor breaks an invariant.
#![no_main]

use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use embank_agent::protocol::{Hello, Request};
use embank_agent::service::Service;
use embank_cache::CacheConfig;
use embank_client::{Counts, Session, Source, Wanted};
use embank_fuzz::{catalog, values};
use embank_host::{
    Flush, Gradients, Handle, Host, HostConfig, Lookup, Output, Signal, Step, Threads, TrainerId,
};
use embank_rows::{Batch, ShardId, TableId, TableSpec};
use embank_wire::{Error, History, Result, Staleness, TableInfo, Time};

/// A trainer of a host whose shards never answer. A call that would wait is given up at once.
struct Trainer(Arc<Mutex<(Host, Time)>>, TrainerId);

#[repr(align(64))]
struct Memory([u8; 1024]);

impl Trainer {
    fn call<T>(&self, call: impl FnOnce(&mut Host, Time, TrainerId) -> T) -> T {
        let (host, now) = &mut *self.0.lock().unwrap();
        *now = *now + Duration::from_millis(3);
        let result = call(host, *now, self.1);
        host.advance(*now);
        host.poll_requests(*now, |_, _, _| {});
        host.check_invariants();
        result
    }
}

fn at_once<T>(polled: Poll<Result<T>>) -> Result<()> {
    if let Poll::Ready(result) = polled { result.map(drop) } else { Err(Error::Interrupted) }
}

impl Session for Trainer {
    fn open(&self, name: &str, _: TableSpec, _: Option<Staleness>) -> Result<(Handle, TableInfo)> {
        let table = catalog().tables.swap_remove(name.len() % 4);
        Ok((self.call(|host, now, me| host.open(now, me, &table, History(0)))?, table))
    }

    fn signal(&self, signal: Signal) -> Result<u64> {
        Ok(self.call(|host, now, me| host.signal(now, me, signal)))
    }

    fn prefetch(&self, wanted: &[(Handle, Arc<Batch>)]) -> Result<()> {
        self.call(|host, now, me| host.prefetch(now, me, wanted))
    }

    fn fetch(&self, source: Source, wanted: &mut [Wanted<'_>]) -> Result<()> {
        let batches = Vec::from_iter(wanted.iter().map(|it| (it.table, it.batch.clone())));
        let outputs =
            wanted.iter_mut().map(|it| Output { values: it.values, versions: it.versions.as_deref_mut() });
        let outputs = &mut Vec::from_iter(outputs);
        self.call(|host, now, me| {
            if source == Source::Shards {
                let mut read = host.begin_read(now, me, &batches)?;
                let result = at_once(host.poll_read(&mut read, outputs));
                host.cancel_read(read);
                return result;
            }
            let mut lookup = Lookup::new(now, me, batches);
            at_once(host.poll_lookup(now, &mut lookup, outputs)).inspect_err(|_| host.cancel_lookup(lookup))
        })
    }

    fn update(&self, gradients: Vec<Gradients<'_>>, loss: Option<f32>, step: Option<u64>) -> Result<()> {
        let mut step = Step::new(gradients, loss, step, &Threads::new(1))?;
        self.call(|host, now, me| at_once(host.poll_update(now, me, &mut step)))
    }

    fn flush(&self, tables: Option<Vec<Handle>>) -> Result<()> {
        self.call(|host, now, me| {
            let tables = tables.map_or_else(|| host.tables_to_flush(me), Ok)?;
            at_once(host.poll_flush(now, &mut Flush::new(me, tables)))
        })
    }

    fn handle_dropped(&self, table: TableId) -> Result<()> {
        self.call(|host, _, me| host.handle_dropped(me, table));
        Ok(())
    }

    fn forget_if_superseded(&self, table: Handle, successor: Handle) {
        self.call(|host, _, me| host.is_superseded(table, successor).then(|| host.abandon(me, table)));
    }

    fn updates_settled(&self, table: Handle) -> u64 {
        self.call(|host, _, me| host.updates_settled(me, table))
    }

    fn counts(&self, table: Option<Handle>) -> Counts {
        self.call(|host, _, me| table.map(|table| (host.stats(me, table), host.total(table))));
        Counts::default()
    }

    fn close(&self, _: Duration) -> Result<()> {
        self.call(|host, _, me| host.handles(me).into_iter().for_each(|table| drop(host.abandon(me, table))));
        Ok(())
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let _ = postcard::from_bytes::<Hello>(data);
    let (cache, timeout) =
        (CacheConfig { bytes: 1 << 16, ..CacheConfig::default() }, Duration::from_millis(20));
    let mut threads = Threads::new(2);
    threads.rows_a_partition = 2;
    let config = HostConfig { cache, step_timeout: timeout, full_timeout: timeout };
    let mut host = Host::new(config, 2, Arc::new(threads), 0);
    (0..2).for_each(|shard| host.handle_link(Time(0), ShardId(shard), true));
    let ids = [(); 3].map(|()| host.join());
    let host = Arc::new(Mutex::new((host, Time(0))));
    let trainers = ids.map(|id| Service::new(Trainer(host.clone(), id)));

    // It starts as valid batches of up to eight rows, so that short inputs get past the checks.
    let mut memory = Memory([0; 1024]);
    for (part, row) in (0..4).flat_map(|part| (0..8).map(move |row| (256 * part, row))) {
        (memory.0[part + 8 * row], memory.0[part + 64 + 4 * row]) = (row as u8, 1);
    }
    let TableInfo { spec, staleness, .. } = catalog().tables[0];
    for (trainer, name) in trainers.iter().zip(["", "", "a"]) {
        trainer
            .respond(&Request::Open { name: name.into(), spec, staleness: Some(staleness).into() }, &mut []);
    }
    for (trainer, request, scribbles) in values::<(u8, Request, Vec<(u16, u8)>)>(data) {
        scribbles.into_iter().for_each(|(at, byte)| memory.0[usize::from(at) % 1024] = byte);
        trainers[usize::from(trainer) % 3].respond(&request, &mut memory.0);
    }
});
