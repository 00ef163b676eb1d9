//! The two ends of a connection between a host and a server, which turn segments into frames and back.
//!
//! A frame is a list of *segments*: the requests or replies of some shards. What a segment has in common with the one
//! before it is left out, so the job, the step, the rates and the tables travel once in a frame. All ids of a frame
//! get their [short names](crate::IdShortener) together. Nothing beyond the two ends sees any of this.

mod gatherer;
mod host_end;
mod layout;
mod positions;
mod server_end;
mod subsets;
#[cfg(test)]
mod tests;

pub use self::gatherer::Gatherer;
pub use self::host_end::HostEnd;
pub use self::server_end::{Requests, ServerEnd};
