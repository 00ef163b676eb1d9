//! `embank status`.

use std::collections::BTreeSet;
use std::fmt::Debug;

use anyhow::Result;
use embank_wire::size;
use embank_wire::status::{
    ExpiryLag, Rebuild, ServerCondition, ServerStatus, ShardCondition, ShardStatus, Status,
};

use crate::columns::columns;
use crate::flags::ClusterArgs;
use crate::print_line;

/// Beyond this many shards, the healthy ones are left out of the table.
const MAX_SHARDS_LISTED: usize = 32;

/// Show the servers and shards of a cluster, and what needs doing
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank status 127.0.0.1:7400
  embank status 127.0.0.1:7400 --json | jq '.shards[] | select(.state != \"healthy\")'")]
pub(crate) struct Args {
    // Off by default, since text is for people. Turn it on for scripts. Gain not measured. No journal entry.
    /// Print everything, as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let status = args.cluster.operator()?.status()?;
    print_line(if args.json {
        serde_json::to_string_pretty(&status)?
    } else {
        describe(&status, &args.cluster.address)
    });
    Ok(())
}

fn describe(status: &Status, address: &str) -> String {
    let Status { cluster, history, durability, servers, shards, tables, .. } = status;
    let healthy = shards.iter().filter(|shard| shard.state <= ShardCondition::Moving).count();
    let summary = format!(
        "{healthy} of {} shards healthy{}; {}; tables: {}; durability: {durability}; history: {history}; cluster: {cluster}",
        shards.len(),
        describe_full(status),
        describe_tolerance(status),
        tables.len()
    );
    let is_listed =
        |shard: &&ShardStatus| shards.len() <= MAX_SHARDS_LISTED || shard.state != ShardCondition::Healthy;
    let listed: Vec<_> = shards.iter().filter(is_listed).map(shard_row).collect();
    let server_titles =
        ["SERVER", "STATE", "ADDRESS", "MACHINE", "PRIMARIES", "COPIES", "MEMORY", "DISK FREE"];
    let shard_titles = ["SHARD", "STATE", "PRIMARY", "IN SYNC", "EPOCH", "COMMITTED", "REBUILD"];

    let mut parts = vec![summary, columns(server_titles, servers.iter().map(server_row))];
    parts.extend((!listed.is_empty()).then(|| columns(shard_titles, listed)));
    parts.extend(describe_expiry(shards));
    let limits =
        status.byte_limits.iter().map(|(namespace, &bytes)| [namespace.to_string(), size::show(bytes)]);
    parts.extend((!status.byte_limits.is_empty()).then(|| columns(["NAMESPACE", "LIMIT"], limits)));
    parts.extend(Some(advice(status, address).join("\n")).filter(|advice| !advice.is_empty()));
    parts.join("\n\n")
}

/// What follows the count of healthy shards, which says only that their rows are safe.
pub(crate) fn describe_full(status: &Status) -> String {
    match status.servers.iter().filter(|it| is_full(it)).count() {
        0 => String::new(),
        1 => ", but 1 FULL server refuses writes".into(),
        full => format!(", but {full} FULL servers refuse writes"),
    }
}

fn describe_tolerance(&Status { tolerate, tolerates_now, .. }: &Status) -> String {
    match tolerates_now == tolerate {
        true => format!("losses tolerated: {tolerates_now}"),
        false => format!("losses tolerated: {tolerates_now} now, {tolerate} wanted"),
    }
}

fn is_full(server: &ServerStatus) -> bool {
    server.state != ServerCondition::Dead && server.usage.is_some_and(|usage| usage.full)
}

fn server_row(server: &ServerStatus) -> [String; 8] {
    let (memory, disk) = server.usage.map_or(("-".into(), "-".into()), |usage| {
        let (used, budget) = (size::show(usage.memory_bytes), size::show(usage.memory_budget_bytes));
        let on_disk = if usage.rows_on_disk > 0 {
            format!(", {} rows on disk", usage.rows_on_disk)
        } else {
            String::new()
        };
        (format!("{used} of {budget}{on_disk}"), size::show(usage.disk_free_bytes))
    });
    let (id, primaries, copies) =
        (server.id.to_string(), server.primaries.to_string(), server.replicas.to_string());
    let state =
        if server.slow && server.state == ServerCondition::Up { "slow".into() } else { name(server.state) };
    [id, state, server.address.clone(), server.machine.clone(), primaries, copies, memory, disk]
}

