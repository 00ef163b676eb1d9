//! The sum of the workers' reports, and the metrics made of it.
//!
//! The reports also name their hosts' seats. So a coordinator can bear witness to a host's end, which a new primary cannot.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::net::SocketAddr;

use embank_placement::ClusterMap;
use embank_rows::TableId;
use embank_wire::JobId;
use embank_wire::activity::{Activity, Holdings, HostSteps, StepTimes, TableTraffic, WorkerReport};
use embank_wire::control::Departure;
use parking_lot::Mutex;
use prometheus_client::metrics::MetricType::Counter;
use ring::digest::{SHA256, digest};

use crate::metrics::MetricsPage;

/// So many of one job's seats are remembered.
const MAX_SEATS: u32 = 4096;

/// What the workers that follow this coordinator have reported.
#[derive(Default)]
pub(super) struct Workers(Mutex<Sums>);

#[derive(Default)]
struct Sums {
    done: Activity,
    tables: BTreeMap<TableId, TableTraffic>,
    connected: HashMap<SocketAddr, (Holdings, Option<HostSteps>)>,
    /// How many watches each host has and how the last one left, for the jobs that have any.
    watches: BTreeMap<JobId, BTreeMap<u32, (u32, Departure)>>,
}

/// One worker's place in the sum. What it holds stops counting when this is dropped.
pub(super) struct Reporting<'a> {
    workers: &'a Workers,
    peer: SocketAddr,
    seat: Option<(JobId, u32)>,
}

impl Workers {
    pub fn join(&self, peer: SocketAddr) -> Reporting<'_> {
        Reporting { workers: self, peer, seat: None }
    }

    pub fn sum(&self, map: &ClusterMap) -> WorkerReport {
        let mut sums = self.0.lock();
        sums.tables.retain(|&id, _| map.catalog.table(id).is_some());
        // A host that has dialled again may have two connections for a moment.
        let mut hosts = BTreeMap::<(&str, u32), HostSteps>::new();
        for it in sums.connected.values().flat_map(|(_, host)| host) {
            hosts
                .entry((&it.job, it.host))
                .and_modify(|sum| sum.times.add(it.times))
                .or_insert_with(|| it.clone());
        }
        WorkerReport {
            done: sums.done.clone(),
            held: sums.connected.values().map(|(held, _)| *held).fold(Holdings::default(), Holdings::plus),
            hosts: hosts.into_values().collect(),
            tables: sums.tables.clone(),
            seat: None,
        }
    }

    pub fn describe(&self, map: &ClusterMap, page: &mut MetricsPage) -> fmt::Result {
        let WorkerReport { done, held, hosts, tables, .. } = self.sum(map);
        describe_hosts(&hosts, map, page)?;
        describe_tables(&tables, page)?;
        page.gauge("embank_workers", "Workers that report to this coordinator.", held.workers)?;
        page.gauge("embank_worker_caches", "Their caches: one for each host that shares.", held.caches)?;
        page.gauge("embank_worker_updates_unacknowledged", "Updates not yet saved.", held.unacknowledged)?;
        page.gauge("embank_worker_cache_bytes", "Memory in workers' caches.", held.cache_bytes)?;
        page.counter("embank_worker_lookups", "Ids looked up, duplicates included.", done.lookups)?;
        page.counter("embank_worker_rows_pulled", "Rows that came from shards.", done.rows_pulled)?;
        page.counter("embank_worker_updates", "Updates accepted.", done.updates)?;
        page.counter("embank_worker_rows_pushed", "Gradients sent, after merging.", done.rows_pushed)?;
        page.counter("embank_worker_updates_lost", "Refused, or of unknown outcome.", done.updates_lost)?;
        page.counter("embank_worker_retries", "Requests sent again.", done.retries)?;
        let help = "A trainer's time in all of a step's calls.";
        page.histogram("embank_worker_step_wait_seconds", help, &done.step_wait_us, 1e6)?;
        page.histogram("embank_worker_wait_seconds", "A lookup's wait for its rows.", &done.wait_us, 1e6)
    }
}

