//! What embank's processes say to each other, and the checks on it.
//!
//! A connection carries [frames](frame), each holding one serialised value. It starts with a
//! [`Hello`] and its answer. After that a worker sends a server frames of [`Request`]s, for any of the
//! shards and tables there, and gets frames of [`Reply`]s. [`HostEnd`] and [`ServerEnd`] write and read those.

mod access;
pub mod activity;
mod block;
mod catalog_change;
mod cluster;
mod columns;
pub mod control;
mod error;
mod forecast;
pub mod frame;
mod generation;
mod grant;
mod hello;
mod histogram;
mod hot_rows;
mod legacy;
mod limits;
mod lineage;
mod malformed;
mod namespace;
mod per_table;
mod position;
mod protobuf;
mod push;
mod read;
mod retention;
mod round_times;
mod segments;
mod short_ids;
pub mod size;
mod slack_watch;
mod staleness;
pub mod status;
mod table_map;
mod time;
pub mod timings;
pub mod transfer;
mod watermark;
mod window;
mod worker;
pub mod zero_copy;

pub use access::{Access, Denial, Message, Permit, Reach};
pub use block::{Run, Runs, Shape};
pub use catalog_change::CatalogChange;
pub use cluster::{
    Catalog, ClusterId, Epoch, Fingerprint, History, JobId, LogIndex, Routes, ServerId, TableInfo, ThirdRole,
};
pub use columns::{MAX_REQUEST_FRAME_BYTES, MAX_ROWS_BYTES, MAX_TABLES_NAMED};
pub use error::{Absence, Cause, DeltaFault, Error, FileFault, Full, Lost, Outage, Result};
pub use forecast::{Forecast, InForecast, Overlap, RowList, RowListBuilder, RowMarks};
pub use generation::{Claim, Fence, FenceStage, Generation, Moment};
pub use grant::{Grant, Revocations, TokenId};
pub use hello::{CoordinatorNames, Hello, Role, Secret, Welcome};
pub use histogram::Histogram;
pub use hot_rows::{HotRow, HotRows};
pub use legacy::Retired;
pub use limits::MAX_ROUND_BYTES;
pub use lineage::{Landmark, Lineage, Mark};
pub use malformed::Malformed;
pub use namespace::Namespace;
pub use per_table::PerTable;
pub use position::{Attempt, Counts, Position, Positions, RunId, TrainingRun, TrainingRuns};
pub use protobuf::strict;
pub use push::{
    Author, Contents, EarlierPush, Part, Push, PushAttempt, PushedBlock, PushedRow, PushedRows,
    PushedRowsBuilder, Rates, RoundTag, UpdateAt, UpdateReader,
};
pub use read::{
    Found, FoundBlock, FoundRows, FoundRowsBuilder, FoundValues, OpenTables, RowLease, TableNews,
    ValuesReader, WantedBlock, WantedRow, WantedRows, WantedRowsBuilder,
};
pub use retention::{RemovalCause, Retention, RetentionCounts, Verdict};
pub use round_times::RoundTimes;
pub use segments::{Gatherer, HostEnd, Requests, ServerEnd};
pub use short_ids::{IdExpander, IdShortener, Remember, RingSize};
pub use slack_watch::{Echo, SlackWatch};
pub use staleness::Staleness;
pub use table_map::{TableMap, TableSet};
pub use time::Time;
pub use watermark::Progress;
pub use window::{Lag, Nominees, Stride, TableAge, WindowAnswer, WindowPart};
pub use worker::{
    News, OversizedStep, Read, ReadKind, Refusal, Reply, ReplyBody, Request, RequestBody, RequestId, Rows,
    Sequence, Step, Subject, WriterId,
};
