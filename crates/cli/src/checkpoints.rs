//! `embank checkpoints`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use embank_admin::{Checkpoint, Location, TaskPool};
use embank_wire::size;
use indicatif::{HumanCount, HumanDuration};
use serde_json::json;

use crate::checkpoint::describe;
use crate::columns::columns;
use crate::print_line;

/// List, verify or prune the checkpoints in a folder or on S3. No cluster is needed
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank checkpoints list s3://models/ads
  embank checkpoints verify ./checkpoints --checkpoint 12
  embank checkpoints prune ./checkpoints --keep 3")]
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
    /// Show each checkpoint, oldest first
    List {
        /// A folder, or s3://BUCKET/PREFIX
        url: String,
    },
    /// Read and check every byte that a restore would need
    Verify {
        /// A folder, or s3://BUCKET/PREFIX
        url: String,
        /// Which one [default: the latest]
        #[arg(long, value_name = "N")]
        checkpoint: Option<u64>,
    },
    /// Remove the older checkpoints, and the files that only they need
    ///
    /// It refuses to leave a damaged checkpoint in place of a sound one, and keeps each table's latest
    /// checkpoint. It keeps some for one more day, such as the last one before a table was dropped. To prune
    /// those at once, delete the files `restoring-*` first.
    Prune {
        /// A folder, or s3://BUCKET/PREFIX
        url: String,
        /// How many of the latest to keep
        #[arg(long, value_name = "N")]
        keep: usize,
    },
}

pub(crate) fn run(args: Args) -> Result<()> {
    let (text, json) = match args.action {
        Action::List { url } => {
            let mut sound = Vec::new();
            for (id, checkpoint) in embank_admin::list(&Location::open(&url)?)? {
                sound.extend(checkpoint.inspect_err(|error| tracing::warn!("checkpoint {id}: {error}")));
            }
            let titles = ["CHECKPOINT", "AGE", "SHARDS", "ROWS", "WRITTEN", "NEEDS", "TABLES"];
            (columns(titles, sound.iter().map(row)), sound.iter().map(|it| json!(it.summary())).collect())
        }
        Action::Verify { url, checkpoint } => {
            let pool = TaskPool { show_progress: true, interrupted: || false };
            let checkpoint = embank_admin::verify(&Location::open(&url)?, checkpoint, pool)?;
            let text = format!("{} is whole: read {}", describe(&checkpoint), size::show(checkpoint.bytes()));
            (text, json!(checkpoint.summary()))
        }
        Action::Prune { url, keep } => {
            let pruned = embank_admin::prune(&Location::open(&url)?, keep, || false)?;
            (
                format!("removed checkpoints {:?}, and {}", pruned.checkpoints, size::show(pruned.bytes)),
                json!(pruned),
            )
        }
    };
    print_line(if args.json { format!("{json:#}") } else { text });
    Ok(())
}

fn row(checkpoint: &Checkpoint) -> [String; 7] {
    let age =
        UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(Duration::from_secs(checkpoint.created));
    let names: Vec<_> = checkpoint.tables.iter().map(|table| table.name.as_str()).collect();
    [
        checkpoint.id.to_string(),
        HumanDuration(age).to_string(),
        checkpoint.shards.len().to_string(),
        HumanCount(checkpoint.rows()).to_string(),
        size::show(checkpoint.bytes_written),
        size::show(checkpoint.bytes()),
        names.join(", "),
    ]
}
