//! What the operating system says about this machine: its name, clock, memory and disks.

use std::io;
use std::path::Path;
use std::sync::LazyLock;

use embank_wire::Time;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};

/// Leases must run out while a machine is suspended too, and Linux's usual clock stands still then.
#[cfg(target_os = "linux")]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const CLOCK: ClockId = ClockId::Monotonic;

/// The time, for the state machines.
pub(crate) fn now() -> Time {
    let time = clock_gettime(CLOCK);
    Time(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

/// The host name.
pub fn name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// The same for processes that see the same process ids and files, or 0 where the system does not tell.
pub(crate) fn fingerprint() -> u64 {
    static FINGERPRINT: LazyLock<Option<u64>> = LazyLock::new(|| {
        let mut bytes = std::fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|it| !it.is_empty())?;
        for link in ["/proc/self/ns/pid", "/proc/self/ns/mnt", "/proc/self/root"] {
            bytes.extend(std::fs::read_link(link).ok()?.as_os_str().as_encoded_bytes());
        }
        // Machines that were cloned while they ran have the same boot id.
        bytes.extend(name().bytes());
        Some(bytes.into_iter().fold(0, |hash, byte| embank_rows::mix(hash ^ u64::from(byte))))
    });
    FINGERPRINT.unwrap_or(0)
}

/// Whether no process runs under that id.
pub(crate) fn has_exited(pid: u32) -> bool {
    let Some(pid) = i32::try_from(pid).ok().and_then(Pid::from_raw) else { return false };
    // One that its parent has not waited for keeps its id.
    #[cfg(target_os = "linux")]
    if let Ok(process) = rustix::process::pidfd_open(pid, rustix::process::PidfdFlags::empty()) {
        use rustix::event::{PollFd, PollFlags, Timespec, poll};
        return poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&Timespec::default())) == Ok(1);
    }
    rustix::process::test_kill_process(pid) == Err(rustix::io::Errno::SRCH)
}

/// The memory that one server on this machine may take when it is told no other figure.
///
/// It is 85% of what the machine or the enclosing control groups allow. The rest is for the kernel: its
/// sockets, its page tables, and the page cache that the logs pass through.
pub fn default_memory_budget() -> u64 {
    let machine = kilobytes_in("/proc/meminfo", "MemTotal:").unwrap_or(u64::MAX);
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    machine.min(group_limit(Path::new("/sys/fs/cgroup"), &groups).unwrap_or(u64::MAX)) / 100 * 85
}

/// The bytes of this process that are in memory, where the system tells.
pub(crate) fn resident_bytes() -> Option<u64> {
    kilobytes_in("/proc/self/status", "VmRSS:")
}

/// The processor time that this process has used, in seconds.
pub fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

/// The bytes that can still be written to the file system that holds `path`.
pub(crate) fn free_disk_bytes(path: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

/// How many more files that file system takes, if it says.
pub(crate) fn free_inodes(path: &Path) -> Option<u64> {
    rustix::fs::statvfs(path).ok().filter(|disk| disk.f_files > 0).map(|disk| disk.f_favail)
}

/// Has the allocator keep up to `bytes` of freed memory for each thread, and use it for large buffers too.
///
/// By default it returns most buffers of a megabyte to the kernel, which then has to find and clear every page anew.
///
/// Only the `threads` that start next get heaps of their own, and later ones share those. Otherwise each of the dozens
/// of threads of a checkpoint or a restore would leave a heap behind, full of buffers that nobody uses again.
pub fn keep_freed_buffers(_bytes: u64, _threads: usize) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "no safe wrapper has these settings")]
    // SAFETY: `mallopt` takes the allocator's lock, and ignores a value that it does not support.
    unsafe {
        let bytes = _bytes.min(64 << 20) as libc::c_int;
        libc::mallopt(libc::M_TRIM_THRESHOLD, bytes);
        libc::mallopt(libc::M_MMAP_THRESHOLD, bytes.min(4 << 20));
        // The main thread and the one that waits for signals have theirs already.
        libc::mallopt(libc::M_ARENA_MAX, _threads as libc::c_int + 2);
    }
}

/// Gives the kernel the freed memory that lies between buffers in use, which the allocator would keep for ever.
pub(crate) fn release_freed_buffers() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "no safe wrapper has this call")]
    // SAFETY: `malloc_trim` takes each heap's lock, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Lifts the limit on open files as far as is allowed. The usual 1,024 is less than one large job.
pub fn allow_many_connections() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// The figure after `label` in one of the kernel's files, in bytes.
pub fn kilobytes_in(file: &str, label: &str) -> Option<u64> {
    let text = std::fs::read_to_string(file).ok()?;
    let figure = text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?;
    Some(figure.parse::<u64>().ok()? << 10)
}

/// The tightest memory limit on any of `groups` (the text of `/proc/self/cgroup`) or their parents.
fn group_limit(root: &Path, groups: &str) -> Option<u64> {
    let files = groups.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (root, file) = match controllers {
            "" => (root.to_owned(), "memory.max"),
            "memory" => (root.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        Some(Path::new(group.trim_start_matches('/')).ancestors().map(move |up| root.join(up).join(file)))
    });
    files.flatten().filter_map(|file| std::fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit_given(files: &[(&str, &str)], groups: &str) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        group_limit(root.path(), groups)
    }

    #[test]
    fn a_parent_group_can_set_the_tightest_limit() {
        let files = [("pod/memory.max", "1000\n"), ("pod/box/memory.max", "max\n"), ("memory.max", "5000\n")];
        assert_eq!(limit_given(&files, "0::/pod/box\n"), Some(1000));
    }

    #[test]
    fn a_container_on_the_first_version_of_control_groups_sees_its_limit_at_the_root() {
        let files = [("memory/memory.limit_in_bytes", "2048\n")];
        assert_eq!(limit_given(&files, "5:cpu:/x\n4:memory:/docker/abc\n"), Some(2048));
    }

    #[test]
    fn an_unlimited_group_sets_no_limit() {
        assert_eq!(limit_given(&[("memory.max", "max\n")], "0::/\n"), None);
    }
}
