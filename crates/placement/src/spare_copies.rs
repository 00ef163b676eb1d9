//! Which copies may be deleted. A server deletes none but those that the map lists for its present run.
//!
//! That a shard was once fully replicated proves nothing now: its holders may have died since, unnoticed, and the
//! copy may have been brought back for that very reason. So a copy is spare only once all holders have reported
//! whole rows *after* it was found to be unneeded, and have by then seen a map in which its server runs.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use embank_rows::ShardId;
use embank_wire::Time;

use crate::map::{ClusterMap, Member};
use crate::monitor::Monitor;
use crate::report::RowsHeld;
use crate::third_holder;

/// The copies that the map does not need, each with the time and the map's revision at which that was noticed.
#[derive(Debug, Default)]
pub(crate) struct SpareCopies(BTreeMap<(Member, ShardId), (Time, u64)>);

impl SpareCopies {
    /// Lists in `next`, which is to follow `stored`, the copies that are proven spare now, and no others.
    pub fn review(&mut self, now: Time, stored: &ClusterMap, next: &mut ClusterMap, monitor: &Monitor) {
        let (earlier, space) = (std::mem::take(&mut self.0), OnceCell::new());
        for report in monitor.reports().filter(|report| stored.is_running(report.member)) {
            let (member, server) = (report.member, report.member.server);
            for copy in &report.replicas {
                let (shard, placement) = (copy.shard, next.placement(copy.shard));
                let is_unneeded = placement.has_had_two_copies()
                    && !next.names(shard, server)
                    && !third_holder::keeps_copy(next, monitor, &space, member, copy);
                let Some(pair) = placement.active.filter(|_| is_unneeded) else {
                    continue;
                };
                let (noticed, revision) = *earlier.get(&(member, shard)).unwrap_or(&(now, stored.revision));
                self.0.insert((member, shard), (noticed, revision));
                let vouches = |holder| {
                    monitor.report_since(holder, noticed).is_some_and(|it| it.revision >= revision)
                        && monitor.replica(holder, shard).is_some_and(|it| {
                            it.rows_in_role(pair, holder) == RowsHeld::Ready && it.tip.epoch == pair.epoch
                        })
                };
                if pair.members().all(vouches) {
                    next.servers.entry(server).and_modify(|entry| entry.spare.push(shard));
                }
            }
        }
    }
}
