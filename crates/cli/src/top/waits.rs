//! The lines that say how long each job's steps and rounds take, and whom they wait for.

use std::collections::BTreeMap;

use embank_wire::activity::{HostSteps, StepTimes};
use embank_wire::status::{ServerStatus, Status};
use embank_wire::{RoundTimes, ServerId};

use crate::columns::columns;

/// So many hosts and servers are named, and so many jobs listed.
const NAMED: usize = 3;
const MAX_JOBS: usize = 4;
const MAX_NAME_CHARS: usize = 24;
/// A job waits for nobody in particular unless somebody costs it this share of its steps.
const NOTABLE_SHARE: f64 = 0.1;

/// What was timed between two screens.
#[derive(Default)]
pub(super) struct Waits {
    by_primary: BTreeMap<ServerId, RoundTimes>,
    rounds: RoundTimes,
    shards: u64,
    held_up_us: BTreeMap<ServerId, u64>,
    /// By job and host.
    jobs: BTreeMap<String, BTreeMap<u32, StepTimes>>,
    /// By job: its stride, or why it is not in windows.
    windows: BTreeMap<String, String>,
}

/// A host's excess over its job's usual host, in milliseconds a step.
struct Excess {
    host: u32,
    ms: f64,
    is_loader: bool,
}

impl Waits {
    pub fn between(earlier: &Status, status: &Status, hosts: &[HostSteps]) -> Self {
        let mut waits = Self { shards: status.shards.len() as u64, ..Self::default() };
        for ServerStatus { id, round_times, held_up_us, .. } in &status.servers {
            // A coordinator that has only just heard of a server cannot say when its rounds were.
            let Some(before) = earlier.servers.iter().find(|it| it.id == *id) else { continue };
            waits.held_up_us.insert(*id, held_up_us.saturating_sub(before.held_up_us));
            if let Some((times, before)) = round_times.clone().zip(before.round_times.as_ref()) {
                waits.rounds.add(waits.by_primary.entry(*id).or_insert(times.since(before)));
            }
        }
        for HostSteps { job, host, times, stride, why_out } in
            hosts.iter().filter(|it| it.times.total_us() > 0)
        {
            waits.jobs.entry(job.clone()).or_default().insert(*host, *times);
            let out = (!why_out.is_empty()).then(|| format!("not in windows: {why_out}"));
            let inside = stride.map(|it| format!("in windows, at stride {}", it.steps()));
            waits.windows.extend(inside.or(out).map(|it| (job.clone(), it.replace(char::is_control, " "))));
        }
        waits
    }

    /// The stages of the synchronous jobs' rounds, and who costs most. Nothing if there is nobody to name.
    pub fn summary(&self) -> Vec<String> {
        let mut hosts = BTreeMap::from_iter(self.late_hosts());
        for Excess { host, ms, .. } in self.jobs.values().flat_map(excesses) {
            hosts.entry(host).and_modify(|most| *most = most.max(ms)).or_insert(ms);
        }
        let hosts = hosts.into_iter().map(|(host, ms)| (ms, format!("host {host}")));
        let servers =
            self.held_up_us.keys().map(|&server| (self.server_ms(server), format!("server {server}")));
        let mut awaited = Vec::from_iter(hosts.chain(servers).filter(|(ms, _)| *ms > 0.0));
        if awaited.is_empty() {
            return Vec::new();
        }
        awaited.sort_by(|a, b| b.0.total_cmp(&a.0));
        let named = Vec::from_iter(awaited.iter().take(NAMED).map(|(ms, who)| format!("{who} ({ms:.1} ms)")));
        let RoundTimes { first_parts_us, last_parts_us, held_us, commit_us, work_us, rounds, .. } =
            self.rounds;
        let [first, last, held, commit, work] =
            [first_parts_us, last_parts_us, held_us, commit_us, work_us].map(|us| self.per_round(us));
        let stages = format!(
            "round ms {first:.1} first parts, {last:.1} last, {held:.1} held, {commit:.1} commit; {work:.1} work"
        );
        let has_rounds = rounds + first_parts_us + last_parts_us > 0;
        has_rounds.then_some(stages).into_iter().chain([format!("slowest  {}", named.join(", "))]).collect()
    }

