//! Whatever trainers send and put in their shared memory, their agent's cache neither crashes nor breaks an invariant.
#![no_main]

use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use embank_cache::{Arena, Control, FetchedRows, Handle, Objection, PendingCall, Rank};
use embank_client::agent::loans::{Loans, Place, Transfer};
use embank_client::agent::protocol::{Hello, Part, Payload, Request};
use embank_client::agent::service::Service;
use embank_client::session::{Answer, Calls, Given, Operation};
use embank_fuzz::{Host, catalog, seed, values};
use embank_wire::{Error, History, Reply, Result};
use memmap2::{MmapMut, MmapRaw};

/// Small enough for calls to use it up.
const MEMORY_BYTES: usize = 4096;

/// A trainer of a host whose shards answer only when the input says so. A call that would wait is given up at once.
struct Trainer(Arc<Mutex<Host>>, Rank);

#[derive(serde::Serialize, serde::Deserialize)]
enum Input {
    /// Raw bytes seldom make a whole call, so this one has only its operation and the shapes of its parts to choose.
    Call(u8, Operation, Vec<(u8, u8)>),
    Request(u8, Request),
    Scribble(u16, u8),
    Departure(u8),
    Reply(Reply),
}

impl Calls for Trainer {
    fn make(&self, operation: &Operation, given: Given, _: Duration) -> Result<(Answer, Vec<FetchedRows>)> {
        let host = &mut *self.0.lock().unwrap();
        host.now = host.now + Duration::from_millis(3);
        let Some(call) = operation.to_call(given)? else { return Ok((Answer::Done, Vec::new())) };
        let mut pending = PendingCall::new(host.now, self.1, call);
        let Poll::Ready(outcome) = host.poll(&mut pending) else {
            host.group.cancel(pending);
            return Err(Error::Interrupted);
        };
        outcome.map(Answer::with_rows)
    }
}

/// A trainer's own mapping of the memory that it shares with its agent, and the agent's.
fn shared_memory() -> (MmapMut, Arena) {
    let file = tempfile::tempfile().unwrap();
    file.set_len(MEMORY_BYTES as u64).unwrap();
    // SAFETY: nothing else has the file, and the fuzzer writes to it only between calls.
    (unsafe { MmapMut::map_mut(&file) }.unwrap(), Arena::shared(MmapRaw::map_raw(&file).unwrap()))
}

/// Its ids lie at the start of the trainer's memory, all of which it lends.
fn call(operation: Operation, parts: Vec<Part>) -> Request {
    let transfer = Transfer { lent: vec![(0, 0..MEMORY_BYTES / 4)], returned: (0..64).collect() };
    Request::Call {
        operation,
        parts,
        ids: Place::default(),
        moves: Vec::new(),
        transfer,
        timeout: Duration::ZERO,
    }
}

fn write_seeds() {
    let both = |operation: fn() -> Operation, rows| {
        [0, 1].map(|trainer| Input::Call(trainer, operation(), vec![(0, rows), (1, 2)]))
    };
    for kind in 0..4 {
        // The shapes differ from step to step, and the last do not fit in the shared memory.
        let steps = [3, 7, 255].into_iter().flat_map(|rows| {
            [
                both(|| Operation::Prefetch { steps_ahead: 2 }, rows),
                both(|| Operation::Lookup, rows),
                both(|| Operation::Step(Objection::None, None, None, Default::default()), rows),
            ]
        });
        seed(
            "agent",
            &format!("steps-{kind}"),
            &[kind],
            steps.flatten().chain([Input::Scribble(4, 0), Input::Departure(1)]),
        );
    }
    let part = Part { table: Handle(0), rows: 7, payload: Payload::Versions };
    let requests = [
        call(Operation::Read, vec![part]),
        call(Operation::Close(embank_client::Departure::Orderly), Vec::new()),
    ];
    seed("agent", "whole-requests", &[1], requests.map(|it| Input::Request(0, it)));
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |data: &[u8]| {
    let _ = postcard::from_bytes::<Hello>(data);
    let Some((&kind, data)) = data.split_first() else { return };
    let host = Arc::new(Mutex::new(Host::new(kind, 2, 2)));
    let mut trainers = [0, 1].map(Rank).map(|rank| {
        let (mut memory, arena) = shared_memory();
        // Any stretch of it is both ids and their counts, so that short inputs get past the checks.
        (0..).zip(memory.chunks_mut(4)).for_each(|(word, bytes): (u32, _)| bytes[0] = 1 + (word % 13) as u8);
        let rows = Arc::new(shared_memory().1);
        host.lock().unwrap().group.set_arena(rank, rows.clone());
        let service = Service::new(Trainer(host.clone(), rank), Loans::new(rows, Arc::new(arena)));
        for table in catalog().tables.drain(..2) {
            let open = call(Operation::Control(Control::Open { table, history: History(0) }), Vec::new());
            service.serve(&open).unwrap().answer.unwrap();
        }
        (service, memory)
    });
    for input in values(data) {
        let (trainer, request) = match input {
            Input::Call(trainer, operation, shapes) => {
                let payload = match operation {
                    Operation::Step(..) | Operation::Overwrite => {
                        Payload::Gradients { at: Place::default(), lr: 0.1, scale: 1.0, looked_up: None, carried: None }
                    }
                    _ => Payload::Versions,
                };
                let part = |(table, rows): (u8, u8)| Part {
                    table: Handle((table % 4).into()),
                    rows: rows.into(),
                    payload,
                };
                (trainer, call(operation, shapes.into_iter().map(part).collect()))
            }
            Input::Request(trainer, request) => (trainer, request),
            other => {
                let host = &mut *host.lock().unwrap();
                match other {
                    Input::Scribble(at, byte) => {
                        let at = usize::from(at);
                        trainers[at / MEMORY_BYTES % 2].1[at % MEMORY_BYTES] = byte;
                    }
                    Input::Departure(rank) => host.group.handle_departure(host.now, Rank((rank % 2).into())),
                    Input::Reply(reply) => host.lane.handle_reply(host.now, reply),
                    Input::Call(..) | Input::Request(..) => {}
                }
                host.run();
                continue;
            }
        };
        let (service, _) = &mut trainers[usize::from(trainer) % 2];
        service.serve(&request);
    }
});
