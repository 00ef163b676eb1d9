//! A pin has all readers of a location take one version in place of the latest, and keeps that from being pruned.
//!
//! It is an empty file called `pin-TURN-NUMBER`, so the listing that a reader takes anyway tells it all. The highest turn
//! counts. A new pin is written before the old one goes, so no reader finds the location without one in between.

use std::collections::BTreeMap;

use embank_wire::Error;

use super::version::{FILES, Version};
use crate::{FileInfo, Location, Result};

/// The number of the version that is pinned, given the `files` at the top of a location.
pub fn pinned_among(files: &[FileInfo]) -> Option<u64> {
    files.iter().filter_map(|it| parse(&it.name)).max().map(|(_, number)| number)
}

/// Pins the version with this `number`, or else none.
pub fn pin(location: &Location, number: Option<u64>) -> Result<()> {
    let mut earlier = Vec::from_iter(location.list("")?.iter().filter_map(|it| parse(&it.name)));
    earlier.sort_unstable();
    if let Some(number) = number {
        check_is_whole(location, number)?;
        let turn = earlier.last().map_or(0, |&(turn, _)| turn.saturating_add(1));
        location.publish(&name((turn, number)), Default::default())?;
    }
    earlier.into_iter().try_for_each(|it| location.remove(&name(it)))?;
    // A prune may have begun before the pin was there.
    number.map_or(Ok(()), |it| check_is_whole(location, it))
}

/// Reads the manifest of a version that somebody has asked for by its `number`.
pub fn read_named(location: &Location, number: u64) -> Result<Version> {
    if location.exists(&Version::name(number))? {
        return Version::read(location, number);
    }
    let numbers = Vec::from_iter(Version::list(location)?.into_iter().rev().take(20).map(|it| it.0));
    Err(Error::Invalid(format!("{location} has no version {number}. Its latest are {numbers:?}")))
}

fn check_is_whole(location: &Location, number: u64) -> Result<()> {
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
