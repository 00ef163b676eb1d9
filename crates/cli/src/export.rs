//! `embank export`.

use std::time::Duration;

use anyhow::Result;
use embank_admin::{Dtype, Error, ExportIndex, ExportOptions, Location};
use indicatif::HumanCount;
use serde_json::{Value, json};

use crate::checkpoint::TransferArgs;
use crate::flags::seconds;
use crate::print_line;

/// Write a table's ids and weights as safetensors, for serving
///
/// A full export has every row, and index.json, written last, lists its files. A delta has the rows that changed
/// since an earlier export and the ids that were removed, and its index is called like delta-000001.json.
/// Training may go on meanwhile. In Python, embank.serving reads both.
///
/// --follow waits out an outage of the cluster. Once it has written an export, it also waits while the folder
/// is full or S3 is down. With --since, it starts at that cursor as long as URL has no delta. If it is
/// restarted after one of its deltas was lost or pruned, readers at that cursor cannot catch up, so it prints
/// the command for a delta that bridges the gap, and goes on.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank export 127.0.0.1:7400 ads ./serving/ads
  embank export 127.0.0.1:7400 ads ./serving/ads --since ./serving/ads
  embank export 127.0.0.1:7400 ads s3://models/serving/ads --follow --dtype int8")]
pub(crate) struct Args {
    // Off by default: see `ExportOptions` in crates/admin/src/export.rs.
    /// Write a delta. CURSOR is the index of an earlier export or delta, or a folder for the latest one in it
    #[arg(long, value_name = "CURSOR")]
    since: Option<String>,
    // Off by default. Gain: readers get a delta at every interval, also through outages.
    // `ExportOptions::since` has a delta's figures.
    // Why off: it never ends, and slows training. With a delta every 10 s, training kept 97% to 99% of its
    // speed, but as little as 84% if the deltas went to the servers' disk (docs/guide/exports.md).
    // Turn on: to serve a model that goes on training. Give the exporter a disk of its own, or S3.
    // Journal: journal/design/deltas.md.
    /// Keep adding deltas until Ctrl-C. It carries on from the latest export in URL, or starts with a full one or at --since
    #[arg(long)]
    follow: bool,
    /// How often --follow starts a delta
    #[arg(long, default_value = "10", value_name = "SECONDS", value_parser = seconds, requires = "follow")]
    every: Duration,
    // `f16` and `int8` are off by default: see `ExportOptions` in crates/admin/src/export.rs.
    /// f32, f16, or int8 with a scale for each row [default: as in the export that a delta follows, or f32]
    #[arg(long)]
    dtype: Option<Dtype>,
    // Off by default, since serving needs no state. Turn it on to go on training elsewhere.
    // Journal: journal/design/moving-in-and-out.md.
    /// Write the optimizer's state too, in parts that `embank import` takes and that cannot be served
    #[arg(long, conflicts_with_all = ["since", "follow", "dtype"])]
    state: bool,
    /// Write only the Ith of N shares of the rows, counted from 0, so that N machines can work at once
    #[arg(long, value_name = "I/N", value_parser = share, requires = "state")]
    part: Option<(u32, u32)>,
    #[command(flatten)]
    transfer: TransferArgs,
    /// The table's name
    #[arg(help_heading = None)]
    table: String,
    /// A folder, or s3://BUCKET/PREFIX. For a full export it must hold none yet
    #[arg(help_heading = None)]
    url: String,
}

pub(crate) fn run(
    Args { since, follow, every, dtype, state, part, transfer, table, url }: Args,
) -> Result<()> {
    if state {
        return transfer.run_at(&url, |transfers, location| {
            let rows = transfers.export_part(&table, location, part.unwrap_or((0, 1)))?;
            let sentence =
                format!("exported {} rows of {table} with their state to {location}", HumanCount(rows));
            Ok((sentence, json!({"table": table, "rows": rows})))
        });
    }
    let options = ExportOptions { since, dtype };
    if !follow {
        return transfer.run_at(&url, |transfers, location| {
            Ok(describe(&transfers.export(&table, location, &options)?, location))
        });
    }
    let (operator, location) = transfer.open(&url)?;
    let Err(error) = operator.follow(&table, &location, &options, every, |exported, took| {
        print_line(transfer.report(describe(exported, &location), took, Value::to_string));
    });
    if error == Error::Interrupted { Ok(()) } else { Err(error.into()) }
}

fn share(text: &str) -> Result<(u32, u32), &'static str> {
    let numbers = text.split_once('/').and_then(|(part, parts)| part.parse().ok().zip(parts.parse().ok()));
    numbers.filter(|(part, parts)| part < parts).ok_or("write it as in 3/16, counting from 0")
}

fn describe(exported: &ExportIndex, location: &Location) -> (String, Value) {
    let ExportIndex { table, dtype, rows, removed, parts, .. } = exported;
    let (cursor, files) = (location.path(&exported.name()), parts.len());
    let sentence = match exported.since {
        None => format!("exported {} rows of {table} to {files} files in {location}", HumanCount(*rows)),
        Some(_) => format!(
            "exported {} changed rows and {} removed ids of {table} as {cursor}",
            HumanCount(*rows),
            HumanCount(*removed)
        ),
    };
    let json = json!({"table": table, "cursor": cursor, "dtype": dtype, "rows": rows, "removed": removed, "files": files});
    (sentence, json)
}
