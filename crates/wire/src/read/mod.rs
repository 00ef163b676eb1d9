//! A read: the rows that it asks for, the rows that are found, and what its answer says about tables.

mod found;
mod news;
#[cfg(test)]
mod tests;
mod values;
mod version;
mod wanted;

pub use self::found::{Found, FoundBlock, FoundRows, FoundRowsBuilder, RowLease};
pub use self::news::{OpenTables, TableNews};
pub use self::values::{FoundValues, ValuesReader};
pub use self::wanted::{WantedBlock, WantedRow, WantedRows, WantedRowsBuilder};
