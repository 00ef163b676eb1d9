//! The log's entries: what may be logged, and what a round does.

pub(crate) mod checks;
pub(crate) mod entry;
pub(crate) mod lease;
pub(crate) mod overlaps;
pub(crate) mod preview;
pub(crate) mod rates;
pub(crate) mod round;
pub(crate) mod sizes;
pub(crate) mod sums;
