//! A pin has all readers of a location take one version in place of the latest, and keeps that from being pruned.
//!
//! It is an empty file called `pin-TURN-NUMBER`, so the listing that a reader takes anyway tells it all. The highest turn
//! counts. A new pin is written before the old one goes, so no reader finds the location without one in between.
//!
//! A pin is written, and then looks for a [`PruneNotice`]. A prune writes its notice, and then looks for pins. So of two
//! that race, either the pin is refused or the prune spares its version.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use embank_wire::Error;

use super::version::{FILES, Version};
use crate::{FileInfo, Location, Result};

/// The number of the version that is pinned, given the `files` at the top of a location.
pub fn pinned_among(files: &[FileInfo]) -> Option<u64> {
    files.iter().filter_map(|it| parse(&it.name)).max().map(|(_, number)| number)
}

/// The versions that any pin among the `files` names. One that a later pin overrules counts again if that is refused.
pub(super) fn spared_among(files: &[FileInfo]) -> BTreeSet<u64> {
    files.iter().filter_map(|it| parse(&it.name)).map(|(_, number)| number).collect()
}

/// Pins the version with this `number`, or else none. If that version is refused, the earlier pin stays.
pub fn pin(location: &Location, number: Option<u64>) -> Result<()> {
    let mut earlier = Vec::from_iter(location.list("")?.iter().filter_map(|it| parse(&it.name)));
    earlier.sort_unstable();
    if let Some(number) = number {
        check_stays(location, number)?;
        let own = name((earlier.last().map_or(0, |&(turn, _)| turn.saturating_add(1)), number));
        location.publish(&own, Default::default())?;
        if let Err(refusal) = check_stays(location, number) {
            location.remove(&own)?;
            return Err(refusal);
        }
    }
    earlier.into_iter().try_for_each(|it| location.remove(&name(it)))
}

/// An empty file called `pruning-FIRST-LAST-RANDOM`: a prune may remove the versions with these numbers.
pub(super) struct PruneNotice {
    pub name: String,
    pub numbers: RangeInclusive<u64>,
}

impl PruneNotice {
    pub fn new(first: u64, last: u64) -> Self {
        let name = format!("pruning-{first}-{last}-{:08x}", embank_link::random::<u32>());
        Self { name, numbers: first..=last }
    }

    /// Those among the `files` at the top of a location.
    pub fn among(files: &[FileInfo]) -> impl Iterator<Item = Self> {
        files.iter().filter(|it| it.bytes == 0).filter_map(|FileInfo { name, .. }| {
            let (first, rest) = name.strip_prefix("pruning-")?.split_once('-')?;
            let numbers = first.parse().ok()?..=rest.split_once('-')?.0.parse().ok()?;
            Some(Self { name: name.clone(), numbers })
        })
    }
}

/// Reads the manifest of a version that somebody has asked for by its `number`.
pub fn read_named(location: &Location, number: u64) -> Result<Version> {
    if location.exists(&Version::name(number))? {
        return Version::read(location, number);
    }
    let numbers = Vec::from_iter(Version::list(location)?.into_iter().rev().take(20).map(|it| it.0));
    Err(Error::Invalid(format!("{location} has no version {number}. Its latest are {numbers:?}")))
}

/// In this order, since a prune removes its notice after the manifests.
fn check_stays(location: &Location, number: u64) -> Result<()> {
    if PruneNotice::among(&location.list("")?).any(|it| it.numbers.contains(&number)) {
        return Err(Error::Invalid(format!(
            "a publisher has begun to remove version {number} from {location}: pin a later version"
        )));
    }
    let version = read_named(location, number)?;
    let sizes = BTreeMap::from_iter(location.list(FILES)?.into_iter().map(|it| (it.name, it.bytes)));
    match version.files().find(|it| sizes.get(&it.name) != Some(&it.bytes)) {
        Some(lost) => Err(location.damaged(&lost.name, "it is missing or cut short: pin another version")),
        None => Ok(()),
    }
}

fn name((turn, number): (u64, u64)) -> String {
    format!("pin-{turn}-{number}")
}

fn parse(file: &str) -> Option<(u64, u64)> {
    let (turn, number) = file.strip_prefix("pin-")?.split_once('-')?;
    Some((turn.parse().ok()?, number.parse().ok()?)).filter(|&it| name(it) == file)
}
