//! `embank top`.

mod waits;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use console::{Term, style};
use embank_admin::{Operator, Options};
use embank_wire::activity::{TableTraffic, WorkerReport};
use embank_wire::status::{ServerCondition, ShardCondition, ShardStatus, Status};
use embank_wire::{RetentionCounts, TableInfo, size};

use self::waits::Waits;
use crate::columns::columns;
use crate::flags::{ClusterArgs, seconds};
use crate::print_line;

const BARS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
const TREND_LENGTH: usize = 30;
/// The busiest tables are listed, in this share of the rows that are left.
const TABLES_SHARE: usize = 3;
const MAX_NAME_CHARS: usize = 36;

/// Watch each job's steps and whom they wait for, traffic by table and by shard, and memory, live
///
/// Each worker reports to one coordinator, so name them all. Ctrl-C ends it.
///
/// A job's step is split into LOAD, from a step to the next lookup; MODEL, from there to the step; and WAIT,
/// in embank's calls. All are means over the hosts. A line below gives a job's stride, or why it is not in
/// windows. TRAFFIC is a table's share of the floats that cross the
/// network.
///
/// The same figures are in the coordinators' metrics embank_job_*, embank_table_* and
/// embank_server_held_up_seconds_total, and in the servers' embank_round_*. Metrics name tables by the ids in
/// `embank status --json`. On a cluster with namespaces they name jobs by codes, which the coordinators log.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank top 127.0.0.1:7400
  embank top a:7400,b:7400,c:7400 --interval 10 --once")]
pub(crate) struct Args {
    /// The time between screens, over which rates are taken. Workers report once a second
    #[arg(long, default_value = "3", value_name = "SECONDS", value_parser = seconds)]
    interval: Duration,
    // Off by default, since a person watches the screen change. Turn it on for scripts. Gain not measured.
    // Journal: journal/design/operations.md.
    /// Print one screen and exit
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let (operator, terminal) = (args.cluster.operator()?, Term::stdout());
    let mut earlier = operator.status()?;
    let mut sources = Source::all(&args.cluster)?;
    let mut trend = VecDeque::new();
    let mut sampled_at = Instant::now();
    loop {
        std::thread::sleep(args.interval);
        let workers =
            sources.iter_mut().filter_map(Source::sample).fold(WorkerReport::default(), WorkerReport::plus);
        let seconds = std::mem::replace(&mut sampled_at, Instant::now()).elapsed().as_secs_f64();
        trend.push_back(workers.done.lookups as f64 / seconds);
        trend.drain(..trend.len().saturating_sub(TREND_LENGTH));

        let (height, width) = terminal.size();
        let mut text = match operator.status() {
            Ok(status) => {
                let waits =
                    Waits::between(&std::mem::replace(&mut earlier, status.clone()), &status, &workers.hosts);
                Screen { status, workers, waits, seconds, trend: &trend }.draw(height.into(), width.into())
            }
            Err(error) if args.once => return Err(error.into()),
            Err(error) => error.to_string(),
        };
        if args.once {
            print_line(text);
            return Ok(());
        }
        if terminal.is_term() {
            terminal.clear_screen()?;
        } else {
            text.push('\n');
        }
        terminal.write_line(&text)?;
    }
}

/// One coordinator's sum of its workers' reports.
struct Source {
    operator: Operator,
    last: Option<WorkerReport>,
}

impl Source {
    fn all(cluster: &ClusterArgs) -> Result<Vec<Self>> {
        let options = Options {
            timeout: Duration::from_secs(1),
            security: cluster.load_security()?,
            ..Options::default()
        };
        let start = |address| {
            let mut source = Self { operator: Operator::new(address, options.clone())?, last: None };
            source.sample();
            Ok(source)
        };
        cluster.address.split(',').map(start).collect()
    }

    /// What was done since the last sample, and is held now, if the coordinator answered both times.
    fn sample(&mut self) -> Option<WorkerReport> {
        let earlier = self.last.take();
        let now = self.operator.workers().ok()?;
        Some(self.last.insert(now).since(&earlier?))
    }
}

struct Screen<'a> {
    status: Status,
    /// In the last so many `seconds`.
    workers: WorkerReport,
    waits: Waits,
    seconds: f64,
    trend: &'a VecDeque<f64>,
}

