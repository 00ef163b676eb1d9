//! What the log costs: `cargo bench -p embank-store --bench log -- FOLDER [MIB]`.
//!
//! It appends and syncs groups of records, and trims as a replica would, so that about 512 MiB are kept.

use std::time::Instant;

use bytes::Bytes;
use embank_store::{Command, Disk, DiskConfig, RealFs, Record};
use embank_wire::{Epoch, LogIndex};

const RECORD_BYTES: usize = 128 << 10;
const KEPT_BYTES: usize = 512 << 20;

fn main() -> std::io::Result<()> {
    let mut args = std::env::args().skip(1).filter(|arg| !arg.starts_with('-'));
    let parent = args.next().map_or_else(std::env::temp_dir, Into::into);
    let bytes = args.next().and_then(|it| it.parse::<usize>().ok()).unwrap_or(4096) << 20;
    println!("records a sync   MiB/s   CPU ns per 256 bytes   sync ms: p50    p99");
    for group in [1, 8] {
        let folder = tempfile::tempdir_in(&parent)?;
        let (mut disk, _) = Disk::open(RealFs::open(folder.path())?, DiskConfig::default())?;
        let payload = Bytes::from(vec![7; RECORD_BYTES]);
        let (began, cpu_before, mut waits) = (Instant::now(), cpu_ns(), Vec::new());
        for last in (0..bytes / RECORD_BYTES).step_by(group).map(|last| last as u64) {
            let record = |index| Record { epoch: Epoch(1), index: LogIndex(index), payload: payload.clone() };
            let (records, committed) = ((last + 1..).take(group).map(record).collect(), LogIndex(last));
            let asked = Instant::now();
            disk.run_batch([Command::Append { records, committed }, Command::Sync { ticket: 0 }])?;
            waits.push(asked.elapsed().as_secs_f64() * 1e3);
            if last.is_multiple_of((KEPT_BYTES / RECORD_BYTES) as u64) {
                disk.run(Command::Trim { through: committed })?;
            }
        }
        waits.sort_by(f64::total_cmp);
        let speed = (bytes >> 20) as f64 / began.elapsed().as_secs_f64();
        let cpu = (cpu_ns() - cpu_before) * 256.0 / bytes as f64;
        println!(
            "{group:14} {speed:7.0} {cpu:22.0} {:14.2} {:6.2}",
            waits[waits.len() / 2],
            waits[waits.len() * 99 / 100]
        );
    }
    Ok(())
}

fn cpu_ns() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}
