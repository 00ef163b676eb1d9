//! Reads. A deposed primary cannot commit, but it could still answer with stale rows, so every read
//! needs the lease, or else the backup's word from after the read arrived.

use std::collections::VecDeque;

use embank_planted::is_on;
use embank_shard::{Shard, WriterState};
use embank_wire::{Answer, Read, Refusal, Sequence};

use crate::Core;
use crate::lead::Lead;
use crate::serve::{Caller, Held};

#[derive(Default)]
pub(crate) struct Reads {
    /// Each with its number, in order of arrival.
    held: VecDeque<(u64, Held<Read>)>,
    pub held_bytes: usize,
    /// The last read that needed the backup's word.
    pub unconfirmed: u64,
}

impl Reads {
    pub fn hold(&mut self, read: Held<Read>, core: &mut Core) {
        if self.held_bytes > core.config.held_bytes {
            return read.caller.refuse(Refusal::Busy, &mut core.out);
        }
        core.reads += 1;
        self.held_bytes += read.bytes;
        self.held.push_back((core.reads, read));
    }

    /// Answers every read that need not wait. None waits behind another.
    pub fn answer(&mut self, lead: &Lead, core: &mut Core) {
        let has_lease = lead.has_lease(core) || is_on("no-lease");
        let Some(shard) = core.state.shard() else { return };
        self.held.retain(|(number, Held { caller, what: read, bytes, .. })| {
            let Caller::Worker { target, history, .. } = *caller else { return false };
            if (read.confirm || !has_lease) && !lead.has_confirmed(*number) {
                self.unconfirmed = self.unconfirmed.max(*number);
                return true;
            }
            if awaits_pushes(shard, read) {
                return true;
            }
            match shard.check_history(history).and_then(|()| shard.read(target.table, read)) {
                // The worker has seen a newer catalog, which is on its way here.
                Err(Refusal::Busy) => return true,
                Err(refusal) => caller.refuse(refusal, &mut core.out),
                Ok(rows) => {
                    core.out.stats.reads += 1;
                    core.out.stats.rows_read += read.rows.ids().len() as u64;
                    caller.answer(Answer::Rows(rows), &mut core.out);
                }
            }
            self.held_bytes -= bytes;
            false
        });
    }

    pub fn give_up_overdue(&mut self, core: &mut Core) {
        while let Some((_, read)) = self.held.pop_front_if(|(_, read)| read.until <= core.now) {
            self.held_bytes -= read.bytes;
            read.caller.refuse(Refusal::Busy, &mut core.out);
        }
    }

    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.held.iter().map(|(_, read)| read.caller)
    }
}

fn awaits_pushes(shard: &Shard, read: &Read) -> bool {
    let writer = read.writer.filter(|_| read.after > Sequence(0)).map(|writer| shard.writer(writer));
    matches!(writer, Some(WriterState::Open { applied }) if applied < read.after)
}
