//! A push: what it asks a shard to apply, and what each attempt to deliver it says besides.

mod attempt;
mod payload;
mod rows;

pub use self::attempt::Attempt;
pub use self::payload::{Author, Part, Push, RoundTag, TablePush};
pub use self::rows::{PushedRow, PushedRows, PushedRowsBuilder, UpdateAt, UpdateReader};
