//! `embank pin`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use embank_checkpoint::Location;
use embank_checkpoint::export::pin::{pin, pinned_among};
use embank_checkpoint::export::version::Version;
use indicatif::HumanDuration;

use crate::columns::columns;
use crate::print_line;

/// List a model's versions, or have all its readers go back to one. No cluster is needed
///
/// Every reader of URL takes the pinned version and stays there, also after a restart. Publishing goes on, and
/// does not prune that version. Once the pin is cleared, readers go straight to the latest.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank pin s3://models/ads                  lists the versions
  embank pin s3://models/ads 1800000060000
  embank pin s3://models/ads --clear")]
pub(crate) struct Args {
    /// A folder, or s3://BUCKET/PREFIX
    url: String,
    /// The number of the version to pin
    number: Option<u64>,
    /// Remove the pin
    #[arg(long, conflicts_with = "number")]
    clear: bool,
}

pub(crate) fn run(Args { url, number, clear }: Args) -> Result<()> {
    let location = Location::open(&url)?;
    anyhow::ensure!(!Version::list(&location)?.is_empty(), "{location} has no versions");
    if clear || number.is_some() {
        pin(&location, number)?;
    }
    let files = location.list("")?;
    let pinned = pinned_among(&files);
    let row = |(number, _)| {
        let version = Version::read(&location, number).inspect_err(|why| tracing::warn!("{why}")).ok()?;
        let age = (UNIX_EPOCH + Duration::from_millis(version.created_ms())).elapsed().unwrap_or_default();
        Some([
            number.to_string(),
            HumanDuration(age).to_string(),
            version.step.map_or("-".into(), |it| it.to_string()),
            if pinned == Some(number) { "yes" } else { "no" }.into(),
        ])
    };
    print_line(columns(
        ["VERSION", "AGE", "STEP", "PINNED"],
        Version::among(files).into_iter().filter_map(row),
    ));
    Ok(())
}