impl Screen<'_> {
    fn draw(&self, height: usize, width: usize) -> String {
        let mut lines = self.summary();
        let add = |lines: &mut Vec<String>, part: Option<String>| {
            lines.extend(
                part.iter().flat_map(|part| std::iter::once("").chain(part.lines())).map(String::from),
            );
        };
        add(&mut lines, self.waits.jobs());
        let shard_map = self.shard_map(width).join("\n");
        let rows_left = height.saturating_sub(lines.len() + shard_map.lines().count() + 1);
        add(&mut lines, self.busiest_tables((rows_left / TABLES_SHARE).max(1)));
        add(&mut lines, Some(shard_map));
        lines.push(String::new());
        let max_rows = height.saturating_sub(lines.len() + 2).max(1);
        lines.push(self.worst_shards(max_rows));
        lines.join("\n")
    }

    fn summary(&self) -> Vec<String> {
        let Self { status, workers: WorkerReport { done, held, .. }, .. } = self;
        let up = status.servers.iter().filter(|it| it.state != ServerCondition::Dead).count();
        let healthy = status.shards.iter().filter(|it| it.state <= ShardCondition::Moving).count();
        let (servers, shards) = (status.servers.len(), status.shards.len());
        let full = crate::status::describe_full(status);
        let heading = format!(
            "{up} of {servers} servers up, {healthy} of {shards} shards healthy{full}, {} workers in {} caches",
            held.workers, held.caches
        );
        let heading = if up == servers && healthy == shards && full.is_empty() {
            style(heading)
        } else {
            style(heading).red()
        };

        let local = |moved: u64, all: u64| {
            format!("{:3.0}% local", 100.0 * all.saturating_sub(moved) as f64 / all.max(1) as f64)
        };
        let bandwidth = |count: u64| size::show((count as f64 / self.seconds) as u64);
        let peak = self.trend.iter().copied().fold(0.0, f64::max);
        let trend: String = self.trend.iter().map(|&rate| bar(rate, peak)).collect();
        let mut lines = vec![
            heading.bold().to_string(),
            format!(
                "lookups  {:>9}  {}  {trend}",
                self.rate(done.lookups),
                local(done.rows_pulled, done.lookups)
            ),
            format!(
                "updates  {:>9}  {}  {} unacknowledged, {} lost",
                self.rate(done.updates),
                local(done.rows_pushed, done.updates),
                short(held.unacknowledged as f64),
                done.updates_lost
            ),
            format!(
                "wait     {:.1} ms a step, p99 under {:.1} ms; {:.1} ms a lookup",
                done.step_wait_us.mean() / 1e3,
                done.step_wait_us.quantile(0.99) as f64 / 1e3,
                done.wait_us.mean() / 1e3,
            ),
        ];
        lines.extend(self.waits.summary());
        lines.extend([
            format!(
                "network  {}/s from workers, {}/s to them, {} retries",
                bandwidth(done.bytes_sent),
                bandwidth(done.bytes_received),
                done.retries
            ),
            format!("memory   {}; {} in caches", self.memory(), size::show(held.cache_bytes)),
        ]);
        lines.extend(self.retention());
        lines.extend(
            status
                .trouble
                .iter()
                .map(|why| style(format!("Failover cannot happen: {why}")).red().to_string()),
        );
        lines
    }

    /// What the running servers have admitted and removed since they started, if anything.
    fn retention(&self) -> Option<String> {
        let counts = self.status.servers.iter().filter_map(|server| Some(server.usage?.retention));
        let sum = counts.reduce(RetentionCounts::plus).filter(|sum| *sum != RetentionCounts::default())?;
        let [admitted, refused, expired, evicted, deleted] = [
            sum.rows_admitted,
            sum.updates_not_admitted,
            sum.rows_expired,
            sum.rows_evicted,
            sum.rows_deleted,
        ]
        .map(|count| short(count as f64));
        Some(format!(
            "rows     {admitted} admitted, {refused} refused, {expired} expired, {evicted} evicted, {deleted} deleted"
        ))
    }

    fn memory(&self) -> String {
        let usages = || self.status.servers.iter().filter_map(|server| Some((server.id, server.usage?)));
        let used = size::show(usages().map(|(_, it)| it.memory_bytes).sum());
        let fullest =
            usages().map(|(id, it)| (it.memory_bytes * 100 / it.memory_budget_bytes.max(1), id)).max();
        fullest.map_or("unknown".into(), |(percent, id)| {
            format!("{used} on servers, most on {id} ({percent}% full)")
        })
    }

    /// By their share of the floats that cross the network. A cluster's only table needs no row of its own.
    fn busiest_tables(&self, max_rows: usize) -> Option<String> {
        let traffic = |table: &'_ TableInfo| {
            let it = *self.workers.tables.get(&table.id).filter(|it| **it != TableTraffic::default())?;
            Some((
                (it.rows_pulled as f64 + it.rows_pushed as f64) * table.spec.dim as f64,
                table.name.clone(),
                it,
            ))
        };
        let mut tables = Vec::from_iter(self.status.tables.iter().filter_map(traffic));
        tables.sort_by(|a, b| b.0.total_cmp(&a.0));
        let all: f64 = tables.iter().map(|(floats, ..)| floats).sum();
        let row = |(floats, name, it): &(f64, String, TableTraffic)| {
            // The end of a long name tells more than its start.
            let name = name.chars().skip(name.chars().count().saturating_sub(MAX_NAME_CHARS)).collect();
            let [lookups, pulled, pushed] =
                [it.lookups, it.rows_pulled, it.rows_pushed].map(|it| self.rate(it));
            [name, format!("{:.0}%", 100.0 * floats / all.max(1.0)), lookups, pulled, pushed]
        };
        let titles = ["TABLE", "TRAFFIC", "LOOKUPS", "PULLED", "PUSHED"];
        (!tables.is_empty() && self.status.tables.len() > 1)
            .then(|| columns(titles, tables.iter().take(max_rows).map(row)))
    }

    /// One character for each shard, so that hundreds fit and an odd one stands out.
    fn shard_map(&self, width: usize) -> Vec<String> {
        let shards = &self.status.shards;
        let busiest = shards.iter().map(|shard| self.moved(shard)).max().unwrap_or(0) as f64;
        let mean =
            self.workers.done.rows_moved.iter().map(|&rows| rows as f64).sum::<f64>() / shards.len() as f64;
        let cell = |shard: &ShardStatus| match shard.state {
            ShardCondition::Healthy | ShardCondition::Moving => {
                style(bar(self.moved(shard) as f64, busiest)).green()
            }
            ShardCondition::Rebuilding => style('r').yellow(),
            ShardCondition::Degraded => style('D').yellow(),
            ShardCondition::Waiting => style('W').red(),
            ShardCondition::Lost => style('L').red().reverse(),
        };
        let line = |some: &[ShardStatus]| {
            format!(
                "{:>7}  {}",
                some[0].id,
                some.iter().map(|shard| cell(shard).to_string()).collect::<String>()
            )
        };
        let skew = if mean > 0.0 { busiest / mean } else { 1.0 };
        let mut lines = vec![format!(
            "shards   busiest {skew:.2}x the mean (r rebuilding, D degraded, W waiting, L lost)"
        )];
        lines.extend(shards.chunks((width.saturating_sub(9) / 10).max(1) * 10).map(line));
        lines
    }

    /// Those in trouble, and then the busiest.
    fn worst_shards(&self, max_rows: usize) -> String {
        let mut shards: Vec<_> = self.status.shards.iter().collect();
        shards.sort_by_key(|shard| Reverse((shard.state, self.moved(shard))));
        let row = |shard: &ShardStatus| {
            let primary = self.status.servers.iter().find(|server| Some(server.id) == shard.primary);
            [
                shard.id.to_string(),
                format!("{:?}", shard.state).to_lowercase(),
                self.rate(self.moved(shard)),
                shard.lag.to_string(),
                primary.map_or("-".into(), |server| format!("{} on {}", server.id, server.machine)),
            ]
        };
        columns(["SHARD", "STATE", "ROWS", "LAG", "PRIMARY"], shards.into_iter().take(max_rows).map(row))
    }

    fn moved(&self, shard: &ShardStatus) -> u64 {
        self.workers.done.rows_moved.get(shard.id.0 as usize).copied().unwrap_or(0)
    }

    fn rate(&self, count: u64) -> String {
        format!("{}/s", short(count as f64 / self.seconds))
    }
}

