//! The log, and how a primary brings it and the rows to its followers.

pub(crate) mod archive_log;
pub(crate) mod copy;
pub(crate) mod copy_pace;
pub(crate) mod estimate;
pub(crate) mod follower;
mod fragments;
pub(crate) mod grants;
pub(crate) mod interrupted;
mod lag;
pub(crate) mod log;
pub(crate) mod mending;
pub(crate) mod message;
pub(crate) mod outline;
pub(crate) mod primary;
pub(crate) mod progress;
mod returning;
pub(crate) mod waits;
