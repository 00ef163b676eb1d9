//! Takes the ids out of the compact pushes that go to a follower, and sends their [short names](IdShortener).
//!
//! The follower puts them back before its replica sees the message, so both logs hold the same bytes.

use bytes::Bytes;
use embank_shard::LogEntry;
use embank_wire::{IdExpander, IdShortener, Malformed, Remember, RingSize};

use crate::message::{CutIds, Message, PeerMessage};

/// Each link carries one shard's pushes from all workers, among which popular rows recur.
const RING: RingSize = RingSize::at_most(1 << 18);

/// The sending end of one connection between replicas.
#[derive(Default)]
pub struct PeerShortener(Option<IdShortener>);

impl PeerShortener {
    /// The `message` must then be sent on this connection, and after all before it.
    pub fn shorten(&mut self, message: &mut PeerMessage) {
        let Message::Append(append) = &mut message.message else { return };
        for (number, record) in (0..).zip(&mut append.records) {
            let Ok(LogEntry::Push { push, .. }) = LogEntry::decode(&record.payload) else { continue };
            let Some(ids) = push.rows.compact_ids().filter(|ids| !ids.is_empty()) else { continue };
            let Some(offset) =
                record.payload.windows(ids.len()).position(|bytes| bytes[0] == ids[0] && bytes == ids)
            else {
                continue;
            };
            let short = self.0.get_or_insert_with(|| IdShortener::new(RING)).shorten(ids, Remember::Yes);
            append.cut_ids.push(CutIds { record: number, offset: offset as u32, short: short.into() });
            record.payload =
                [&record.payload[..offset], &record.payload[offset + ids.len()..]].concat().into();
        }
    }
}

/// The receiving end.
pub struct PeerExpander(IdExpander);

impl Default for PeerExpander {
    fn default() -> Self {
        Self(IdExpander::new(RING))
    }
}

impl PeerExpander {
    /// It must see all of a connection's messages, in order. After an error the connection must end.
    pub fn expand(&mut self, message: &mut PeerMessage) -> Result<(), Malformed> {
        let Message::Append(append) = &mut message.message else { return Ok(()) };
        for CutIds { record, offset, short } in std::mem::take(&mut append.cut_ids) {
            let payload = append.records.get_mut(record as usize).map(|record| &mut record.payload);
            let payload = payload.filter(|payload| offset as usize <= payload.len());
            let payload = payload.ok_or(Malformed::Content("ids that belong to no log entry"))?;
            let (before, after) = payload.split_at(offset as usize);
            let mut whole = before.to_vec();
            self.0.expand(&short, Remember::Yes, &mut whole)?;
            whole.reserve_exact(after.len());
            whole.extend_from_slice(after);
            *payload = Bytes::from(whole);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use embank_rows::{Format, RowId, ShardId, TableId, Version, mix};
    use embank_store::Record;
    use embank_wire::{Epoch, LogIndex, Push, PushedRow, PushedRowsBuilder, Sequence, WriterId, frame};

    use super::*;
    use crate::message::{Append, LeaseStamp};

    fn push(format: Format) -> LogEntry {
        let mut rows = PushedRowsBuilder::new(format, 1, 1.0, 100);
        for id in (0..100).map(mix).map(RowId) {
            rows.add(PushedRow { id, updates: 1, samples: 1, read_at: Version(0) }, &[1.0], 0);
        }
        let (writer, sequence, report) = (WriterId(1), Sequence(1), Default::default());
        LogEntry::Push { table: TableId(1), push: Push { writer, sequence, report, rows: rows.finish() } }
    }

    #[test]
    fn the_follower_gets_the_very_bytes_of_the_primarys_log_for_fewer_on_the_wire() {
        let entries = [push(Format::Compact), LogEntry::Epoch, push(Format::F32), push(Format::Compact)];
        let record =
            |entry: LogEntry| Record { epoch: Epoch(1), index: LogIndex(1), payload: entry.encode() };
        let append = Append {
            session: 1,
            stamp: LeaseStamp { sent: Default::default(), reads: 0, lease: Default::default() },
            after: LogIndex(0),
            records: entries.map(record).into(),
            committed: LogIndex(0),
            has_rows: true,
            digest: None,
            cut_ids: Vec::new(),
        };
        let whole = PeerMessage { shard: ShardId(0), epoch: Epoch(1), message: Message::Append(append) };
        let (mut message, mut whole_bytes, mut short_bytes) = (whole.clone(), Vec::new(), Vec::new());
        PeerShortener::default().shorten(&mut message);
        frame::serialize(&whole, &mut whole_bytes);
        frame::serialize(&message, &mut short_bytes);
        // The second push's hundred ids take 3.25 bytes each, and the first's 8.25.
        assert!(short_bytes.len() + 400 < whole_bytes.len());
        PeerExpander::default().expand(&mut message).unwrap();
        assert_eq!(message, whole);
    }
}
