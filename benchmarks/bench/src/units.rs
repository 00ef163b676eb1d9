//! Numbers as people type and read them.

use std::time::Duration;

use clap::ValueEnum;

/// Parses a positive count such as `500`, `64M` or `2e8`.
pub(crate) fn count(text: &str) -> Result<u64, String> {
    let scales = [("k", 1e3), ("M", 1e6), ("G", 1e9), ("", 1.0)];
    let number =
        scales.iter().find_map(|(unit, scale)| Some(text.strip_suffix(unit)?.parse::<f64>().ok()? * scale));
    let count = number.filter(|number| *number >= 1.0).map(|number| number as u64);
    count.ok_or_else(|| "expected a positive count, such as 500 or 64M".to_owned())
}

/// Parses a number of milliseconds.
pub(crate) fn milliseconds(text: &str) -> Result<Duration, String> {
    embank_cli::seconds(text)
        .map(|time| time / 1000)
        .map_err(|_| "expected a number of milliseconds".to_owned())
}

/// Parses a share between 0 and 1.
pub(crate) fn share(text: &str) -> Result<f64, String> {
    let share = text.parse().ok().filter(|share| (0.0..=1.0).contains(share));
    share.ok_or_else(|| "expected a share between 0 and 1".to_owned())
}

/// What the command line calls a choice.
pub(crate) fn name_of(choice: impl ValueEnum) -> String {
    choice.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}
