//! Runs many seeds of the simulator on all cores, or replays one.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::{Parser, ValueEnum};
use embank_sim::{Mode, Trace};

/// Attacks simulated clusters and checks embank's promises. A seed always gives the same run.
#[derive(Parser)]
struct Args {
    /// What to simulate [default: each in turn].
    #[arg(long)]
    mode: Option<Mode>,
    /// Replay this one seed of the mode, and print what happens in it.
    #[arg(long, requires = "mode", conflicts_with_all = ["seeds", "first"])]
    seed: Option<u64>,
    /// How much of a replay to print.
    #[arg(long, default_value = "faults", requires = "seed")]
    trace: Trace,
    /// How many seeds to run in each mode.
    #[arg(long, default_value_t = 2000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many to run at once [default: one for each core].
    #[arg(long)]
    jobs: Option<usize>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    if args.seed.is_none() {
        std::panic::set_hook(Box::new(|_| {}));
    }
    let modes = if args.mode.is_some() { args.mode.as_slice() } else { Mode::value_variants() };
    if modes.iter().map(|&mode| run_seeds(mode, &args)).sum::<u64>() == 0 {
        return ExitCode::SUCCESS;
    }
    println!("replay one with: make sim SIM='--mode MODE --seed N'");
    ExitCode::FAILURE
}

/// Returns how many failed.
fn run_seeds(mode: Mode, args: &Args) -> u64 {
    let seeds = args.seed.map_or(args.first..args.first + args.seeds, |seed| seed..seed + 1);
    let trace = if args.seed.is_some() { args.trace } else { Trace::Off };
    let name = mode.to_possible_value().expect("every mode has a name").get_name().to_owned();
    let next = AtomicU64::new(seeds.start);
    let results = Mutex::new((BTreeMap::<_, (u64, u64)>::new(), 0));
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed))
        {
            let result = mode.run_traced(seed, trace);
            let (total, failed) = &mut *results.lock().expect("no panic escapes a run");
            match result {
                Ok(counters) => {
                    for (what, times) in counters {
                        let (all_times, seeds) = total.entry(what).or_default();
                        (*all_times, *seeds) = (*all_times + times, *seeds + u64::from(times > 0));
                    }
                }
                Err(why) => {
                    *failed += 1;
                    println!("{name}, seed {seed}: {}", why.lines().next().unwrap_or_default());
                }
            }
        }
    };
    let jobs = args.jobs.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    std::thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));

    let (total, failed) = results.into_inner().expect("no panic escapes a run");
    total.iter().for_each(|(what, (times, seeds))| println!("{times:>12} {what}, in {seeds} seeds"));
    println!("{name}: {failed} of {} seeds failed", seeds.end - seeds.start);
    failed
}
