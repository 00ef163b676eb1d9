//! The thread that takes in new versions, and gives up old ones.
//!
//! The readers of a model's parts take the same versions, each at its own pace: the one in front chooses, and the others
//! take what it holds or is loading. A version goes only once all hold a later one in common.

use std::time::{Duration, Instant};

use embank_checkpoint::Location;
use embank_checkpoint::export::INDEX;
use embank_checkpoint::export::version::Version;
use embank_wire::{Cause, Error, FileFault, Result};
use tokio::sync::oneshot;

use super::Reader;
use super::peers::Standing;
use crate::versions::VersionKey;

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
    let (mut last_failure, mut may_go_back_at) = (None, Instant::now());
    loop {
        release_old(reader);
        let (held, peers) = (held(reader), Vec::from_iter(reader.peers.iter().map(|peer| peer.standing())));
        let may_go_back = reader.versions.pin().is_none() && Instant::now() >= may_go_back_at;
        if let Some(stranded) = stranded(&held, &peers).filter(|_| may_go_back) {
            let found = Version::read(location, stranded.0).ok().filter(|it| it.id == stranded.1);
            let _ = found.map(|version| reader.versions.go_back(location, version));
            may_go_back_at = Instant::now() + RETRY_INTERVAL;
            continue;
        }
        let lead = peers.iter().map(|peer| lead(&held, peer)).max().unwrap_or(0);
        let may_lead = lead == 0 || lead < MAX_LEAD && !reader.versions.is_crowded();
        // After a failure only the latest version may be sound.
        let (_, is_stuck) = reader.versions.progress();
        let choose = |ahead: &[u64], next: Option<u64>| {
            chosen_in_front(ahead, &peers).filter(|_| !is_stuck).or(next.filter(|_| may_lead))
        };
        match or_earlier(reader, location, reader.versions.advance_to(location, choose)) {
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

fn held(reader: &Reader) -> Vec<VersionKey> {
    reader.versions.held().iter().map(|it| it.key()).collect()
}

fn release_old(reader: &Reader) {
    let (held, wanted) = (held(reader), reader.config.versions);
    let mut common = held.clone();
    for peer in &reader.peers {
        match (peer.recently_held(), peer.standing().loading) {
            (theirs, loading) if theirs.is_empty() => {
                common.retain(|it| loading.is_none_or(|its| its == *it))
            }
            (theirs, _) => common.retain(|it| theirs.contains(it)),
        }
    }
    let oldest_kept =
        common.iter().rev().take(wanted).next_back().or(held.iter().nth_back(wanted + MAX_LEAD));
    if let Some(&(oldest, _)) = oldest_kept.filter(|&it| Some(it) != held.first()) {
        reader.versions.release(|it| it.version.number < oldest);
    }
}

/// How many of the `held` versions come after the newest that `peer` has, or else after the one that it is loading.
fn lead(held: &[VersionKey], peer: &Standing) -> usize {
    let distance = |theirs: &VersionKey| held.iter().rev().position(|it| it == theirs);
    peer.held.last().into_iter().chain(&peer.loading).find_map(distance).unwrap_or(0)
}

/// The last version of a peer that cannot go on, if that is behind the `held` ones and has none of them.
fn stranded(held: &[VersionKey], peers: &[Standing]) -> Option<VersionKey> {
    let stuck = peers.iter().filter(|it| it.is_stuck && it.loading.is_none());
    let apart = stuck.filter(|peer| !peer.held.iter().any(|it| held.contains(it)));
    apart
        .filter_map(|it| it.held.last().copied())
        .min()
        .filter(|theirs| held.last().is_some_and(|it| it.0 > theirs.0))
}

/// The first of the versions `ahead` that the foremost peer holds or is loading.
fn chosen_in_front(ahead: &[u64], peers: &[Standing]) -> Option<u64> {
    let numbers = |peer: &Standing| {
        Vec::from_iter(peer.held.iter().chain(&peer.loading).map(|it| it.0).filter(|it| ahead.contains(it)))
    };
    peers.iter().map(numbers).max_by_key(|it| (it.last().copied(), it.first().copied()))?.first().copied()
}

/// A reader that a bad file has left with no version takes the newest that is sound, unless another is pinned.
fn or_earlier(reader: &Reader, location: &Location, outcome: Result<bool>) -> Result<bool> {
    if let Err(why @ Error::Refused(Cause::File { fault: FileFault::Missing | FileFault::Damaged, .. })) =
        &outcome
        && reader.versions.held().is_empty()
        && reader.versions.pin().is_none()
    {
        for (number, _) in Version::list(location)?.into_iter().rev() {
            if Version::read(location, number).and_then(|it| reader.versions.go_back(location, it)).is_ok() {
                tracing::warn!(%why, "took version {number}, the newest that is sound");
                return Ok(true);
            }
        }
    }
    outcome
}

fn start(reader: &Reader, location: &Location) -> Result<()> {
    if or_earlier(reader, location, reader.versions.advance(location))? {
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
