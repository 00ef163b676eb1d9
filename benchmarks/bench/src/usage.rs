//! What the kernel says that processes have used.

use std::time::Duration;

use embank_node::host::kilobytes_in;
use rustix::time::{ClockId, clock_gettime};

/// `USER_HZ`, the unit of the times in `/proc`.
const TICKS_PER_SECOND: f64 = 100.0;

/// The processor time of the calling thread.
pub(crate) fn thread_cpu_s() -> f64 {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default().as_secs_f64()
}

/// The processor time of a child. A dead one keeps its figure until it is waited for.
pub(crate) fn child_cpu_s(pid: u32) -> Option<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: u64 = user_and_system.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(ticks as f64 / TICKS_PER_SECOND)
}

/// The bytes that a child has had written to disks. A RAM disk does not count.
pub(crate) fn child_written_bytes(pid: u32) -> Option<u64> {
    let io = std::fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    io.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}

/// The most memory that a process, named as in `/proc`, has held.
pub(crate) fn peak_memory(process: &str) -> u64 {
    kilobytes_in(&format!("/proc/{process}/status"), "VmHWM:").unwrap_or(0)
}
