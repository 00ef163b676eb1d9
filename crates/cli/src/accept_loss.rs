//! `embank accept-loss`.

use std::time::Duration;

use anyhow::Result;
use embank_admin::Operator;
use embank_rows::ShardId;
use embank_wire::control::AcceptedLoss;
use embank_wire::status::ShardCondition;
use embank_wire::{Error, ServerId, TableInfo};

use crate::flags::ClusterArgs;
use crate::print_line;

/// How long it waits for a shard to serve, so as to count its rows.
const COUNT_TIMEOUT: Duration = Duration::from_secs(20);

/// Restart a lost shard from its best remaining copy, giving up acknowledged updates
///
/// A shard is lost when no running server can prove that it holds every acknowledged update. It stays down
/// until one that can comes back, or until this command. If one of its two servers is back with a sound disk,
/// use `embank forget` on the other instead: that needs no new history.
/// If no copy remains, the shard starts empty.
///
/// It is refused while a server with a copy is still starting. A holder that does not report may only be cut off,
/// with all of its rows and still serving trainers: make sure that it is stopped, and say so with --without.
///
/// This begins a new history: every running worker gets an error and has to be started again. If you have
/// a checkpoint, restore it afterwards, so that all shards are from the same moment.
#[derive(clap::Args)]
// A coordinator that has just started puts it off for a whole failure timeout.
#[command(mut_arg("timeout", |flag| flag.default_value("60")))]
#[command(after_help = "\
Examples:
  embank status 127.0.0.1:7400              says which shards are lost
  embank accept-loss 127.0.0.1:7400 5 17
  embank accept-loss 127.0.0.1:7400 5 --without 2,3    if their machines are off")]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The shards' ids. Those that are not lost are left alone, so a run that ended half-way can be repeated
    #[arg(required = true, help_heading = None)]
    shards: Vec<u32>,
    // Off by default. Gain: a loss can be accepted although some servers do not report. Not measured.
    // Why off: a silent server may only be cut off, and still acknowledging updates.
    // Turn on: when the command names a server, and you have made sure that it is stopped.
    // Journal: journal/bugs/cluster/old-pair-served-after-accept-loss.md.
    /// You know that these servers are stopped. One that runs may go on acknowledging updates, which are then lost
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    without: Vec<u32>,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let operator = args.cluster.operator()?;
    let state_of = |shard| -> Result<_> {
        Ok(operator
            .status()?
            .shards
            .iter()
            .find(|it| it.id == shard)
            .map_or(ShardCondition::Lost, |it| it.state))
    };
    let (mut has_accepted, mut passed_over, mut from_copies) = (false, Vec::new(), Vec::new());
    for shard in args.shards.into_iter().map(ShardId) {
        match operator.accept_loss(shard, args.without.iter().copied().map(ServerId).collect()) {
            Ok(loss) => {
                let has_copy = loss.copy.is_some();
                print_line(format_args!("shard {shard} starts again, in a new history, {}", describe(loss)));
                if has_copy {
                    from_copies.push(shard);
                    print_line(format_args!(
                        "  if that copy missed a restore or import that changed a table's storage, dim, optimizer or \
                         init, the table's old rows do not serve: the server keeps them in orphan-{shard}, or in \
                         orphan-{shard}.2 and so on if that name is taken"
                    ));
                }
                has_accepted = true;
            }
            // An earlier run of this very command may have got past it.
            Err(refusal @ Error::Refused(_)) if state_of(shard)? != ShardCondition::Lost => {
                passed_over.push((shard, refusal));
            }
            Err(error) => return Err(error.into()),
        }
    }
    if !from_copies.is_empty()
        && let Err(why) = name_emptied_tables(&operator, &from_copies)
    {
        print_line(format_args!(
            "cannot tell whether a table lacks its rows, so check `embank tables`: {why}"
        ));
    }
    for (shard, refusal) in passed_over {
        if !has_accepted || matches!(state_of(shard)?, ShardCondition::Waiting | ShardCondition::Lost) {
            return Err(refusal.into());
        }
        print_line(format_args!("shard {shard} is serving, and was left as it is"));
    }
    Ok(())
}

/// Names the tables whose old rows these `shards` may have set aside. Once one shard does not answer, it waits for no other.
fn name_emptied_tables(operator: &Operator, shards: &[ShardId]) -> Result<()> {
    let operator = operator.with_timeout(COUNT_TIMEOUT)?;
    let (replaced, mut may_wait) = (operator.replaced_tables()?, true);
    let names =
        |tables: Vec<&TableInfo>| Vec::from_iter(tables.iter().map(|it| format!("{:?}", it.name))).join(", ");
    for &shard in shards.iter().filter(|_| !replaced.is_empty()) {
        match may_wait.then(|| operator.empty_on(shard, &replaced)) {
            Some(Ok(empty)) if empty.is_empty() => {}
            Some(Ok(empty)) => print_line(format_args!(
                "shard {shard} has NO ROWS of {}: restore a checkpoint, or salvage any that its copy had from its orphan",
                names(empty)
            )),
            _ => {
                may_wait = false;
                print_line(format_args!(
                    "shard {shard} has not been counted: once it serves, check that it has its rows of {}",
                    names(replaced.iter().collect())
                ));
            }
        }
    }
    Ok(())
}

fn describe(AcceptedLoss { copy, known_committed }: AcceptedLoss) -> String {
    let Some((server, last)) = copy else {
        return "EMPTY: no running server has any of its rows".into();
    };
    let verdict = match known_committed.0.saturating_sub(last.0) {
        0 => "nothing is known to be missing, but the missing servers may have held more".into(),
        missing => format!("at least {missing} later entries were committed, and are lost"),
    };
    format!("from the copy on server {server}, whose log ends at entry {last}: {verdict}")
}
