//! The log's entries: what may be logged, and what a round does.

pub(crate) mod checks;
pub(crate) mod earlier;
pub(crate) mod entry;
pub(crate) mod histories;
pub(crate) mod lease;
pub(crate) mod mentions;
pub(crate) mod overlaps;
pub(crate) mod preview;
mod push;
pub(crate) mod rates;
pub(crate) mod round;
pub(crate) mod sizes;
mod steps;
pub(crate) mod sums;
pub(crate) mod watch;
