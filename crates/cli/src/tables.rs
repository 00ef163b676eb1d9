//! `embank tables`.

use anyhow::Result;
use embank_wire::TableInfo;
use embank_wire::size;
use serde_json::json;

use crate::columns::columns;
use crate::flags::ClusterArgs;
use crate::print_line;

const SHARD_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

/// List, describe or drop tables
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank tables list 127.0.0.1:7400
  embank tables describe 127.0.0.1:7400 ads
  embank tables drop 127.0.0.1:7400 ads")]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Action,
    // Off by default, since text is for people. Turn it on for scripts. Gain not measured. No journal entry.
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show every table's namespace, size and settings, and when it was last trained
    List(ClusterArgs),
    /// Show one table's settings, and count its rows and updates on the shards
    Describe(OneTable),
    /// Delete a table and all its rows, for good. Workers that use it get an error
    Drop(OneTable),
}

#[derive(clap::Args)]
struct OneTable {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The table's name
    #[arg(help_heading = None)]
    name: String,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let (text, json) = match args.action {
        Action::List(cluster) => list(&cluster)?,
        Action::Describe(OneTable { cluster, name }) => {
            let operator = cluster.operator()?;
            let (table, table_stats) = (operator.table(&name)?, operator.table_stats(&name)?);
            let (TableInfo { spec, staleness, retention, .. }, counts) = (&table, table_stats.retention);
            let or_none = |limit: Option<String>| limit.unwrap_or("none".into());
            let facts = [
                ("dim", spec.dim.to_string()),
                ("optimizer", spec.optimizer.to_string()),
                ("init", spec.init.to_string()),
                ("storage", spec.storage.to_string()),
                ("slack", staleness.slack_under(&spec.optimizer).to_string()),
                ("read bound", staleness.read_bound.to_string()),
                ("write bound", staleness.write_bound.to_string()),
                ("adaptive", staleness.adaptive.to_string()),
                ("stride", staleness.stride.map_or("default".into(), |steps| steps.to_string())),
                ("min count", retention.min_count.unwrap_or(1).to_string()),
                ("ttl", or_none(retention.ttl.map(|seconds| format!("{seconds} s")))),
                ("max rows", or_none(retention.max_rows.map(|rows| rows.to_string()))),
                ("rows", table_stats.rows.to_string()),
                ("updates", table_stats.updates.to_string()),
                ("updates not admitted", counts.updates_not_admitted.to_string()),
                ("candidates", table_stats.candidates.to_string()),
                ("rows admitted", counts.rows_admitted.to_string()),
                ("rows expired", counts.rows_expired.to_string()),
                ("rows evicted", counts.rows_evicted.to_string()),
                ("rows deleted", counts.rows_deleted.to_string()),
                ("values and state", size::show(table_stats.rows * spec.stored_words() as u64 * 4)),
            ];
            let mut json = json!(table);
            (json["rows"], json["updates"]) = (table_stats.rows.into(), table_stats.updates.into());
            (json["candidates"], json["retention_counts"]) = (table_stats.candidates.into(), json!(counts));
            (columns(["name", &name], facts.map(|(label, fact)| [label.into(), fact])), json)
        }
        Action::Drop(OneTable { cluster, name }) => {
            (format!("dropped {name}"), json!(cluster.operator()?.drop_table(&name)?))
        }
    };
    print_line(if args.json { format!("{json:#}") } else { text });
    Ok(())
}

fn list(cluster: &ClusterArgs) -> Result<(String, serde_json::Value)> {
    let operator = cluster.operator()?;
    let tables = operator.tables()?;
    let ids = Vec::from_iter(tables.iter().map(|table| table.id));
    // The list is wanted most when a shard is down.
    let footprints = operator.with_timeout(SHARD_TIMEOUT)?.footprints(&ids).ok();
    let (mut rows, mut all) = (Vec::new(), Vec::new());
    for (place, table @ TableInfo { spec, staleness, .. }) in tables.iter().enumerate() {
        let (path, footprint) =
            (cluster.namespace.path_of(&table.name), footprints.as_ref().map(|it| it[place]));
        let (namespace, name) = path.rsplit_once('/').unwrap_or(("/", &path));
        let idle_s = footprint.and_then(|it| it.idle_ms).map(|ms| ms / 1000);
        let trained = idle_s.map_or("never".into(), |seconds| format!("{} ago", describe_time(seconds)));
        let [size, trained] =
            footprint.map_or(["?", "?"].map(String::from), |it| [size::show(it.bytes), trained]);
        rows.push([
            if table.is_closed() { format!("{name} (closed until restored)") } else { name.into() },
            spec.dim.to_string(),
            namespace.into(),
            size,
            trained,
            staleness.read_bound.to_string(),
            staleness.write_bound.to_string(),
            spec.optimizer.to_string(),
        ]);
        let mut json = json!(table);
        (json["name"], json["namespace"]) = (name.into(), namespace.into());
        (json["bytes"], json["idle_seconds"]) = (footprint.map(|it| it.bytes).into(), idle_s.into());
        all.push(json);
    }
    let titles =
        ["NAME", "DIM", "NAMESPACE", "SIZE", "LAST TRAINED", "READ BOUND", "WRITE BOUND", "OPTIMIZER"];
    Ok((columns(titles, rows), all.into()))
}

/// In its largest unit, roughly.
pub(crate) fn describe_time(seconds: u64) -> String {
    let units = [("d", 86_400), ("h", 3_600), ("min", 60)];
    let (unit, length) = units.into_iter().find(|(_, length)| seconds >= 2 * length).unwrap_or(("s", 1));
    format!("{} {unit}", (seconds + length / 2) / length)
}
