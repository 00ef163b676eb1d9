//! Which ids get a row, and which rows go.

pub(crate) mod admission;
pub(crate) mod ages;
pub(crate) mod cutoffs;
pub(crate) mod deletion;
pub(crate) mod forgetting;
pub(crate) mod odometer;
pub(crate) mod pauses;
pub(crate) mod removed;
pub(crate) mod sweep;
