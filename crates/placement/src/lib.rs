//! The cluster map and the decisions that change it. No sockets, disks or clocks.
//!
//! Servers describe themselves in a [`Report`]. A [`Coordinator`] turns reports into the next
//! [`ClusterMap`], which its driver stores by compare-and-swap. Servers obey only stored maps, so a
//! swap that failed, or whose reply was lost, needs no care: load the map and decide again.
//!
//! Safety rests on [`eligibility`] alone, and holds however stale the reports are. Everything else here
//! is about acting soon and spreading the load. `docs/internals/replication.md` has the argument.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod abandoned_restores;
mod balance;
mod change;
mod cold_starts;
mod coordinator;
pub mod eligibility;
mod former_rows;
mod free_space;
mod hang_limit;
mod init;
mod intents;
mod kept_copies;
mod lateness;
mod lineage;
mod lost_epochs;
mod map;
mod map_change;
mod map_pace;
mod map_relay;
mod marks;
mod monitor;
mod overflows;
mod planted_bugs;
mod reachability;
mod repair;
mod report;
mod reporter;
mod restarts;
mod server_maps;
mod slow_servers;
mod spare_copies;
mod third_holder;
mod twins;

pub use change::Change;
pub use coordinator::{Coordinator, Decision, FullDisk};
pub use former_rows::FormerRows;
pub use lateness::{Evidence, MeanWaits};
pub use lineage::{Lineage, MapVersion, Relation};
pub use map::{
    ClusterMap, ClusterSettings, ColdStart, Contact, CoordinatorId, Durability, GivenUp, Incarnation, Intent,
    Learner, MAX_MAP_BYTES, Member, NotedIntent, Pair, Placement, Position, RetentionChange, ServerEntry,
    ServerState, Third,
};
pub use map_change::MapChange;
pub use map_pace::MapPace;
pub use marks::{CommitMark, CommitMarks};
pub use report::{FollowerStatus, HeartbeatAck, ReplicaReport, Report, RowsHeld, SomeTables, Space, Waits};
pub use reporter::{MapSaves, Reporter};
pub use slow_servers::{Culprit, Standing};
pub use twins::Twin;
