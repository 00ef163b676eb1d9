//! `embank checkpoint`, and the flags that it shares with restore, export and import.

use std::time::{Duration, Instant};

use anyhow::Result;
use embank_admin::{Checkpoint, Error, Location, Operator, SaveOptions, Transfers};
use embank_wire::{Cause, FileFault, size};
use serde_json::{Value, json};

use crate::flags::ClusterArgs;
use crate::print_line;
use crate::shutdown::catch_interrupts;

/// Save all tables to a folder or to S3, while training goes on
///
/// It holds every update acknowledged before it began. If URL's latest checkpoint is of this cluster, only the
/// rows changed since are written. Servers that were given a --checkpoint-root write their own shards;
/// otherwise the rows pass through this command. S3 is set up by the usual AWS_ variables.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank checkpoint 127.0.0.1:7400 ./checkpoints
  embank checkpoint a:7400,b:7400 s3://models/ads --keep 5")]
pub(crate) struct Args {
    // Off by default: see `SaveOptions` in crates/admin/src/save.rs.
    /// Write every row, and share no file with an earlier checkpoint
    #[arg(long)]
    full: bool,
    // Off by default. Gain: old checkpoints stop taking room. Not measured.
    // Why off: it deletes checkpoints, and reads files to check those that stay.
    // Turn on: for regular checkpoints, when you need to go back only so far.
    // Journal: journal/bugs/checkpoints/prune-keeps-damaged-checkpoints.md.
    /// Afterwards, remove all but the latest N checkpoints
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    keep: Option<u32>,
    // Off by default: see `SaveOptions` in crates/admin/src/save.rs.
    /// Pass the rows through this command even if the servers could write them
    #[arg(long)]
    relay: bool,
    #[command(flatten)]
    transfer: TransferArgs,
    /// A folder, or s3://BUCKET/PREFIX
    #[arg(help_heading = None)]
    url: String,
}

/// A cluster that rows are moved out of or into.
#[derive(clap::Args)]
pub(crate) struct TransferArgs {
    // Off by default, since text is for people. Turn it on for scripts. Gain not measured. No journal entry.
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

impl TransferArgs {
    /// Runs `transfer`, which Ctrl-C ends cleanly, and prints the sentence or the JSON that it returns.
    pub(crate) fn run(&self, transfer: impl FnOnce(&Transfers) -> Result<(String, Value)>) -> Result<()> {
        self.run_as(&self.cluster.operator()?.interrupted_by(catch_interrupts()?)?, transfer)
    }

    /// As [`Self::run`], for a `transfer` to or from the location at `url`.
    pub(crate) fn run_at(
        &self,
        url: &str,
        transfer: impl FnOnce(&Transfers, &Location) -> Result<(String, Value)>,
    ) -> Result<()> {
        let (operator, location) = self.open(url)?;
        self.run_as(&operator, |transfers| transfer(transfers, &location))
    }

    fn run_as(
        &self,
        operator: &Operator,
        transfer: impl FnOnce(&Transfers) -> Result<(String, Value)>,
    ) -> Result<()> {
        let (transfers, began) = (operator.transfers(true)?, Instant::now());
        print_line(self.report(transfer(&transfers)?, began.elapsed(), |json| format!("{json:#}")));
        Ok(())
    }

    /// An operator whose calls Ctrl-C ends, and the location at `url`, whose waits it ends too.
    pub(crate) fn open(&self, url: &str) -> Result<(Operator, Location)> {
        let (location, interrupted) = (Location::open(url)?, catch_interrupts()?);
        Ok((self.cluster.operator()?.interrupted_by(interrupted)?, location.interrupted_by(interrupted)))
    }

    /// The sentence, or the JSON as `show` lays it out, with the time that a transfer `took`.
    pub(crate) fn report(
        &self,
        (sentence, mut json): (String, Value),
        took: Duration,
        show: fn(&Value) -> String,
    ) -> String {
        let seconds = took.as_secs_f64();
        json["seconds"] = seconds.into();
        if self.json { show(&json) } else { format!("{sentence}, in {seconds:.1} s") }
    }
}

pub(crate) fn run(args: Args) -> Result<()> {
    args.transfer.run_at(&args.url, |transfers, location| {
        let options = SaveOptions { full: args.full, relay: args.relay, ..SaveOptions::default() };
        let saved = transfers.checkpoint(location, options);
        match (args.keep, &saved) {
            (Some(keep), Ok(_)) => drop(transfers.prune(location, keep as usize, args.relay)?),
            // The place may be full of what only a prune removes, and then no later checkpoint would fit either.
            (Some(keep), Err(Error::Refused(Cause::File { fault: FileFault::Inaccessible, .. }))) => {
                if let Err(why) = transfers.prune(location, keep as usize, args.relay) {
                    tracing::warn!(%why, "the prune has failed too");
                }
            }
            _ => {}
        }
        let saved = saved?;
        let written = size::show(saved.bytes_written);
        Ok((format!("saved {} to {location}, writing {written}", describe(&saved)), json!(saved.summary())))
    })
}

pub(crate) fn describe(checkpoint: &Checkpoint) -> String {
    let tables = match &checkpoint.tables[..] {
        [only] => only.name.clone(),
        tables => format!("{} tables", tables.len()),
    };
    format!("checkpoint {} ({} rows of {tables})", checkpoint.id, indicatif::HumanCount(checkpoint.rows()))
}
