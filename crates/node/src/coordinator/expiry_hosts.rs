//! The names of the hosts that have held expiry back. Logs do not have them, so a new primary cannot name a silent host.

use std::collections::{HashMap, VecDeque};

use embank_rows::ShardId;
use embank_wire::WriterId;
use embank_wire::status::ExpiryLag;

/// So many are remembered for each shard.
const MAX_NAMES: usize = 4;

/// For each shard, newest first.
#[derive(Default)]
pub(super) struct ExpiryHosts(HashMap<ShardId, VecDeque<(WriterId, String)>>);

impl ExpiryHosts {
    /// Notes the name in `lag`, or fills in the one that an earlier primary gave.
    pub fn name(&mut self, shard: ShardId, lag: &mut ExpiryLag) {
        let names = self.0.entry(shard).or_default();
        let known =
            names.iter().position(|(writer, _)| *writer == lag.writer).and_then(|at| names.remove(at));
        if lag.host.is_empty() {
            lag.host = known.map(|(_, name)| name).unwrap_or_default();
        }
        if !lag.host.is_empty() {
            names.push_front((lag.writer, lag.host.clone()));
            names.truncate(MAX_NAMES);
        }
    }
}
