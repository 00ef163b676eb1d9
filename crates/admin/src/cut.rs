//! A cut: all shards hold a snapshot of some tables, so that training can go on before any file is touched.
//!
//! It takes one round trip to each server, and nothing is logged. The caller keeps its job from closing a round meanwhile,
//! so every shard is cut after the same step.
//!
//! Afterwards each shard narrows its snapshot to the rows that changed since the last manifest. A snapshot that reaches
//! its bound before it is read is dropped. A shard that has lost its snapshot begins another, which counts only if
//! nobody has written the tables since the cut.

use std::collections::BTreeMap;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use embank_checkpoint::TableMoment;
use embank_client::ControlClient;
use embank_rows::{ShardId, TableId};
use embank_wire::control::{ServerAnswer, ServerCall};
use embank_wire::transfer::{JobId, SnapshotInfo, TableStats};
use embank_wire::{Cause, ClusterId, LogIndex, Mark, Outage, Routes};

use crate::transfers::{
    KEEP_ALIVE_INTERVAL, KEEP_ALIVE_TIMEOUT, MAX_DIRECT_SHARDS, MAX_RELAYED_SHARDS, Transfers, unexpected,
};
use crate::{Error, Needed, Result, TableState};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A shard that waits for its turn keeps the old value of every row that changes meanwhile.
const MAX_CUT_SHARDS: usize = 512;

/// The snapshots that servers hold. Dropping it lets them go.
pub(crate) struct Cut {
    pub id: JobId,
    /// For each shard, see [`TableStats::fingerprint`].
    fingerprints: Vec<u64>,
    _keeps_alive: Sender<()>,
}

impl Transfers {
    /// Has every shard hold the `needed` tables as they are now, and returns their states. The next checkpoint or
    /// version of these tables has those rows, or fails.
    pub fn cut(&self, needed: &Needed) -> Result<Vec<TableState>> {
        let id = JobId(embank_link::random());
        let (keeps_alive, ended) = channel();
        let (control, cluster) = (self.pool_control.with_timeout(KEEP_ALIVE_TIMEOUT)?, self.id);
        let keep_alive = move || {
            while ended.recv_timeout(KEEP_ALIVE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                tell_servers(&control, cluster, id, false);
            }
            tell_servers(&control, cluster, id, true);
        };
        let thread = std::thread::Builder::new().name("embank-cut".into()).spawn(keep_alive);
        thread.map_err(|error| Error::unavailable(format!("cannot start a thread: {error}")))?;
        let (states, fingerprints) = self.ask_servers(needed, Some(id))?;
        *self.cut.lock() = Some(Cut { id, fingerprints, _keeps_alive: keeps_alive });
        Ok(states)
    }

    /// Lets go of the snapshots of a cut that have not been written.
    pub fn end_cut(&self) {
        self.cut.lock().take();
    }

    /// What [`Self::cut`] returns, with nothing held.
    pub fn states(&self, needed: &Needed) -> Result<Vec<TableState>> {
        Ok(self.ask_servers(needed, None)?.0)
    }

