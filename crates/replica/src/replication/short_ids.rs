//! Takes out of the entries that go to a follower what the connection has carried before: [early rows](super::early_rows),
//! and the ids of compact pushes, for which it sends [short names](IdShortener).
//!
//! The follower puts them back before its replica sees the message, so both logs hold the same bytes.

use bytes::Bytes;
use embank_shard::LogEntry;
use embank_wire::{IdExpander, IdShortener, Malformed, Remember, RingSize, frame};

use crate::replication::early_rows::{EarlyRows, KeptRows};
use crate::replication::message::{Append, Cut, Message, Missing, PeerMessage};

/// Each link carries one shard's pushes from all workers, among which popular rows recur.
const RING: RingSize = RingSize::at_most(1 << 18);
const MISPLACED: Malformed = Malformed::Content("rows that belong nowhere in a log entry");

/// The sending end of one connection between replicas.
#[derive(Default)]
pub struct PeerShortener {
    ids: Option<IdShortener>,
    early: KeptRows,
}

impl PeerShortener {
    /// The `message` must then be sent on this connection, and after all before it.
    pub fn shorten(&mut self, message: &mut PeerMessage) {
        match &mut message.message {
            Message::Append(Append { records, cuts, .. }) => {
                (0..).zip(records).for_each(|(number, record)| self.cut(number, &mut record.payload, cuts));
                self.early.note_append();
            }
            Message::EarlyRows(parts) => {
                parts.retain(|rows| self.early.keep(rows));
                parts.iter_mut().filter(|it| it.is_compact).for_each(|it| it.ids = self.short_names(&it.ids));
            }
            _ => {}
        }
    }

    fn cut(&mut self, record: u32, payload: &mut Bytes, cuts: &mut Vec<Cut>) {
        let Ok(entry) = LogEntry::decode(payload) else { return };
        // A decoded entry's columns are views of its payload, and lie there in order.
        let start_of = |column: &Bytes| column.as_ptr().addr() - payload.as_ptr().addr();
        let (mut rest, mut copied) = (Vec::new(), 0);
        for push in entry.pushes().iter().filter(|push| push.rows.count() > 0) {
            let ([ids, blocks], is_early) = (push.rows.columns(), self.early.has(push));
            if !is_early && push.rows.compact_ids().is_none() {
                continue;
            }
            rest.reserve(payload.len() - copied);
            let mut cut_out = |column: &Bytes| {
                rest.extend_from_slice(&payload[copied..start_of(column)]);
                copied = start_of(column) + column.len();
                rest.len() as u32
            };
            let (offset, part) = (cut_out(ids), (push.writer, push.sequence));
            let missing = if is_early {
                self.early.take(part);
                Missing::EarlyRows { part, gap: cut_out(blocks) - offset }
            } else {
                Missing::Ids(self.short_names(ids))
            };
            cuts.push(Cut { record, offset, missing });
        }
        if copied > 0 {
            rest.extend_from_slice(&payload[copied..]);
            *payload = rest.into();
        }
    }

    fn short_names(&mut self, ids: &[u8]) -> Bytes {
        let mut short = Vec::new();
        self.ids.get_or_insert_with(|| IdShortener::new(RING)).append_short(ids, Remember::Yes, &mut short);
        short.into()
    }
}

/// The receiving end.
pub struct PeerExpander {
    ids: IdExpander,
    early: KeptRows,
}

impl Default for PeerExpander {
    fn default() -> Self {
        Self { ids: IdExpander::new(RING), early: KeptRows::default() }
    }
}

impl PeerExpander {
    /// It must see all of a connection's messages, in order. After an error the connection must end.
    pub fn expand(&mut self, message: &mut PeerMessage) -> Result<(), Malformed> {
        match &mut message.message {
            Message::Append(Append { records, cuts, .. }) => {
                for cuts in std::mem::take(cuts).chunk_by(|a, b| a.record == b.record) {
                    self.fill(&mut records.get_mut(cuts[0].record as usize).ok_or(MISPLACED)?.payload, cuts)?;
                }
                self.early.note_append();
                Ok(())
            }
            Message::EarlyRows(parts) => parts.drain(..).try_for_each(|rows| self.keep(rows)),
            _ => Ok(()),
        }
    }