/// What the metrics, which anyone may read, call a job or one of its hosts.
///
/// Once a cluster has had namespaces, that is a code. It is the same on all coordinators, and cannot confirm a guess.
pub(super) fn public_name(name: &str, map: &ClusterMap) -> String {
    if map.alias_key == 0 || name.is_empty() {
        return name.into();
    }
    // No namespace has a space, so this is never the key of one's aliases.
    let hash = digest(&SHA256, &[&map.alias_key.to_le_bytes()[..], b" ", name.as_bytes()].concat());
    hash.as_ref()[..6].iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Prometheus keeps the label `job` for itself.
fn describe_hosts(hosts: &[HostSteps], map: &ClusterMap, page: &mut MetricsPage) -> fmt::Result {
    let mut family = |name, help, value: fn(&StepTimes) -> f64| {
        let labels = |it: &HostSteps| [("name", public_name(&it.job, map)), ("host", it.host.to_string())];
        page.labelled(Counter, (name, help), hosts.iter().map(|it| (labels(it), value(&it.times))))
    };
    family("embank_job_steps", "Steps of each host of each job.", |it| it.steps as f64)?;
    family("embank_job_loading_seconds", "From a step to the next lookup.", |it| it.loading_us as f64 / 1e6)?;
    family("embank_job_computing_seconds", "From there to the step.", |it| it.computing_us as f64 / 1e6)?;
    family("embank_job_waiting_seconds", "In embank's calls.", |it| it.waiting_us as f64 / 1e6)
}

/// Tables go by their ids, since anyone may read the metrics.
fn describe_tables(tables: &BTreeMap<TableId, TableTraffic>, page: &mut MetricsPage) -> fmt::Result {
    let mut family = |name, help, value: fn(&TableTraffic) -> u64| {
        page.family(Counter, (name, help), "table", tables.iter().map(|(id, it)| (id, value(it))))
    };
    family("embank_table_lookups", "Ids looked up in each table.", |it| it.lookups)?;
    family("embank_table_rows_pulled", "Its rows that came from shards.", |it| it.rows_pulled)?;
    family("embank_table_rows_pushed", "Its gradients sent, after merging.", |it| it.rows_pushed)
}

impl Reporting<'_> {
    pub fn add(&mut self, report: WorkerReport, map: &ClusterMap) {
        let WorkerReport { mut done, held, hosts, tables, seat } = report;
        self.move_to(seat.filter(|&(_, host)| host < MAX_SEATS));
        done.rows_moved.truncate(map.shards.len());
        let mut sums = self.workers.0.lock();
        sums.done = sums.done.plus(&done);
        for (id, traffic) in tables.into_iter().filter(|&(id, _)| map.catalog.table(id).is_some()) {
            sums.tables.entry(id).or_default().add(traffic);
        }
        let (its_held, its_host) = sums.connected.entry(self.peer).or_default();
        *its_held = held;
        if let Some(HostSteps { job, host, times, stride, why_out }) = hosts.first() {
            if its_host.is_none() && *host == 0 && map.alias_key != 0 {
                tracing::info!(?job, code = public_name(job, map), "the metrics show a job by its code");
            }
            // A new term may give it another place.
            let earlier = its_host.take().filter(|it| it.host == *host);
            let mut sum = earlier.unwrap_or_else(|| HostSteps::new(job, *host, StepTimes::default()));
            sum.times.add(*times);
            *its_host = Some(sum.in_windows(*stride, why_out));
        }
    }

    pub fn has_seat(&self) -> bool {
        self.seat.is_some()
    }

    /// This worker's job and those of its hosts whose watches have all broken off or moved to another term, if there are any.
    pub fn departed(&self) -> Option<(JobId, Vec<(u32, Departure)>)> {
        let (job, _) = self.seat?;
        let sums = self.workers.0.lock();
        let watches = sums.watches[&job].iter();
        let hosts =
            Vec::from_iter(watches.filter_map(|(&host, &(count, how))| (count == 0).then_some((host, how))));
        (!hosts.is_empty()).then_some((job, hosts))
    }

    fn move_to(&mut self, seat: Option<(JobId, u32)>) {
        if seat == self.seat {
            return;
        }
        self.leave_seat(Departure::Regrouped);
        self.seat = seat;
        if let Some((job, host)) = seat {
            self.workers.0.lock().watches.entry(job).or_default().entry(host).or_default().0 += 1;
        }
    }

    fn leave_seat(&mut self, how: Departure) {
        let Some((job, host)) = self.seat.take() else { return };
        let mut sums = self.workers.0.lock();
        let watches = sums.watches.get_mut(&job).expect("its watch is counted");
        watches.entry(host).and_modify(|it| *it = (it.0 - 1, how));
        if watches.values().all(|&(count, _)| count == 0) {
            sums.watches.remove(&job);
        }
    }
}

impl Drop for Reporting<'_> {
    fn drop(&mut self) {
        self.leave_seat(Departure::BrokeOff);
        self.workers.0.lock().connected.remove(&self.peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_host_whose_every_watch_has_broken_off_or_moved_on_has_departed() {
        let (workers, job) = (Workers::default(), JobId(7));
        let watch = |host| {
            let mut watch = workers.join(SocketAddr::from(([127, 0, 0, 1], 1)));
            watch.move_to(Some((job, host)));
            watch
        };
        let (survivor, mut moving, redialled) = (watch(0), watch(1), watch(2));
        moving.move_to(None);
        drop((moving, watch(2), watch(3)));
        assert_eq!(
            survivor.departed(),
            Some((job, vec![(1, Departure::Regrouped), (3, Departure::BrokeOff)]))
        );
        let back = watch(3);
        assert_eq!(survivor.departed(), Some((job, vec![(1, Departure::Regrouped)])));
        drop((survivor, redialled, back));
        assert!(workers.0.lock().watches.is_empty());
    }
}
