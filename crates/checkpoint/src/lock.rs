//! One writer at a time for a checkpoint URL, in a folder or on S3.
//!
//! The lock is a lease made of empty files called `lock-HOLDER.COUNT`. A contender adds its own file and then
//! lists them, so of two that race at least one sees the other. The holder adds a file every second. One that
//! has stopped doing so is taken for dead and its files are removed, which is also how it finds out if it was not.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use bytes::Bytes;
use embank_wire::{Cause, FileFault};
use parking_lot::{Mutex, MutexGuard};

use crate::location::interrupt::INTERRUPT_CHECK_INTERVAL;
use crate::location::{FileInfo, Location};
use crate::{Error, Result};

pub(crate) const PREFIX: &str = "lock-";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const EXPIRY: Duration = Duration::from_secs(15);

/// The right to add checkpoints to a location and to remove them.
pub struct WriteLock<'a> {
    location: &'a Location,
    /// The host, the process id and a random number.
    holder: String,
    renewals: Mutex<u64>,
    /// It stays lost, even if a request that S3 took late brings one of its files back.
    is_lost: AtomicBool,
}

impl Location {
    /// Runs `write` under the lock. It fails if another writer is at work, and waits out one that has died.
    pub fn with_write_lock<T>(
        &self,
        interrupted: fn() -> bool,
        write: impl FnOnce(&WriteLock<'_>) -> Result<T>,
    ) -> Result<T> {
        self.check_exclusive()?;
        let lock = &WriteLock::acquire(self, interrupted)?;
        std::thread::scope(|scope| {
            let (until_done, done) = channel::<()>();
            scope.spawn(move || {
                while done.recv_timeout(RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    // A failure that lasts is met again when `write` renews.
                    let _ = lock.renew();
                }
            });
            self.is_locked.store(true, SeqCst);
            let outcome = write(lock).inspect_err(|error| self.note_interrupt(error));
            self.is_locked.store(false, SeqCst);
            drop(until_done);
            // The scope's own wait for a last renewal could not be interrupted.
            drop(lock.turn());
            outcome
        })
    }
}

impl<'a> WriteLock<'a> {
    /// Fails if the lock has been lost, or the caller interrupted. Call it before each step that another writer could be harmed by.
    pub fn renew(&self) -> Result<()> {
        let mut renewals = self.turn()?;
        self.location.publish(&self.file(*renewals + 1), Bytes::new())?;
        if self.is_lost.load(SeqCst) || !self.location.exists(&self.file(*renewals))? {
            self.is_lost.store(true, SeqCst);
            let _ = self.location.remove(&self.file(*renewals + 1));
            let why = format!("this process stalled, and another has taken its lock on {}", self.location);
            return Err(Cause::Conflict(why).into());
        }
        *renewals += 1;
        // The last two stay, because a folder's listing may miss a file that is added while it runs.
        renewals.checked_sub(2).map_or(Ok(()), |old| self.location.remove(&self.file(old)))
    }

    fn turn(&self) -> Result<MutexGuard<'_, u64>> {
        loop {
            self.location.check_interrupt()?;
            if let Some(renewals) = self.renewals.try_lock_for(INTERRUPT_CHECK_INTERVAL) {
                return Ok(renewals);
            }
        }
    }

    fn acquire(location: &'a Location, interrupted: fn() -> bool) -> Result<Self> {
        // For each other holder, its newest file and since when that has been its newest.
        let mut watched = BTreeMap::<String, (u64, Instant)>::new();
        let mut last_listed = Instant::now();
        loop {
            let lock =
                Self { location, holder: new_holder(), renewals: Mutex::new(0), is_lost: false.into() };
            location.publish(&lock.file(0), Bytes::new())?;
            let mut holders = list_holders(location)?;
            let ours = holders.remove(&lock.holder);
            let now = ours.iter().flat_map(BTreeMap::values).find(|it| !it.has_gone).map(|it| it.modified);
            if holders.is_empty() && now.is_some() {
                return Ok(lock);
            }
            drop(lock);
            if now.is_some() {
                last_listed = Instant::now();
            } else if last_listed.elapsed() > EXPIRY {
                let detail = format!(
                    "cannot lock {location}: its listings lack the files that were just written. Use a store that lists them at once"
                );
                return Err(Cause::File {
                    path: location.to_string(),
                    fault: FileFault::Inaccessible,
                    detail,
                }
                .into());
            }
            for (holder, files) in holders {
                let (&count, newest) = files.last_key_value().expect("a holder is known by its files");
                let (first_count, since) = *watched.entry(holder.clone()).or_insert((count, Instant::now()));
                if count > first_count {
                    return Err(Cause::CheckpointLocked { url: location.to_string(), holder }.into());
                }
                // Both times are the store's, so no two clocks are compared.
                let age = now.and_then(|now| now.duration_since(newest.modified).ok()).unwrap_or_default();
                if !newest.has_gone && age.max(since.elapsed()) > EXPIRY {
                    files.values().try_for_each(|file| location.remove(&file.name))?;
                }
            }
            location.check_interrupt()?;
            if interrupted() {
                return Err(Error::Interrupted);
            }
            std::thread::sleep(RENEWAL_INTERVAL.mul_f64(embank_link::random_range(0.05..0.4)));
        }
    }

    fn file(&self, count: u64) -> String {
        format!("{PREFIX}{}.{count}", self.holder)
    }
}

impl Drop for WriteLock<'_> {
    fn drop(&mut self) {
        let last = *self.renewals.get_mut();
        // Whatever cannot be removed expires.
        for count in last.saturating_sub(1)..=last + 1 {
            let _ = self.location.remove(&self.file(count));
        }
    }
}

fn new_holder() -> String {
    let host =
        rustix::system::uname().nodename().to_string_lossy().replace(|c: char| !c.is_alphanumeric(), "-");
    format!("{host}-{}-{:08x}", std::process::id(), embank_link::random::<u32>())
}

/// Each holder's files, by count.
fn list_holders(location: &Location) -> Result<BTreeMap<String, BTreeMap<u64, FileInfo>>> {
    let mut holders = BTreeMap::<String, BTreeMap<u64, FileInfo>>::new();
    for file in location.list("")? {
        if let Some((holder, count)) = file.name.strip_prefix(PREFIX).and_then(|rest| rest.split_once('.'))
            && let Ok(count) = count.parse()
            && file.bytes == 0
        {
            holders.entry(holder.into()).or_default().insert(count, file);
        }
    }
    Ok(holders)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn racing_writers_never_overlap_and_leave_no_file() {
        let folder = tempfile::tempdir().unwrap();
        let location = Location::open(folder.path().to_str().unwrap()).unwrap();
        let is_held = AtomicBool::new(false);
        let write = |lock: &WriteLock<'_>| {
            assert!(!is_held.swap(true, SeqCst), "two hold the lock");
            (0..3).for_each(|_| lock.renew().unwrap());
            is_held.store(false, SeqCst);
            Ok(())
        };
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| while location.with_write_lock(|| false, write).is_err() {});
            }
        });
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}
