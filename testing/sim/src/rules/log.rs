//! Each shard's committed log, pieced together from what the replicas write to their disks.

use std::collections::BTreeMap;

use embank_rows::ShardId;
use embank_shard::LogEntry;
use embank_store::{Command, Record, Recovered};
use embank_wire::{Epoch, History, LogIndex, Push, Sequence, WriterId};

use super::CacheId;

#[derive(Default)]
pub(crate) struct CommittedLogs(BTreeMap<ShardId, Log>);

#[derive(Default)]
struct Log {
    /// The last entry that has been handed out.
    applied: LogIndex,
    /// All that any replica has written beyond that.
    records: BTreeMap<LogIndex, BTreeMap<Epoch, Record>>,
    history: History,
    /// The last push of each open writer.
    writers: BTreeMap<WriterId, Sequence>,
}

/// The first entry of each epoch in one replica's log.
pub(crate) struct Epochs(Vec<(Epoch, LogIndex)>);

pub(super) struct Committed {
    pub shard: ShardId,
    pub index: LogIndex,
    pub entry: LogEntry,
    /// The places of those of its pushes that count, each with the cache that sent it.
    counted: Vec<(usize, Option<CacheId>)>,
}

impl Epochs {
    pub fn new(found: &Recovered) -> Self {
        Self([found.base].into_iter().chain(found.epochs.iter().copied()).collect())
    }
}

impl Committed {
    /// Whether it is a catalog of any history but the first.
    pub fn is_of_a_later_history(&self) -> bool {
        history_of(&self.entry) > Some(History(0))
    }

    /// The pushes that it applies, each with its cache if a worker sent it.
    pub fn pushes(&self) -> impl Iterator<Item = (Option<CacheId>, &Push)> {
        self.counted.iter().map(|&(place, cache)| (cache, &self.entry.pushes()[place]))
    }
}

impl CommittedLogs {
    /// Notes what a replica asks of its disk.
    pub fn note_write(&mut self, shard: ShardId, command: &Command, Epochs(epochs): &mut Epochs) {
        match command {
            Command::Append { records, .. } => {
                let log = self.0.entry(shard).or_default();
                for record in records {
                    if epochs.last().is_none_or(|&(epoch, _)| epoch != record.epoch) {
                        epochs.push((record.epoch, record.index));
                    }
                    if record.index > log.applied {
                        log.records.entry(record.index).or_default().insert(record.epoch, record.clone());
                    }
                }
            }
            Command::Truncate { after } => epochs.retain(|(_, first)| first <= after),
            Command::Reset { after } => *epochs = vec![*after],
            _ => {}
        }
    }

    /// The next entry, if a replica with these `epochs` has `applied` it.
    pub(super) fn next(
        &mut self,
        shard: ShardId,
        applied: LogIndex,
        Epochs(epochs): &Epochs,
        senders: &BTreeMap<(ShardId, WriterId), CacheId>,
    ) -> Option<Committed> {
        let log = self.0.get_mut(&shard).filter(|log| log.applied < applied)?;
        let index = log.applied.next();
        log.applied = index;
        let (epoch, _) = epochs.iter().rfind(|it| it.1 <= index).expect("the first to apply an entry has it");
        let record = log.records.remove(&index).and_then(|mut all| all.remove(epoch));
        let record = record.expect("forked: an entry is applied that nobody has written");
        let entry = LogEntry::decode(&record.payload).expect("a primary has encoded it");
        if entry == LogEntry::Open {
            log.writers.insert(WriterId(index.0), Sequence(0));
        }
        entry.closed_writers().iter().for_each(|writer| _ = log.writers.remove(writer));
        if let Some(history) = history_of(&entry).filter(|&history| history > log.history) {
            log.history = history;
            log.writers.clear();
        }
        let mut counted = Vec::new();
        for (place, push) in entry.pushes().iter().enumerate() {
            if let Some(last) = log.writers.get_mut(&push.writer).filter(|last| last.next() == push.sequence)
            {
                *last = push.sequence;
                counted.push((place, senders.get(&(shard, push.writer)).copied()));
            }
        }
        Some(Committed { shard, index, entry, counted })
    }
}

fn history_of(entry: &LogEntry) -> Option<History> {
    match entry {
        LogEntry::Catalog(catalog) => Some(catalog.history),
        LogEntry::CatalogChange(change) => Some(change.history),
        _ => None,
    }
}
