//! Looks rows up without a cluster.
//!
//! A [`Table`] holds the rows that a [`Selection`] has chosen. They come from one of three kinds of files: an [`Export`]
//! and its deltas, a model's [`Versions`], or a [checkpoint](read_checkpoint). [`grpc`] serves versions to other processes.

mod copies;
mod exports;
mod freshness;
pub mod grpc;
mod rows;
mod saves;
mod selection;
mod table;
mod threads;
mod turns;
mod versions;

pub use exports::{Export, Latest};
pub use saves::read_checkpoint;
pub use selection::{Ids, Selection, TablePart};
pub use table::{Scanned, Table};
pub use threads::Guard;
pub use versions::{DenseTensor, HeldVersion, Versions};