fn bar(value: f64, peak: f64) -> char {
    BARS[((value / peak.max(1.0) * 7.0).round() as usize).min(7)]
}

fn short(number: f64) -> String {
    let unit = [(1e9, "G"), (1e6, "M"), (1e3, "k")].into_iter().find(|(size, _)| number >= *size);
    unit.map_or(format!("{number:.0}"), |(size, name)| format!("{:.1} {name}", number / size))
}

#[cfg(test)]
mod tests {
    use embank_rows::ShardId;
    use embank_wire::activity::Activity;

    use super::*;

    #[test]
    fn a_hundred_and_twenty_shards_fit_a_small_terminal_with_the_lost_one_first() {
        let shard = |id| ShardStatus {
            id: ShardId(id),
            primary: None,
            in_sync: Vec::new(),
            state: if id == 77 { ShardCondition::Lost } else { ShardCondition::Healthy },
            epoch: Default::default(),
            committed: Default::default(),
            lag: 3,
            rebuild: None,
            expiry_lag: Default::default(),
            updates_abandoned: 0,
            tolerates_now: 1,
            archive: None,
        };
        let (cluster, revision, history, durability, redundant, trouble, servers, tables) =
            Default::default();
        let shards = (0..120).map(shard).collect();
        let status = Status {
            initialized: true,
            tolerate: 1,
            tolerates_now: 1,
            third_holder: None,
            byte_limits: Default::default(),
            updates_abandoned: 0,
            warnings: Vec::new(),
            cluster,
            revision,
            history,
            durability,
            redundant,
            trouble,
            servers,
            shards,
            tables,
        };
        let done = Activity { lookups: 156_000_000, rows_moved: (0..120).collect(), ..Activity::default() };
        let trend = VecDeque::from([1.0; TREND_LENGTH]);
        let workers = WorkerReport { done, ..WorkerReport::default() };
        let text =
            Screen { status, workers, waits: Waits::default(), seconds: 2.0, trend: &trend }.draw(24, 80);

        let text = console::strip_ansi_codes(&text);
        assert!(text.lines().count() < 24 && text.lines().all(|line| line.chars().count() <= 80), "{text}");
        assert!(text.contains("78.0 M/s") && text.contains("2.00x the mean"), "{text}");
        let mut listed = text.lines().skip_while(|line| !line.starts_with("SHARD")).skip(1);
        assert!(
            listed.next().unwrap().starts_with("77 ") && listed.next().unwrap().starts_with("119 "),
            "{text}"
        );
    }
}