    /// A table of the largest jobs, if any is running.
    pub fn jobs(&self) -> Option<String> {
        let mut jobs = Vec::from_iter(&self.jobs);
        jobs.sort_by_key(|(_, hosts)| std::cmp::Reverse(hosts.len()));
        let row = |(name, hosts): (&String, &BTreeMap<u32, StepTimes>)| {
            let mut sum = StepTimes::default();
            hosts.values().for_each(|times| sum.add(*times));
            // A job that is stuck has one step open.
            let per_step = |us| mean_ms(us, sum.steps.max(hosts.len() as u64));
            let [step, loading, computing, waiting] =
                [sum.total_us(), sum.loading_us, sum.computing_us, sum.waiting_us].map(per_step);
            let (ms, whom) = self.awaited_by(hosts);
            let whom = if ms >= step * NOTABLE_SHARE { format!("{whom} ({ms:.0})") } else { "-".into() };
            let [step, loading, computing, waiting] =
                [step, loading, computing, waiting].map(|ms| format!("{ms:.1}"));
            [shown(name), hosts.len().to_string(), step, loading, computing, waiting, whom]
        };
        let titles = ["JOB", "HOSTS", "STEP MS", "LOAD", "MODEL", "WAIT", "WAITS FOR"];
        jobs.truncate(MAX_JOBS);
        let table = (!jobs.is_empty()).then(|| columns(titles, jobs.iter().copied().map(row)))?;
        let windows =
            jobs.iter().filter_map(|it| Some(format!("\n{} is {}", shown(it.0), self.windows.get(it.0)?)));
        Some(windows.fold(table, |text, line| text + &line))
    }

    /// Who costs a job's steps the most, and how many milliseconds.
    fn awaited_by(&self, hosts: &BTreeMap<u32, StepTimes>) -> (f64, String) {
        let steps = hosts.values().map(|times| times.steps).max().unwrap_or(0);
        let loaders = usual(hosts.values().map(|times| mean_ms(times.loading_us, times.steps)));
        let mut all = vec![(loaders, if hosts.len() == 1 { "its loader" } else { "all loaders" }.to_owned())];
        all.extend(
            self.held_up_us.iter().map(|(server, &us)| (mean_ms(us, steps), format!("server {server}"))),
        );
        let excesses = excesses(hosts);
        // Only the primaries see a host whose link is slow, but they do not tell jobs of several hosts apart.
        let is_explained = |host, ms| excesses.iter().any(|it| it.host == host && it.ms >= ms / 2.0);
        let is_alone = self.jobs.values().all(|it| std::ptr::eq(it, hosts) || it.len() == 1);
        let late = self.late_hosts().filter(|&(host, ms)| is_alone && !is_explained(host, ms));
        all.extend(late.map(|(host, ms)| (ms, format!("host {host}"))));
        for &Excess { host, ms, is_loader } in &excesses {
            all.push((ms, if is_loader { format!("host {host}'s loader") } else { format!("host {host}") }));
        }
        all.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are loaders")
    }

    /// The hosts whose parts have come last, with the milliseconds that each has cost a round.
    fn late_hosts(&self) -> impl Iterator<Item = (u32, f64)> {
        self.rounds.hosts_us.iter().map(|(&host, &us)| (host, self.per_round(us)))
    }

    /// What a server costs a round. A primary with a bad link finds all backups slow, so the kindest one's word counts.
    fn server_ms(&self, server: ServerId) -> f64 {
        let saving = self.by_primary.values().filter_map(|times| {
            let saves = *times.saves.get(&server).filter(|saves| **saves > 0)?;
            Some(mean_ms(*times.saves_us.get(&server)?, saves))
        });
        let own_rounds = self.by_primary.get(&server).filter(|times| times.rounds > 0);
        let working = own_rounds.map_or(0.0, |times| mean_ms(times.work_us, times.rounds));
        let steps = self.jobs.values().flat_map(BTreeMap::values).map(|times| times.steps).max();
        let held_up = steps.map_or(0.0, |steps| mean_ms(self.held_up_us[&server], steps));
        held_up.max(saving.reduce(f64::min).unwrap_or(0.0) + working)
    }

    /// A job that is stuck ends no round, but has one open on each shard.
    fn per_round(&self, sum_us: u64) -> f64 {
        mean_ms(sum_us, self.rounds.rounds.max(self.shards))
    }
}

fn shown(job: &str) -> String {
    job.replace(char::is_control, " ").chars().take(MAX_NAME_CHARS).collect()
}

/// Under DDP the other hosts wait in the all-reduce, so all compute for as long, and only loading tells them apart.
fn excesses(hosts: &BTreeMap<u32, StepTimes>) -> Vec<Excess> {
    let loading = |times: &StepTimes| mean_ms(times.loading_us, times.steps);
    let own = |times: &StepTimes| mean_ms(times.loading_us.saturating_add(times.computing_us), times.steps);
    let (usual_loading, usual_own) = (usual(hosts.values().map(loading)), usual(hosts.values().map(own)));
    let excess = |(&host, times)| {
        let (loading, own) = (loading(times) - usual_loading, own(times) - usual_own);
        Excess { host, ms: loading.max(own), is_loader: loading >= own / 2.0 }
    };
    hosts.iter().map(excess).collect()
}

/// The lower median, so that one of two stands out.
fn usual(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}

fn mean_ms(sum_us: u64, count: u64) -> f64 {
    sum_us as f64 / count.max(1) as f64 / 1e3
}
