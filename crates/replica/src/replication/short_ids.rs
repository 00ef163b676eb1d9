//! Takes the ids out of the compact pushes that go to a follower, and sends their [short names](IdShortener).
//!
//! The follower puts them back before its replica sees the message, so both logs hold the same bytes.

use bytes::Bytes;
use embank_shard::LogEntry;
use embank_wire::{IdExpander, IdShortener, Malformed, Remember, RingSize, frame};

use crate::replication::message::{CutIds, Message, PeerMessage};

/// Each link carries one shard's pushes from all workers, among which popular rows recur.
const RING: RingSize = RingSize::at_most(1 << 18);

/// The sending end of one connection between replicas.
#[derive(Default)]
pub struct PeerShortener(Option<IdShortener>);

impl PeerShortener {
    /// The `message` must then be sent on this connection, and after all before it.
    pub fn shorten(&mut self, message: &mut PeerMessage) {
        let Message::Append(append) = &mut message.message else { return };
        let (mut shorts, mut cuts) = (Vec::new(), Vec::new());
        for (number, record) in (0..).zip(&mut append.records) {
            let Ok(entry) = LogEntry::decode(&record.payload) else { continue };
            let columns = entry.pushes().iter().filter_map(|push| push.rows.compact_ids());
            let (mut rest, mut copied) = (Vec::new(), 0);
            for ids in columns.filter(|ids| !ids.is_empty()) {
                // A decoded entry's ids are views of its payload, and lie there in this order.
                let start = ids.as_ptr().addr() - record.payload.as_ptr().addr();
                rest.reserve(record.payload.len() - copied);
                rest.extend_from_slice(&record.payload[copied..start]);
                copied = start + ids.len();
                let (shortener, start) = (self.0.get_or_insert_with(|| IdShortener::new(RING)), shorts.len());
                shortener.append_short(ids, Remember::Yes, &mut shorts);
                cuts.push((number, rest.len() as u32, start..shorts.len()));
            }
            if copied > 0 {
                rest.extend_from_slice(&record.payload[copied..]);
                record.payload = rest.into();
            }
        }
        let shorts = Bytes::from(shorts);
        let cut = |(record, offset, short)| CutIds { record, offset, short: shorts.slice(short) };
        append.cut_ids.extend(cuts.into_iter().map(cut));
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
        const MISPLACED: Malformed = Malformed::Content("ids that belong nowhere in a log entry");
        for cuts in std::mem::take(&mut append.cut_ids).chunk_by(|a, b| a.record == b.record) {
            let payload = &mut append.records.get_mut(cuts[0].record as usize).ok_or(MISPLACED)?.payload;
            // A short name mostly takes a third of its id or more.
            let ids_bytes = 3 * cuts.iter().map(|cut| cut.short.len()).sum::<usize>();
            let (mut whole, mut copied) = (Vec::with_capacity(payload.len() + ids_bytes), 0);
            for CutIds { offset, short, .. } in cuts {
                whole.extend_from_slice(payload.get(copied..*offset as usize).ok_or(MISPLACED)?);
                copied = *offset as usize;
                self.0.expand(short, Remember::Yes, &mut whole)?;
                if whole.len() > frame::MAX_BODY_BYTES {
                    return Err(MISPLACED);
                }
            }
            whole.extend_from_slice(&payload[copied..]);
            whole.shrink_to_fit();
            *payload = Bytes::from(whole);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use embank_rows::{Format, RowId, ShardId, TableId, mix};
    use embank_shard::Round;
    use embank_store::Record;
    use embank_wire::{Epoch, LogIndex, Push, PushedRow, PushedRowsBuilder, Sequence, Shape, WriterId};

    use super::*;
    use crate::replication::message::{Append, LeaseStamp};

    fn push(format: Format) -> Push {
        let mut rows = PushedRowsBuilder::default();
        rows.begin_block(
            Shape { format, dim: 1, state_floats: 0 },
            Default::default(),
            100,
            &Default::default(),
        );
        rows.begin_table(TableId(1), 1.0, 0);
        for id in (0..100).map(mix).map(RowId) {
            rows.add(PushedRow { id, updates: 1, occurrences: 1 }, &[1.0], 0);
        }
        let rows = rows.finish();
        Push { writer: WriterId(1), sequence: Sequence(1), rows, ..Push::default() }
    }

    #[test]
    fn the_follower_gets_the_very_bytes_of_the_primarys_log_for_fewer_on_the_wire() {
        let entries = [
            LogEntry::Push(push(Format::Compact)),
            LogEntry::Epoch,
            LogEntry::Round(Round::new(
                None,
                3,
                [Format::Compact, Format::F32, Format::Compact].map(push).into(),
                &Default::default(),
            )),
        ];
        let record =
            |entry: LogEntry| Record { epoch: Epoch(1), index: LogIndex(1), payload: entry.encode() };
        let append = Append {
            session: 1,
            stamp: LeaseStamp { sent: Default::default(), reads: 0, lease: Default::default() },
            after: LogIndex(0),
            records: entries.map(record).into(),
            committed: LogIndex(0),
            has_rows: true,
            has_unreadable_rows: false,
            digest: None,
            cut_ids: Vec::new(),
            memory_bytes: 0,
            released: LogIndex(0),
        };
        let whole = PeerMessage { shard: ShardId(0), epoch: Epoch(1), message: Message::Append(append) };
        let (mut message, mut whole_bytes, mut short_bytes) = (whole.clone(), Vec::new(), Vec::new());
        PeerShortener::default().shorten(&mut message);
        frame::serialize(&whole, &mut whole_bytes);
        frame::serialize(&message, &mut short_bytes);
        // The first push's hundred ids take 8.25 bytes each, and those of the round's compact pushes 3.25.
        assert!(short_bytes.len() + 800 < whole_bytes.len());
        PeerExpander::default().expand(&mut message).unwrap();
        assert_eq!(message, whole);
    }
}
