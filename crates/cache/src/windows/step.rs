//! What a trainer and its host's cache tell each other while their job is in windows.

use std::sync::Arc;

use embank_rows::ShardId;
use embank_wire::{HotRows, Stride, TableSet, WindowAnswer};
use serde::{Deserialize, Serialize};

/// What a trainer hands over with a [step](crate::PendingCall::in_window) that it takes in windows.
///
/// A job enters windows with its first such step, which must begin a term or follow a drain. It keeps that stride until
/// it drains, regroups or ends. All trainers of all hosts give the same, apart from the moves. The step's objection
/// must be settled: none, or raised.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WindowStep {
    /// How many steps a window has.
    pub stride: Stride,
    /// The tables that the job trains. Only their rows can be hot.
    pub tables: TableSet,
    /// Whether the job is about to drain, so that the shards whose turn this is need elect and read nothing.
    pub is_closing: bool,
    /// Whether the hot rows have taken every step of the windows that end now. If not, their sums count instead.
    pub has_moves: bool,
    /// A checksum of the hot rows, their summed gradients and the rates in the windows that end now.
    pub checksum: u64,
    /// The hot rows' moves in those windows. Only trainer 0 gives any, and only for the shards whose number is its host's,
    /// modulo the hosts.
    pub moves: Vec<(ShardId, HotRows)>,
}

/// The hot rows of one shard's present window, and those of the window before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotWindow {
    /// Whose rows they are.
    pub shard: ShardId,
    /// The rows lack their moves of the window before.
    pub answer: Arc<WindowAnswer>,
}
