//! Keeps a prune from removing a checkpoint that is being restored, or that an operator may be about to restore.
//!
//! A hold is an empty file called `restoring-NUMBER-KEY.RANDOM`, and lasts for a day. A restore adds one every hour under
//! a key of its own, which no other ends. After a failure or a kill a hold stays, so that the restore can be repeated.
//!
//! A reader's hold lasts only ten minutes, since nobody needs the checkpoint of one that was killed.
//!
//! A checkpoint is also held for a day if:
//!
//! - its restore left out a table that the cluster lacks;
//! - it is the last of another cluster, or the last before an accepted loss, or has updates that the cluster's disks
//!   lack;
//! - it is the last before a restore from another location. Restores of only some tables hold one a day;
//! - it is the last before a table was dropped, closed or replaced. A table that is imported again and again, with at least
//!   half of its rows, holds only one a day. `embank.torch.save` holds none in its own folder.
//!
//! While release 0.3 has left a table closed, each attempt at a checkpoint renews all holds.
//!
//! A restore adds its hold and then looks for the manifest. A prune removes the manifest and then looks for holds, before
//! it removes any rows. So of two that race, either the restore fails before it begins, or the prune puts the manifest back.

use std::collections::BTreeSet;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use embank_wire::{Cause, FileFault};

use crate::location::{FileInfo, Location};
use crate::manifest::{self, ABANDONED_AFTER};
use crate::{Error, Result, lock};

const PREFIX: &str = "restoring-";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3600);
const READERS_KEY: u32 = 2;
const READERS_EXPIRY: Duration = Duration::from_secs(600);
/// A store that takes no writes may still serve reads, so a reader waits only so long for its hold to come or go.
const READERS_PATIENCE: Duration = Duration::from_secs(5);

impl Location {
    /// Holds checkpoint `id` for a day.
    pub fn hold(&self, id: u64) -> Result<()> {
        self.add_hold(&stem(id, 0))
    }

    /// Holds checkpoint `id` for a day, unless any is held under this `key`. Returns whether it did.
    pub fn hold_once(&self, id: u64, key: u32) -> Result<bool> {
        let files = self.list("")?;
        let now = stores_time(&files);
        let is_first = files.iter().all(|file| has_expired(file, now) || key_of(file) != Some(key));
        if is_first {
            self.add_hold(&stem(id, key))?;
        }
        Ok(is_first)
    }

    /// Runs `restore` while the checkpoints `ids` are held. Its success also ends the holds of failed tries with this `key`.
    ///
    /// A restore needs no right to write, so one that cannot add its holds goes on without.
    pub fn with_hold<T>(&self, ids: &[u64], key: u32, restore: impl FnOnce() -> Result<T>) -> Result<T> {
        let own_key = embank_link::random::<u32>() | 1;
        let add = |key| ids.iter().try_for_each(|&id| self.add_hold(&stem(id, key)));
        if let Err(why) = add(own_key) {
            self.check_interrupt()?;
            tracing::warn!("the checkpoint is not safe from a prune while it is restored: {why}");
        }
        let restored = std::thread::scope(|scope| {
            let (_until_done, done) = channel::<()>();
            scope.spawn(move || {
                while done.recv_timeout(RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    let _ = add(own_key);
                }
            });
            self.check_not_pruned(ids)
                .and_then(|()| restore())
                .inspect_err(|error| self.note_interrupt(error))
        });
        // A store that has just timed out would only do so again.
        let is_out_of_reach =
            matches!(restored, Err(Error::Refused(Cause::File { fault: FileFault::Inaccessible, .. })));
        if is_out_of_reach || restored.is_err() && add(key).is_err() {
            return restored;
        }
        let has_ended = |its| its == own_key || (its == key && restored.is_ok());
        // Whatever cannot be removed expires.
        for file in self.list("").unwrap_or_default() {
            if key_of(&file).is_some_and(has_ended)
                && checkpoint_of(&file).is_some_and(|id| ids.contains(&id))
            {
                let _ = self.remove(&file.name);
            }
        }
        restored
    }

    /// Runs `read` while checkpoint `id` is held, if this process may write here.
    pub fn with_readers_hold<T>(&self, id: u64, read: impl FnOnce() -> Result<T>) -> Result<T> {
        let (location, (until_done, done), (tell, told)) =
            (Self::open(&self.path(""))?, channel::<()>(), channel());
        std::thread::spawn(move || {
            let add = || {
                let name = format!("{}{:08x}", stem(id, READERS_KEY), embank_link::random::<u32>());
                location.publish(&name, Bytes::new()).ok().map(|_| name)
            };
            let Some(mut hold) = add() else { return };
            let _ = tell.send(());
            while done.recv_timeout(READERS_EXPIRY / 10) == Err(RecvTimeoutError::Timeout) {
                let _ = add().map(|new| location.remove(&std::mem::replace(&mut hold, new)));
            }
            let _ = location.remove(&hold);
        });
        let is_held = told.recv_timeout(READERS_PATIENCE).is_ok();
        let outcome = self.check_not_pruned(&[id]).and_then(|()| read());
        drop(until_done);
        if is_held && !matches!(outcome, Err(Error::Interrupted)) {
            let _ = told.recv_timeout(READERS_PATIENCE);
        }
        outcome
    }

    /// The numbers of the checkpoints that are held. It removes the holds that have expired.
    pub fn held_checkpoints(&self) -> Result<BTreeSet<u64>> {
        let (mut held, files) = (BTreeSet::new(), self.list("")?);
        let now = stores_time(&files);
        for (file, id) in files.iter().filter_map(|file| Some((file, checkpoint_of(file)?))) {
            if has_expired(file, now) {
                self.remove(&file.name)?;
            } else {
                held.insert(id);
            }
        }
        Ok(held)
    }

    fn check_not_pruned(&self, ids: &[u64]) -> Result<()> {
        let left = manifest::ids(self)?;
        ids.iter().find(|id| !left.contains(id)).map_or(Ok(()), |&id| {
            let (url, latest) = (self.to_string(), left.last().copied());
            Err(Cause::CheckpointNotFound { url, checkpoint: Some(id), latest }.into())
        })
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

/// The store dates the holds, and its clock may be far from this machine's. It has also just dated the caller's lock.
fn stores_time(files: &[FileInfo]) -> SystemTime {
    let locks = files.iter().filter(|it| it.name.starts_with(lock::PREFIX) && !it.has_gone);
    locks.map(|it| it.modified).max().unwrap_or_else(SystemTime::now)
}

fn has_expired(file: &FileInfo, now: SystemTime) -> bool {
    let expiry = if key_of(file) == Some(READERS_KEY) { READERS_EXPIRY } else { ABANDONED_AFTER };
    !file.has_gone && now.duration_since(file.modified).is_ok_and(|age| age > expiry)
}
