//! Keeps a prune from removing a checkpoint that is being restored, or that an operator may be about to restore.
//!
//! A hold is an empty file called `restoring-NUMBER-KEY.RANDOM`. A restore adds one every hour, and removes them when
//! it has succeeded. After a failure or a kill they stay for a day, so that the restore can be repeated.

use std::collections::BTreeSet;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::Result;
use crate::location::{FileInfo, Location};
use crate::manifest::ABANDONED_AFTER;

const PREFIX: &str = "restoring-";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3600);
/// How often a restore looks whether another's success has ended its hold, which looks like that of a failed try.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

impl Location {
    /// Holds checkpoint `id` for a day.
    pub fn hold(&self, id: u64) -> Result<()> {
        self.add_hold(&stem(id, 0))
    }

    /// Holds checkpoint `id` for a day, unless any is held under this `key`. Returns whether it did.
    pub fn hold_once(&self, id: u64, key: u32) -> Result<bool> {
        let is_first = !self.hold_keys()?.contains(&key);
        if is_first {
            self.add_hold(&stem(id, key))?;
        }
        Ok(is_first)
    }

    /// Runs `restore` while checkpoint `id` is held. Its success also ends the holds of earlier tries with this `key`.
    ///
    /// A restore needs no right to write, so one that cannot add its hold goes on without.
    pub fn with_hold<T>(&self, id: u64, key: u32, restore: impl FnOnce() -> Result<T>) -> Result<T> {
        let stem = &stem(id, key);
        let add = || self.add_hold(stem);
        // Another restore's success may remove the file while it is being written.
        let added = add().or_else(|_| self.check_interrupt().and_then(|()| add()));
        let is_held = added.is_ok();
        if let Err(why) = added {
            self.check_interrupt()?;
            tracing::warn!("checkpoint {id} is not safe from a prune while it is restored: {why}");
        }
        let restored = std::thread::scope(|scope| {
            let (_until_done, done) = channel::<()>();
            scope.spawn(move || {
                let mut added_at = Instant::now();
                while done.recv_timeout(CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    let is_gone = is_held && self.hold_keys().is_ok_and(|keys| !keys.contains(&key));
                    if is_gone || added_at.elapsed() >= RENEWAL_INTERVAL {
                        added_at = Instant::now();
                        let _ = add();
                    }
                }
            });
            restore()
        })?;
        // Whatever cannot be removed expires.
        for file in self.list("").unwrap_or_default().iter().filter(|file| key_of(file) == Some(key)) {
            // A try at another checkpoint still holds that one, but no longer passes for a restore under way.
            let other = checkpoint_of(file).filter(|&its| its != id && !has_expired(file));
            if other.is_none_or(|its| self.hold(its).is_ok()) {
                let _ = self.remove(&file.name);
            }
        }
        Ok(restored)
    }

    /// The numbers of the checkpoints that are held. It removes the holds that have expired.
    pub fn held_checkpoints(&self) -> Result<BTreeSet<u64>> {
        let mut held = BTreeSet::new();
        for (file, id) in self.list("")?.iter().filter_map(|file| Some((file, checkpoint_of(file)?))) {
            if has_expired(file) {
                self.remove(&file.name)?;
            } else {
                held.insert(id);
            }
        }
        Ok(held)
    }

    /// The keys of the holds in force, among them those of the restores that are running or have failed.
    fn hold_keys(&self) -> Result<BTreeSet<u32>> {
        Ok(self.list("")?.iter().filter(|file| !has_expired(file)).filter_map(key_of).collect())
    }

    fn add_hold(&self, stem: &str) -> Result<()> {
        self.publish(&format!("{stem}{:08x}", embank_link::random::<u32>()), Bytes::new()).map(drop)
    }
}

fn stem(id: u64, key: u32) -> String {
    format!("{PREFIX}{id:06}-{key:08x}.")
}

fn checkpoint_of(file: &FileInfo) -> Option<u64> {
    let (id, _) = file.name.strip_prefix(PREFIX)?.split_once('-')?;
    id.parse().ok().filter(|_| file.bytes == 0)
}

fn key_of(file: &FileInfo) -> Option<u32> {
    let (key, _) = file.name.strip_prefix(PREFIX)?.split_once('-')?.1.split_once('.')?;
    u32::from_str_radix(key, 16).ok().filter(|_| checkpoint_of(file).is_some())
}

fn has_expired(file: &FileInfo) -> bool {
    file.modified.elapsed().is_ok_and(|age| age > ABANDONED_AFTER)
}
