//! The applied state, and how it is kept on the disk.

mod archive;
pub(crate) mod held_room;
pub(crate) mod saving;
pub(crate) mod schedule;
pub(crate) mod scrubbing;
pub(crate) mod spilling;
pub(crate) mod state;
mod upcoming;
