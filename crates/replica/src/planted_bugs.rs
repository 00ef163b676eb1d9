//! Code that only deliberate bugs run. See the `planted` crate.

use embank_placement::{Position, RowsHeld};
use embank_wire::{Epoch, ServerId};

use crate::replication::message::{Ack, Headroom, LogProbe, Message};
use crate::{Core, Replica};

/// Tells a deposed primary that its entries are saved, as a replica would if it did not check epochs.
pub(crate) fn skip_fence(replica: &mut Replica, from: ServerId, epoch: Epoch, message: &Message) {
    if let Message::Append(append) = message
        && epoch < replica.epoch
    {
        let saved = append.records.last().map_or(append.after, |record| record.index);
        let ack = Ack {
            session: append.session,
            stamp: Some(append.stamp),
            received: saved,
            reached: saved,
            saved,
            rows: RowsHeld::Ready,
            headroom: Headroom::AMPLE,
            spare_bytes: u64::MAX,
            copy: Default::default(),
            chunks: None,
            is_flush_overdue: false,
            pauses_loads: false,
            joined_bytes: 0,
            has_unreadable_rows: false,
            is_awaited: true,
            is_archive: false,
            base_bytes: 0,
            log_bytes: 0,
        };
        replica.core.out.send(from, epoch, Message::Ack(ack));
    }
}

/// Takes all of a follower's log for shared, if the primary's has an entry at its last index.
pub(crate) fn shared_by_index(core: &Core, probe: &LogProbe) -> Option<Position> {
    probe.outline.position(core.log.tip()).map(|_| core.log.outline.tip)
}
