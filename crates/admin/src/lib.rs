//! What an operator does to a cluster: status, drains and repairs, and moving whole tables in and out.
//!
//! [`Operator`] makes the short calls. [`Transfers`] takes checkpoints, restores them, exports and imports.
//! It directs all shards in parallel and writes the manifest last. The files themselves, and a server's part
//! in all this, are in `embank_checkpoint`.
//!
//! Rows come in through the log. An import fills hidden tables beside the live ones, and a restore fills closed ones in
//! their place.

mod catalog;
mod cut;
mod export;
mod generations;
mod import;
mod maintenance;
mod operator;
mod ownership;
mod parts;
mod publish;
mod restore;
mod room;
mod salvage;
mod save;
mod staging;
mod state;
mod task_pool;
mod teams;
mod transfers;
mod warm_start;

pub use embank_checkpoint::export::{Dtype, ExportIndex};
pub use embank_checkpoint::{Checkpoint, Location};
pub use embank_client::{Error, Options, Result};
pub use export::ExportOptions;
pub use generations::TableState;
pub use import::{IdSource, Ids, Import, ImportOptions, ImportSummary, Matrix, Receipt};
pub use maintenance::{PruneSummary, list, prune, remove_checkpoints, tagged, verify};
pub use operator::Operator;
pub use ownership::check_is_no_stray;
pub use publish::PublishOptions;
pub use restore::RestoreOptions;
pub use salvage::{Salvaged, salvage};
pub use save::{Needed, SaveOptions};
pub use state::{Rows, StateField};
pub use task_pool::{TaskPool, advances};
pub use transfers::Transfers;
pub use warm_start::WarmStart;
