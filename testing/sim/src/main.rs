//! Runs many seeds of the simulator on all cores, or replays one.

use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use clap::Parser;
use embank_sim::Counters;

/// Attacks simulated clusters and checks embank's promises. A seed always gives the same run.
#[derive(Parser)]
struct Args {
    /// Replay this one seed, and print what happens in it.
    #[arg(long, conflicts_with_all = ["seeds", "first"])]
    seed: Option<u64>,
    /// How many seeds to run.
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many to run at once [default: one for each core].
    #[arg(long)]
    jobs: Option<usize>,
    /// End each run with a power cut, after which the map's store is empty or holds an old map.
    #[arg(long)]
    old_map: bool,
    /// Give the servers too little memory for most copies.
    #[arg(long, conflicts_with = "old_map")]
    little_memory: bool,
    /// Make each worker a host on which several trainers share one cache.
    #[arg(long, conflicts_with_all = ["old_map", "little_memory"])]
    shared_caches: bool,
    /// Train a table through the compact wire.
    #[arg(long, conflicts_with_all = ["old_map", "little_memory", "shared_caches"])]
    compact: bool,
    /// Share caches, and send late reads ahead of the cold rows' pushes.
    #[arg(long, conflicts_with_all = ["old_map", "little_memory", "shared_caches", "compact"])]
    late_reads: bool,
    /// Remove rows, and write them again.
    #[arg(long, conflicts_with_all = ["old_map", "little_memory", "shared_caches", "compact", "late_reads"])]
    removals: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let seeds = args.seed.map_or(args.first..args.first + args.seeds, |seed| seed..seed + 1);
    let trace = args.seed.is_some();
    if !trace {
        std::panic::set_hook(Box::new(|_| {}));
    }

    let run = match (args.old_map, args.little_memory) {
        (true, _) => embank_sim::run_with_old_map,
        (_, true) => embank_sim::run_with_little_memory,
        _ if args.shared_caches => embank_sim::run_with_shared_caches,
        _ if args.compact => embank_sim::run_with_compact_wire,
        _ if args.late_reads => embank_sim::run_with_late_reads,
        _ if args.removals => embank_sim::run_with_removals,
        _ => embank_sim::run,
    };
    let next = AtomicU64::new(seeds.start);
    let results = Mutex::new((Counters::new(), 0));
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed))
        {
            let result = run(seed, trace);
            let (total, failed) = &mut *results.lock().expect("no panic escapes a run");
            match result {
                Ok(counters) => {
                    counters.into_iter().for_each(|(what, times)| *total.entry(what).or_default() += times)
                }
                Err(why) => {
                    *failed += 1;
                    println!("seed {seed}: {}", why.lines().next().unwrap_or_default());
                }
            }
        }
    };
    let jobs = args.jobs.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    std::thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));

    let (total, failed) = results.into_inner().expect("no panic escapes a run");
    total.iter().for_each(|(what, times)| println!("{times:>12} {what}"));
    println!("{failed} of {} seeds failed", seeds.end - seeds.start);
    if failed == 0 {
        return ExitCode::SUCCESS;
    }
    println!("replay one with: make sim SIM='--seed N'");
    ExitCode::FAILURE
}
