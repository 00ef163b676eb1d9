//! Reads. A deposed primary cannot commit, but it could still answer with stale rows, so every read
//! needs the lease, or else the backup's word from after the read arrived.

use std::collections::VecDeque;
use std::time::Duration;

use embank_planted::planted;
use embank_shard::{Shard, WriterState};
use embank_wire::{LogIndex, Read, Refusal, ReplyBody, Sequence, Time};

use crate::Core;
use crate::caller::{Caller, HOLD_TIMEOUTS};
use crate::interface::ReserveReply;
use crate::primary::Primary;

/// How soon a read that found no room for its reply asks again.
const REPLY_ROOM_POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Reads {
    /// In order of arrival.
    held: VecDeque<HeldRead>,
    pub held_bytes: usize,
    /// The last read that needed the backup's word.
    pub unconfirmed: u64,
    last_pass: Option<Pass>,
}

/// What the held reads were waiting for when they were last looked at. Until some of that changes, only newer
/// reads can be answered. Every request causes a pass, and a large job has thousands of reads waiting.
#[derive(Clone, Copy)]
struct Pass {
    last_read: u64,
    applied: LogIndex,
    has_lease: bool,
    first_unconfirmed: Option<u64>,
}

struct HeldRead {
    number: u64,
    caller: Caller,
    read: Read,
    bytes: usize,
    until: Time,
}

impl Reads {
    pub fn hold(&mut self, caller: Caller, bytes: usize, read: Read, core: &mut Core) {
        if self.held_bytes > core.queue_limit(core.config.held_bytes) {
            return caller.refuse(Refusal::Busy, &mut core.out);
        }
        core.reads += 1;
        self.held_bytes += bytes;
        let until = core.now + core.settings.failure_timeout * HOLD_TIMEOUTS;
        self.held.push_back(HeldRead { number: core.reads, caller, read, bytes, until });
    }

    /// Answers every read that need not wait. None waits behind another.
    pub fn answer(&mut self, primary: &Primary, reserve_reply: ReserveReply<'_>, core: &mut Core) {
        let has_lease = primary.has_lease(core);
        planted!(Bug::NoLease, let has_lease = true);
        let Some(shard) = core.state.shard() else { return };
        let applied = shard.applied();
        let unchanged = self.last_pass.filter(|pass| {
            (pass.applied, pass.has_lease) == (applied, has_lease)
                && pass.first_unconfirmed.is_none_or(|read| !primary.has_confirmed(read))
        });
        let (last_read, mut first_unconfirmed) =
            unchanged.map_or((0, None), |pass| (pass.last_read, pass.first_unconfirmed));
        let mut reads = self.held.split_off(self.held.partition_point(|read| read.number <= last_read));
        let mut lacks_room = false;
        reads.retain(|HeldRead { number, caller, read, bytes, .. }| {
            let Caller::Worker { connection, target, history, .. } = *caller else { return false };
            if (read.confirm || !has_lease) && !primary.has_confirmed(*number) {
                self.unconfirmed = self.unconfirmed.max(*number);
                first_unconfirmed.get_or_insert(*number);
                return true;
            }
            if awaits_pushes(shard, read) {
                return true;
            }
            if !reserve_reply(connection, shard.max_reply_bytes(target.table, read)) {
                core.wake = core.wake.min(core.now + REPLY_ROOM_POLL_INTERVAL);
                lacks_room = true;
                return true;
            }
            match shard.check_history(history).and_then(|()| shard.read(target.table, read)) {
                // The worker has seen a newer catalog, which is on its way here.
                Err(Refusal::Busy) => return true,
                Err(refusal) => caller.refuse(refusal, &mut core.out),
                Ok(rows) => {
                    core.out.stats.reads += 1;
                    core.out.stats.rows_read += read.rows.ids().len() as u64;
                    caller.answer(ReplyBody::Rows(rows), &mut core.out);
                }
            }
            self.held_bytes -= bytes;
            false
        });
        self.held.append(&mut reads);
        // Nothing tells us when there is room again.
        self.last_pass =
            (!lacks_room).then_some(Pass { last_read: core.reads, applied, has_lease, first_unconfirmed });
    }

    pub fn give_up_overdue(&mut self, core: &mut Core) {
        while let Some(read) = self.held.pop_front_if(|read| read.until <= core.now) {
            self.held_bytes -= read.bytes;
            read.caller.refuse(Refusal::Busy, &mut core.out);
        }
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.held_bytes, self.held.iter().map(|read| read.bytes).sum::<usize>());
        assert!(self.held.iter().map(|read| read.number).is_sorted(), "reads are held in order of arrival");
    }

    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.held.iter().map(|read| read.caller)
    }
}

fn awaits_pushes(shard: &Shard, read: &Read) -> bool {
    let writer = read.writer.filter(|_| read.after > Sequence(0)).map(|writer| shard.writer(writer));
    matches!(writer, Some(WriterState::Open { applied }) if applied < read.after)
}
