//! Whatever a server answers, a host that is in the middle of its steps does not crash or hang.
#![no_main]

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_cache::{Call, Control, Gradients, Handle, Outcome, PendingCall, Rank};
use embank_fuzz::{Host, catalog, seed, values};
use embank_rows::{Batch, RowId, ShardId, Version};
use embank_shard::{Listener, LogEntry, Round, Shard};
use embank_wire::{
    Claim, FoundRows, History, Landmark, RowMarks, News, Reply, ReplyBody, Request, RequestBody, TableNews,
};

/// Raw bytes almost never get a host far, so a real shard answers in between.
#[derive(serde::Serialize, serde::Deserialize)]
enum Input {
    Honest,
    /// The honest answer to a read, but with these rows.
    Rows(FoundRows),
    /// The same, with this count of rounds and these exceptions.
    Clocks(u64, Vec<TableNews>),
    Raw(ReplyBody),
    Wait(u8),
    Reconnect,
    /// The trainer gives up on its call, and makes this one next.
    Call(u8),
    /// The honest answer to a read, but with these marks.
    Peeked(RowMarks),
    /// The honest answer, as of this entry and with this news.
    News(Landmark, News),
}

/// The first three make a training loop.
fn call(kind: u8, step: u64) -> Call {
    let batch = |step: u64| Arc::new(Batch::new(&[RowId(0), RowId(1 + step % 3)]));
    let batches = |step| vec![(Handle(0), batch(step))];
    match kind % 9 {
        0 => Call::Prefetch { batches: batches(step + 2), steps_ahead: 2 },
        1 => Call::Lookup(batches(step)),
        2 => Call::Step(vec![Gradients::new(Handle(0), batch(step), vec![1.0; 2], 0.1).unwrap()]),
        3 => Call::Read(batches(step)),
        4 => Control::Flush(None).into(),
        5 => Control::Settle.into(),
        6 => Control::Evict(vec![Handle(0)]).into(),
        7 => Control::Leave.into(),
        _ => Control::Claim(vec![(Handle(0), Claim::None)]).into(),
    }
}

/// Each part is a round of its own, so a forecast overlaps only with itself.
fn answer(shard: &mut Shard, Request { body, tables, heard, .. }: Request) -> Option<ReplyBody> {
    let subject = body.subject();
    let entry = match body {
        RequestBody::Read(read) => {
            return shard.read(&read, &Listener { tables, heard }, None).ok().map(ReplyBody::Rows);
        }
        RequestBody::Open(_) => LogEntry::Open,
        RequestBody::Close(writer) => LogEntry::Close { writer },
        RequestBody::Push(push, _) => match push.tag.as_ref().map(|tag| tag.step) {
            Some(step) => LogEntry::Round(Round::new(Some(step), 1, vec![push], shard.catalog())),
            None => LogEntry::Push(push),
        },
    };
    shard.check(&entry).ok()?;
    shard.apply(shard.applied().next(), &entry);
    shard.reply(History(0), subject, shard.applied()).ok()
}

/// For each kind of job and each wire, a training loop. One of its answers has no rows, and another no marks.
fn write_seeds() {
    for kind in 0..16 {
        let honest = || std::iter::repeat_with(|| Input::Honest).take(20 + usize::from(kind));
        let (rows, marks) = (Input::Rows(FoundRows::default()), Input::Peeked(RowMarks::default()));
        let inputs = honest().chain([marks]).chain(honest()).chain([rows]).chain(honest());
        seed("replies", &format!("loop-{kind}"), &[kind, kind / 4], inputs);
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |data: &[u8]| {
    let Some((&[kind, table], data)) = data.split_first_chunk() else { return };
    let (mut host, mut shard) = (Host::new(kind, 1, 1), embank_fuzz::shard());
    let open = Call::from(Control::Open {
        table: catalog().tables.swap_remove(usize::from(table % 4)),
        history: History(0),
    });
    let (mut pending, mut next, mut step) = (PendingCall::new(host.now, Rank(0), open), 0, 0);
    for input in values(data) {
        if let Poll::Ready(outcome) = host.poll(&mut pending) {
            match outcome {
                Ok(Outcome::Rows(rows)) => {
                    assert_eq!(rows[0].values().len(), 2);
                    rows[0].copy_versions_to(&mut [Version(0); 2]);
                }
                Ok(Outcome::Accepted { .. }) => step += 1,
                _ => {}
            }
            (pending, next) = (PendingCall::new(host.now, Rank(0), call(next, step)), (next + 1) % 3);
        }
        let mut honest =
            || (!host.requests.is_empty()).then(|| answer(&mut shard, host.requests.remove(0)))?;
        let (mut reply, mut at, mut news) = (None, Landmark::default(), News::default());
        match input {
            Input::Honest => reply = honest(),
            Input::Rows(found) => {
                reply = honest();
                if let Some(ReplyBody::Rows(rows)) = &mut reply {
                    rows.found = found;
                }
            }
            Input::Peeked(marks) => {
                reply = honest();
                if let Some(ReplyBody::Rows(rows)) = &mut reply {
                    rows.peeked = marks;
                }
            }
            Input::Clocks(rounds, changed) => {
                reply = honest();
                if let Some(ReplyBody::Rows(rows)) = &mut reply {
                    (rows.rounds, rows.changed) = (rounds, changed);
                }
            }
            Input::News(landmark, told) => (reply, at, news) = (honest(), landmark, told),
            Input::Raw(body) => reply = Some(body),
            Input::Wait(time) => host.now = host.now + Duration::from_millis(time.into()) * u32::from(time),
            Input::Reconnect => host.lane.handle_link(ShardId(0), true),
            Input::Call(kind) => {
                let other = PendingCall::new(host.now, Rank(0), call(kind, step));
                host.group.cancel(std::mem::replace(&mut pending, other));
            }
        }
        if let Some(body) = reply {
            host.lane.handle_reply(host.now, Reply { shard: ShardId(0), body, at, news });
        }
        host.run();
    }
});
