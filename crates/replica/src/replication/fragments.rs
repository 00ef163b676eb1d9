//! Carries a log entry that is too large for one message to a follower, which joins it before its log sees it.
//!
//! The entry's bytes go ahead in [`Fragment`]s, and its [`Append`] follows without them. So the log, the disk and a
//! failover know only whole entries. If a fragment is lost, the entry is missing like that of any lost message, and the
//! primary sends it again. Within an epoch an index names one entry, so the fragments of all attempts fit together.

use bytes::Bytes;
use embank_store::MAX_PAYLOAD_BYTES;
use embank_wire::{LogIndex, MAX_ROUND_BYTES};
use serde::{Deserialize, Serialize};

use crate::interface::ReplicaConfig;
use crate::replication::message::{Append, Message};

// The rest is for a round's rates, and for what its hosts' forecasts have in common.
const _: () = assert!(MAX_ROUND_BYTES <= MAX_PAYLOAD_BYTES / 16 * 15);

/// The `bytes` at this `offset` of the entry with this `index`, which has `entry_bytes` in all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fragment {
    pub index: LogIndex,
    pub entry_bytes: u32,
    pub offset: u32,
    #[serde(with = "embank_wire::zero_copy")]
    pub bytes: Bytes,
}

/// Has `send` send the `message`, in fragments if it has a large entry. Such an entry ends its batch.
pub(crate) fn cut(message: Message, config: &ReplicaConfig, mut send: impl FnMut(Message)) {
    let Message::Append(mut append) = message else { return send(message) };
    let Some(record) = append.records.last_mut().filter(|it| it.payload.len() > config.whole_entry_bytes)
    else {
        return send(Message::Append(append));
    };
    let (index, payload) = (record.index, std::mem::take(&mut record.payload));
    for offset in (0..payload.len()).step_by(config.batch_bytes) {
        let bytes = payload.slice(offset..payload.len().min(offset + config.batch_bytes));
        let (entry_bytes, offset) = (payload.len() as u32, offset as u32);
        send(Message::Fragment(Fragment { index, entry_bytes, offset, bytes }));
    }
    send(Message::AppendAfterFragments(append));
}

/// The beginning of the earliest large entry that a follower's log lacks.
#[derive(Default)]
pub(crate) struct Joiner(Option<Joining>);

struct Joining {
    index: LogIndex,
    entry_bytes: usize,
    payload: Vec<u8>,
}

impl Joiner {
    /// Takes a `fragment` if it is the next one that is needed by a log that ends at `tip`.
    pub fn add(&mut self, Fragment { index, entry_bytes, offset, bytes }: Fragment, tip: LogIndex) {
        let (entry_bytes, offset) = (entry_bytes as usize, offset as usize);
        if index <= tip || entry_bytes > MAX_PAYLOAD_BYTES {
            return;
        }
        self.0.take_if(|it| it.index <= tip || it.index > index);
        let new = || Joining { index, entry_bytes, payload: Vec::with_capacity(entry_bytes) };
        let joining = self.0.get_or_insert_with(new);
        if (index, offset) == (joining.index, joining.payload.len())
            && offset + bytes.len() <= joining.entry_bytes
        {
            joining.payload.extend_from_slice(&bytes);
        }
    }

    /// Gives the last record of an `append` its bytes back, or drops that record unless all of them have come.
    pub fn complete(&mut self, mut append: Append) -> Append {
        let Some(mut record) = append.records.pop() else { return append };
        let is_whole = |it: &mut Joining| it.index == record.index && it.payload.len() == it.entry_bytes;
        if let Some(joined) = self.0.take_if(is_whole) {
            record.payload = joined.payload.into();
            append.records.push(record);
        }
        append
    }

    /// How much of the entry has come.
    pub fn bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |it| it.payload.len() as u64)
    }
}