fn shard_row(shard: &ShardStatus) -> [String; 7] {
    let primary = shard.primary.map_or("-".into(), |server| server.to_string());
    let holder = |&id| if Some(id) == shard.archive { format!("{id} (archive)") } else { id.to_string() };
    let in_sync = Vec::from_iter(shard.in_sync.iter().map(holder)).join(", ");
    [
        shard.id.to_string(),
        name(shard.state),
        primary,
        in_sync,
        shard.epoch.to_string(),
        shard.committed.to_string(),
        shard.rebuild.map_or("-".into(), describe_rebuild),
    ]
}

fn describe_rebuild(Rebuild { phase, percent, seconds_left }: Rebuild) -> String {
    match seconds_left {
        Some(seconds) => format!("{}: {percent}%, about {seconds} s left", name(phase)),
        None => name(phase),
    }
}

/// For each host that holds expiry back, the table that it delays the most.
fn describe_expiry(shards: &[ShardStatus]) -> Option<String> {
    let mut lags = Vec::from_iter(shards.iter().filter_map(|shard| shard.expiry_lag.as_ref()));
    lags.sort_by_key(|lag| std::cmp::Reverse(lag.lag_ms));
    let mut hosts = BTreeSet::new();
    lags.retain(|lag| hosts.insert(&lag.host));
    let row = |ExpiryLag { table, lag_ms, host, .. }: &ExpiryLag| {
        let host = match host.is_empty() {
            true => "a host that has not called since a failover or restart".into(),
            false => host.replace(char::is_control, " "),
        };
        [table.clone(), format!("{:.1} s", *lag_ms as f64 / 1e3), host]
    };
    (!lags.is_empty()).then(|| columns(["TABLE", "EXPIRY LAG", "WAITS FOR"], lags.into_iter().map(row)))
}

/// What an operator should know or do.
fn advice(status: &Status, address: &str) -> Vec<String> {
    let mut lines =
        Vec::from_iter(status.trouble.iter().map(|why| format!("Failover cannot happen: {why}.")));
    lines.extend(status.warnings.iter().cloned());
    for ServerStatus { id, state, machine, data, usage, .. } in &status.servers {
        if *state == ServerCondition::Dead {
            lines.push(format!("Server {id} on {machine} is dead."));
            lines.push(format!("  To bring it back:  embank server --data {data} --coordinator {address}"));
            lines.push(format!("  If it never will:  embank forget {address} {id}"));
        } else if usage.is_some_and(|usage| usage.full) {
            lines.push(format!(
                "Server {id} is full and refuses writes: add servers, free disk, or drop a table."
            ));
        }
    }
    for ShardStatus { id, .. } in status.shards.iter().filter(|shard| shard.state == ShardCondition::Lost) {
        lines.push(format!(
            "No running server is known to hold all of shard {id}. Bring its servers back, or forget one that is gone."
        ));
        lines.push(format!("  To go on without what they held:  embank accept-loss {address} {id}"));
    }
    let running = || status.servers.iter().filter(|server| server.state == ServerCondition::Up);
    let is_one_machine = running().all(|one| running().all(|other| one.machine == other.machine));
    if !status.initialized {
        lines.push("No shard is placed: the cluster is new, or the coordinator has lost its map.".into());
        lines.push(format!("  If it is new, start its servers and run:  embank init {address}"));
        lines.push("  If it has had rows, start its old servers instead: they have the map.".into());
    } else if is_one_machine && status.shards.iter().any(|shard| shard.state == ShardCondition::Waiting) {
        lines.push(
            "Shards need servers on two machines: start more, or name them apart with --machine.".into(),
        );
    }
    lines
}

fn name(state: impl Debug) -> String {
    format!("{state:?}").to_lowercase()
}
