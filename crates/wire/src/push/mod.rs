//! A push: what it asks a shard to apply, and what each attempt to deliver it says besides.

mod attempt;
mod builder;
mod earlier;
mod payload;
mod rows;
#[cfg(test)]
mod tests;
mod update;

pub use self::attempt::PushAttempt;
pub use self::builder::PushedRowsBuilder;
pub use self::earlier::EarlierPush;
pub use self::payload::{Author, Part, Push, Rates, RoundTag};
pub use self::rows::{Contents, PushedBlock, PushedRows};
pub use self::update::{PushedRow, UpdateAt, UpdateReader};