    fn keep(&mut self, mut rows: EarlyRows) -> Result<(), Malformed> {
        if rows.is_compact {
            let mut ids = Vec::new();
            self.ids.expand(&rows.ids, Remember::Yes, &mut ids)?;
            rows.ids = ids.into();
        }
        self.early.keep(&rows).then_some(()).ok_or(Malformed::Content("too many early rows"))
    }

    fn fill(&mut self, payload: &mut Bytes, cuts: &[Cut]) -> Result<(), Malformed> {
        let (mut whole, mut copied) = (Vec::with_capacity(2 * payload.len() + self.early.bytes()), 0);
        let mut copy_up_to = |end: usize, whole: &mut Vec<u8>| {
            let stretch = payload.get(std::mem::replace(&mut copied, end)..end);
            stretch.map(|it| whole.extend_from_slice(it)).ok_or(MISPLACED)
        };
        for Cut { offset, missing, .. } in cuts {
            copy_up_to(*offset as usize, &mut whole)?;
            match missing {
                Missing::Ids(short) => self.ids.expand(short, Remember::Yes, &mut whole)?,
                Missing::EarlyRows { part, gap } => {
                    let rows = self.early.take(*part).ok_or(MISPLACED)?;
                    whole.extend_from_slice(&rows.ids);
                    copy_up_to(*offset as usize + *gap as usize, &mut whole)?;
                    whole.extend_from_slice(&rows.blocks);
                }
            }
            if whole.len() > frame::MAX_BODY_BYTES {
                return Err(MISPLACED);
            }
        }
        copy_up_to(payload.len(), &mut whole)?;
        whole.shrink_to_fit();
        *payload = Bytes::from(whole);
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
        let whole = append(entries);
        let (sent, arrived) = Connection::default().carry(&whole);
        // The first push's hundred ids take 8.25 bytes each, and those of the round's compact pushes 3.25.
        assert!(sent + 800 < size(&whole));
        assert_eq!(arrived, whole);
    }

    #[test]
    fn rows_that_went_early_do_not_travel_again() {
        let parts = [(1, Format::Compact), (2, Format::F32)]
            .map(|(writer, format)| Push { writer: WriterId(writer), ..push(format) });
        let whole = append([LogEntry::Round(Round::new(None, 2, parts.to_vec(), &Default::default()))]);
        let mut connection = Connection::default();
        connection.carry(&early(&parts));
        let (sent, arrived) = connection.carry(&whole);
        assert!(sent < 100 && size(&whole) > 2000, "{sent}");
        assert_eq!(arrived, whole);
        // As in a new session.
        assert_eq!(connection.carry(&whole).1, whole);
    }

    #[test]
    fn an_entry_arrives_whole_if_its_early_rows_were_others_or_were_not_kept() {
        let whole = append([LogEntry::Push(push(Format::F32))]);
        let crowd = Vec::from_iter((2..10_000).map(|it| Push { writer: WriterId(it), ..push(Format::F32) }));
        let own = early(&[push(Format::F32)]);
        let replaced = vec![early(&[push(Format::Compact)])];
        let crowded_out = vec![early(&crowd), own.clone()];
        let forgotten = [vec![own], vec![append([]); 64]].concat();
        for before in [replaced, crowded_out, forgotten] {
            let mut connection = Connection::default();
            before.iter().for_each(|message| drop(connection.carry(message)));
            assert_eq!(connection.carry(&whole), (size(&whole), whole.clone()));
        }
    }

    #[derive(Default)]
    struct Connection(PeerShortener, PeerExpander);

    impl Connection {
        /// The bytes that were sent, and what arrived.
        fn carry(&mut self, message: &PeerMessage) -> (usize, PeerMessage) {
            let mut message = message.clone();
            self.0.shorten(&mut message);
            let sent = size(&message);
            self.1.expand(&mut message).unwrap();
            (sent, message)
        }
    }

    fn size(message: &PeerMessage) -> usize {
        let mut bytes = Vec::new();
        frame::serialize(message, &mut bytes);
        bytes.len()
    }

    fn early(parts: &[Push]) -> PeerMessage {
        PeerMessage { message: Message::EarlyRows(parts.iter().map(EarlyRows::of).collect()), ..append([]) }
    }

    fn append<const N: usize>(entries: [LogEntry; N]) -> PeerMessage {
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
            cuts: Vec::new(),
            memory_bytes: 0,
        };
        PeerMessage { shard: ShardId(0), epoch: Epoch(1), message: Message::Append(append) }
    }
}
