//! Joins the logs of a shard's copies across their damage, and feeds them and the extents to a [`Salvager`].

use std::cmp::Reverse;
use std::error::Error as AnyError;

use embank_store::{Fs, Remains};
use embank_wire::{LogIndex, Malformed};

use crate::apply::entry::LogEntry;
use crate::config::ShardConfig;
use crate::persist::salvager::{SalvagedRows, Salvager};

/// The rows in the files of some copies of a shard, and what could not be read. Each copy comes with its name in messages.
///
/// The files of one undamaged copy give the rows that a restart would, once all of its log is committed.
pub fn salvage<F: Fs>(
    config: ShardConfig,
    folders: Vec<(String, F)>,
) -> Result<(SalvagedRows, Vec<String>), Box<dyn AnyError>> {
    let is_alone = folders.len() == 1;
    let place = |folder: &str| if is_alone { String::new() } else { format!("in {folder}, ") };
    let mut copies = Vec::new();
    for (folder, files) in folders {
        let copy = Remains::open(files).map_err(|why| format!("{}{why}", place(&folder)))?;
        copies.push((folder, copy));
    }
    // Where the longest log ends at its damage, or has a tail that a failover overruled, another that was damaged
    // earlier may go on.
    while let Some((_, longest)) = copies.iter().max_by_key(|(_, copy)| copy.log_end()) {
        let (end, forks) =
            (longest.log_end(), Vec::from_iter(copies.iter().map(|(_, it)| it.fork_from(longest))));
        let is_longer = copies.iter_mut().zip(forks).any(|((_, copy), fork)| {
            copy.take_up_log_after(end) || fork.is_some_and(|fork| copy.take_up_log_after(fork))
        });
        if !is_longer {
            break;
        }
    }
    // As in a failover, the log that ends latest overrules the tails of the others.
    copies.sort_by_key(|(_, copy)| Reverse(copy.log_end()));
    let (_, end) = copies.first().ok_or("no folder is named")?.1.log_end();
    let mut damage = Vec::new();
    for (folder, copy) in &copies[1..] {
        // No failover does that to a committed record. An accepted loss does.
        if overrules(&copies[0].1, copy, copy.committed()) {
            return Err(format!(
                "the copies are of different shards or histories, and {folder} has committed updates that the other went \
                 on without: salvage each alone"
            )
            .into());
        }
        // A log learns only later that its last records are committed.
        if overrules(&copies[0].1, copy, copy.log_end().1) {
            damage.push(format!(
                "{}the last records are left out, since the other copy went on without them. If that was after an \
                 accepted loss, they may have been acknowledged: salvage each alone",
                place(folder)
            ));
        }
    }
    let manifests = Vec::from_iter(copies.iter().map(|(_, copy)| copy.manifest.clone()));
    let (mut salvager, mut last_saved) =
        (Salvager::new(config, &manifests, end).map_err(reason)?, Vec::new());
    for (_, copy) in &mut copies {
        while let Some(block) = copy.next_block()? {
            salvager.add(&block)?;
        }
        // Every log begins with a random mark, which tells a copy without a manifest from another shard's.
        let consistent_at = copy.manifest.as_ref().map_or(LogIndex(1), |it| it.consistent_at);
        last_saved.extend(copy.records(consistent_at.min(copy.log_end().1).min(end))?.into_iter().next());
    }
    while salvager.applied() < end {
        let mut offers = copies.iter_mut().map(|(_, copy)| copy.records(salvager.applied().next()));
        let Some(records) = offers.find(|it| !it.as_ref().is_ok_and(Vec::is_empty)) else { break };
        let starts = manifests.iter().flatten().map(|it| it.position);
        let until = starts.filter(|&start| start > salvager.applied()).fold(end, LogIndex::min);
        for record in records?.into_iter().take_while(|it| it.index <= until) {
            if last_saved.iter().any(|it| it.index == record.index && *it != record) {
                return Err("the copies are of different shards or histories".into());
            }
            salvager.apply(&LogEntry::decode(&record.payload)?).map_err(reason)?;
            // The latest log is asked again before another's overruled tail.
            if copies.iter().any(|(_, other)| overrules(&copies[0].1, other, record.index.next())) {
                break;
            }
        }
    }
    if manifests.iter().all(Option::is_none) && salvager.applied() == LogIndex(0) {
        let why = copies[0].1.damage()?.pop().unwrap_or("its log lacks the first entry".into());
        return Err(format!("it has no manifest, and {why}").into());
    }
    for (folder, mut copy) in copies {
        damage.extend(copy.damage()?.iter().map(|what| format!("{}{what}", place(&folder))));
    }
    Ok((salvager.finish().map_err(reason)?, damage))
}

/// Whether the log of the `later` copy has gone on without the `other`'s record at `index`.
fn overrules<F: Fs>(later: &Remains<F>, other: &Remains<F>, index: LogIndex) -> bool {
    let Some(epoch) = other.epoch_at(index) else { return false };
    later.epoch_at(index).map_or(index > later.log_end().1, |its| its != epoch)
}

fn reason(error: Malformed) -> Box<dyn AnyError> {
    if let Malformed::Content(why) = error { why.into() } else { error.into() }
}