    /// The mark of each shard's log at its place in `positions`, or else at its end. Two copies of a cluster that have
    /// gone their own ways have the same tables and histories, and only these tell them apart.
    pub fn marks(&self, positions: &[LogIndex]) -> Result<Vec<(LogIndex, Option<Mark>)>> {
        let (began, mut found) = (Instant::now(), BTreeMap::new());
        let mut shards = Vec::from_iter((0..self.shards).map(ShardId));
        loop {
            let servers = by_primary(&self.pool_control.routes()?, shards.iter().copied());
            let answers = self.pool.run("marks", servers.len(), MAX_DIRECT_SHARDS, |server, _| {
                let shards = servers[server].iter().map(|&it| (it, positions.get(it.0 as usize).copied()));
                let call = ServerCall::Marks { cluster: self.id, shards: shards.collect() };
                self.pool_control.call_primary(servers[server][0], call)
            })?;
            for answer in answers {
                let ServerAnswer::Marks(marks) = answer else { return Err(unexpected(answer)) };
                found.extend(marks.into_iter().map(|(shard, position, mark)| (shard, (position, mark))));
            }
            shards.retain(|it| !found.contains_key(it));
            if shards.is_empty() {
                return Ok(found.into_values().collect());
            } else if began.elapsed() > self.control.options().timeout {
                return Err(Outage { shards, detail: "no primary has answered".into() }.into());
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    /// How many shards write their rows at once.
    pub(crate) fn shards_at_once(&self, is_direct: bool) -> usize {
        match (is_direct, self.cut.lock().is_some()) {
            (true, true) => MAX_CUT_SHARDS,
            (true, false) => MAX_DIRECT_SHARDS,
            (false, _) => MAX_RELAYED_SHARDS,
        }
    }

    fn ask_servers(&self, needed: &Needed, cut: Option<JobId>) -> Result<(Vec<TableState>, Vec<u64>)> {
        let (began, catalog) = (Instant::now(), self.catalog_for(Some(needed))?);
        let mut tables = Vec::from_iter(catalog.tables.iter().map(|table| table.id));
        let with_candidates = catalog.tables.iter().filter(|table| table.retention.has_admission());
        tables.extend(with_candidates.map(|table| table.id.candidates()));
        let (mut fingerprints, mut sums) = (BTreeMap::new(), Vec::new());
        loop {
            let lacking = || (0..self.shards).map(ShardId).filter(|shard| !fingerprints.contains_key(shard));
            let servers = by_primary(&self.pool_control.routes()?, lacking());
            let answers = self.pool.run("cut", servers.len(), MAX_DIRECT_SHARDS, |server, _| {
                let (shards, tables) = (servers[server].clone(), tables.clone());
                let call =
                    ServerCall::Cut { cluster: self.id, history: catalog.history, cut, shards, tables };
                self.pool_control.call_primary(servers[server][0], call)
            })?;
            for answer in answers {
                match answer {
                    ServerAnswer::Cut(shards, _) if shards.is_empty() => {}
                    ServerAnswer::Cut(shards, stats) if stats.len() == tables.len() => {
                        fingerprints.extend(shards);
                        sums.push(stats);
                    }
                    other => return Err(unexpected(other)),
                }
            }
            let shards =
                Vec::from_iter((0..self.shards).map(ShardId).filter(|it| !fingerprints.contains_key(it)));
            if shards.is_empty() {
                break;
            } else if began.elapsed() > self.control.options().timeout {
                return Err(Outage { shards, detail: "no primary has answered".into() }.into());
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
        let states = catalog.tables.into_iter().enumerate().map(|(place, info)| {
            let stats = sums.iter().map(|server| &server[place]).sum();
            TableState {
                moment: TableMoment::new(self.id, info.history_in_moments(catalog.history), info.id, &stats),
                info,
                stats,
            }
        });
        Ok((states.collect(), fingerprints.into_values().collect()))
    }
}

impl Cut {
    /// A primary that lacks the cut's snapshot takes a new one, which is as good if nobody has written the `tables` since.
    pub fn check(
        &self,
        shard: ShardId,
        tables: impl Iterator<Item = TableId>,
        found: &SnapshotInfo,
    ) -> Result<()> {
        // The caller names a table that has been dropped.
        if !found.dropped.is_empty()
            || TableStats::fingerprint(tables.zip(&found.tables)) == self.fingerprints[shard.0 as usize]
        {
            return Ok(());
        }
        let why = format!(
            "shard {shard} has lost the rows of the step that was being saved: its primary has changed, or they changed \
             faster than they could be written. What was saved before is still in force. Save again"
        );
        Err(Cause::Conflict(why).into())
    }
}

/// A failure that lasts is met again by whoever writes the rows.
fn tell_servers(control: &ControlClient, cluster: ClusterId, cut: JobId, has_ended: bool) {
    let Ok(routes) = control.routes() else { return };
    for shards in by_primary(&routes, (0..routes.primaries.len() as u32).map(ShardId)) {
        let _ = control.call_primary(shards[0], ServerCall::KeepCut { cluster, cut, has_ended });
    }
}

pub(crate) fn by_primary(routes: &Routes, shards: impl Iterator<Item = ShardId>) -> Vec<Vec<ShardId>> {
    let mut servers = BTreeMap::<_, Vec<_>>::new();
    shards.for_each(|shard| servers.entry(routes.address(shard)).or_default().push(shard));
    servers.into_values().collect()
}
