//! Whatever trainers send and put in their shared memory, their agent's cache neither crashes nor breaks an invariant.
#![no_main]

use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use embank_cache::{Call, Gradients, Handle, Outcome, PendingCall, Rank};
use embank_client::agent::protocol::{Hello, Part, Request};
use embank_client::agent::service::Service;
use embank_client::session::{Answer, Floats, Operand, Operation, Session};
use embank_fuzz::{Host, catalog, values};
use embank_wire::{Error, History, Reply, Result};

/// A trainer of a host whose shards answer only when the input says so. A call that would wait is given up at once.
struct Trainer(Arc<Mutex<Host>>, Rank);

#[repr(align(64))]
struct Memory([u8; 1024]);

#[derive(serde::Deserialize)]
enum Input {
    /// Raw bytes seldom make a whole call, so this one has only its operation and the shapes of its parts to choose.
    Call(u8, Operation, Vec<(u8, u8)>),
    Request(u8, Request),
    Scribble(u16, u8),
    Departure(u8),
    Reply(Reply),
}

impl Session for Trainer {
    fn call(&self, operation: &Operation, operands: &mut [Operand<'_>], _: Duration) -> Result<Answer> {
        let host = &mut *self.0.lock().unwrap();
        host.now = host.now + Duration::from_millis(3);
        let batches = || operands.iter().map(|it| (it.table, it.batch.clone())).collect();
        let gradients = |it: &Operand| match it.floats {
            Floats::Gradients { values, lr } => {
                Ok(Gradients::new(it.table, it.batch.clone(), values.to_vec(), lr)?)
            }
            _ => Err(Error::Closed),
        };
        let call = match operation.clone() {
            Operation::Open { table, history } => {
                table.spec.check().and_then(|()| table.staleness.check())?;
                Call::Open { table, history }
            }
            Operation::Prefetch { steps_ahead } => Call::Prefetch { batches: batches(), steps_ahead },
            Operation::Lookup => Call::Lookup(batches()),
            Operation::Read => Call::Read(batches()),
            Operation::Step => Call::Step(operands.iter().map(gradients).collect::<Result<_>>()?),
            Operation::Flush(tables) => Call::Flush(tables),
            Operation::Evict(tables) => Call::Evict(tables),
            Operation::Settle => Call::Settle,
            Operation::Abandon { table, successor } => Call::Abandon { table, successor },
            Operation::Close => Call::Leave,
            _ => return Ok(Answer::Done),
        };
        let mut pending = PendingCall::new(host.now, self.1, call);
        let Poll::Ready(outcome) = host.poll(&mut pending) else {
            host.group.cancel(pending);
            return Err(Error::Interrupted);
        };
        match outcome? {
            Outcome::Opened(handle) => return Ok(Answer::Opened(handle)),
            Outcome::Rows(fetched) => {
                for (rows, operand) in fetched.iter().zip(operands) {
                    if let Floats::Rows { values, versions } = &mut operand.floats {
                        rows.copy_to(values, versions.as_deref_mut());
                    }
                }
            }
            Outcome::Done | Outcome::Accepted { .. } => {}
        }
        Ok(Answer::Done)
    }
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let _ = postcard::from_bytes::<Hello>(data);
    let Some((&kind, data)) = data.split_first() else { return };
    let host = Arc::new(Mutex::new(Host::new(kind, 2, 2)));
    let trainers = [0, 1].map(|rank| Service::new(Trainer(host.clone(), Rank(rank))));

    // It starts as valid batches of up to eight rows, so that short inputs get past the checks.
    let mut memory = Memory([0; 1024]);
    for (part, row) in (0..4).flat_map(|part| (0..8).map(move |row| (256 * part, row))) {
        (memory.0[part + 8 * row], memory.0[part + 64 + 4 * row]) = (row as u8, 1);
    }
    for (trainer, table) in trainers.iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let open = Operation::Open { table: catalog().tables.swap_remove(table), history: History(0) };
        trainer.call(&open, &[], Duration::ZERO, &mut []).unwrap();
    }
    for input in values(data) {
        let (trainer, operation, parts) = match input {
            Input::Call(trainer, operation, shapes) => {
                let lr = matches!(operation, Operation::Step).then_some(0.1);
                let part = |(table, rows): (u8, u8)| Part {
                    table: Handle((table % 4).into()),
                    rows: rows.into(),
                    lr,
                };
                (trainer, operation, shapes.into_iter().map(part).collect())
            }
            Input::Request(trainer, Request::Call { operation, parts, .. }) => (trainer, operation, parts),
            other => {
                let host = &mut *host.lock().unwrap();
                match other {
                    Input::Scribble(at, byte) => memory.0[usize::from(at) % 1024] = byte,
                    Input::Departure(rank) => host.group.handle_departure(host.now, Rank((rank % 2).into())),
                    Input::Reply(reply) => host.partition.handle_reply(host.now, reply),
                    Input::Call(..) | Input::Request(..) => {}
                }
                host.run();
                continue;
            }
        };
        let _ = trainers[usize::from(trainer) % 2].call(&operation, &parts, Duration::ZERO, &mut memory.0);
    }
});
