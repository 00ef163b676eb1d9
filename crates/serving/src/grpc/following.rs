//! The thread that takes in new versions, and gives up old ones.
//!
//! The readers of a model's parts all take every version in turn, each at its own pace. One keeps a version until all
//! that it can reach have enough later ones, so they always have some in common.

use std::time::Duration;

use embank_checkpoint::Location;
use embank_checkpoint::export::INDEX;
use embank_wire::{Error, Result};
use tokio::sync::oneshot;

use super::Reader;

const FOLDER_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// S3 charges for each listing.
const S3_POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A reader that holds this many versions for the sake of a slower one waits for it.
const MAX_LEAD: usize = 6;

/// Tells `started` how the first attempt went.
pub(super) fn follow(reader: &Reader, location: &Location, started: oneshot::Sender<Result<()>>) {
    let _ = started.send(start(reader, location));
    let interval =
        if reader.config.url.starts_with("s3://") { S3_POLL_INTERVAL } else { FOLDER_POLL_INTERVAL };
    let mut last_failure = None;
    loop {
        let held = Vec::from_iter(reader.versions.held().iter().map(|it| it.version.number));
        let slowest = reader.peers.iter().filter_map(|peer| peer.versions().last().copied()).min();
        let (reached, lead) = held.split_at(held.partition_point(|&it| it <= slowest.unwrap_or(u64::MAX)));
        if let Some(old) = reached.len().checked_sub(reader.config.versions).filter(|&old| old > 0) {
            reader.versions.release(|it| it.version.number < reached[old]);
        }
        match if lead.len() < MAX_LEAD { reader.versions.advance(location) } else { Ok(false) } {
            Ok(true) => last_failure = None,
            Ok(false) => std::thread::sleep(interval),
            Err(why) => {
                if last_failure.as_ref() != Some(&why) {
                    tracing::warn!(%why, "cannot take the next version, and will keep trying");
                }
                last_failure = Some(why);
                std::thread::sleep(RETRY_INTERVAL);
            }
        }
    }
}

fn start(reader: &Reader, location: &Location) -> Result<()> {
    if reader.versions.advance(location)? {
        for held in reader.versions.held() {
            let rows: u64 = held.tables.iter().map(|table| table.count()).sum();
            tracing::info!(version = held.version.number, rows, "holding part {}", reader.config.part);
        }
    } else if location.exists(INDEX)? {
        return Err(Error::Invalid(format!(
            "{location} has an export, and only versions are served: write those with embank.torch.publish or \
             embank.serving.publish"
        )));
    } else {
        tracing::warn!("waiting for the first version in {location}");
    }
    Ok(())
}
