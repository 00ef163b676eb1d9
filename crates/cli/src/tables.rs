//! `embank tables`.

use anyhow::Result;
use embank_wire::TableInfo;
use embank_wire::size;
use serde_json::json;

use crate::columns::columns;
use crate::flags::ClusterArgs;
use crate::print_line;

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
    /// Show every table's settings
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
        Action::List(cluster) => {
            let tables = cluster.operator()?.tables()?;
            let titles = ["NAME", "DIM", "READ BOUND", "WRITE BOUND", "OPTIMIZER"];
            (columns(titles, tables.iter().map(row)), json!(tables))
        }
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

fn row(table @ TableInfo { name, spec, staleness, .. }: &TableInfo) -> [String; 5] {
    let (read, write) = (staleness.read_bound.to_string(), staleness.write_bound.to_string());
    let name = if table.is_closed() { format!("{name} (closed until restored)") } else { name.clone() };
    [name, spec.dim.to_string(), read, write, spec.optimizer.to_string()]
}
