//! The files of a replica's [`FormerRows`].

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use embank_placement::{FormerRows, Position};
use embank_store::{Command, Completion, Disk, DiskConfig, ReadOnlyFs, RealFs, latest_sound_record};
use parking_lot::Mutex;

use super::hosted::HostedReplica;
use crate::server::Server;
use crate::server::capacity::POLL_INTERVAL;

const CHECKED_AT_ONCE_BYTES: usize = 1 << 20;

/// A replica's former copy, if it has one.
///
/// A thread of its own ends that when it is due, since the replica's disk thread may be waiting for the very room that it takes.
pub(super) struct FormerKeeper {
    server: Arc<Server>,
    hosted: Arc<HostedReplica>,
    /// Each copy gets a new slot, so that a thread watches only one.
    slot: Arc<Mutex<Option<FormerCopy>>>,
}

pub(super) struct FormerCopy {
    rows: FormerRows,
    /// Its log has got at least this far.
    reached: Position,
    bytes: u64,
}

impl FormerKeeper {
    /// Takes charge of the former copy that is in the data folder, if any. Its log ends at `tip`, if that is known.
    pub fn start(
        server: &Arc<Server>,
        hosted: &Arc<HostedReplica>,
        tip: Option<Position>,
    ) -> io::Result<Self> {
        let slot = Arc::new(Mutex::new(FormerCopy::find(server, hosted, tip)?));
        let [keeper, watcher] =
            [slot.clone(), slot].map(|slot| Self { server: server.clone(), hosted: hosted.clone(), slot });
        let watch = move || {
            while watcher.reached().is_some() {
                std::thread::sleep(POLL_INTERVAL);
                watcher.end_if_due().unwrap_or_else(|error| stop_server(&error));
            }
        };
        if keeper.reached().is_some() {
            std::thread::Builder::new().name("former".into()).spawn(watch)?;
        }
        Ok(keeper)
    }

    /// How far the copy's log is known to have got, if there is a copy.
    pub fn reached(&self) -> Option<Position> {
        self.slot.lock().as_ref().map(|it| it.reached)
    }

    /// Takes the copy out of its charge.
    pub fn take(&self) -> Option<FormerCopy> {
        self.slot.lock().take()
    }

    pub fn end_if_due(&self) -> io::Result<()> {
        self.end_if(|it| it.is_due(&self.server, &self.hosted))
    }

    /// Ends the copy, because other files have all that it has.
    pub fn end(&self) -> io::Result<()> {
        self.end_if(|_| true)
    }

    fn end_if(&self, has_ended: impl FnOnce(&mut FormerCopy) -> bool) -> io::Result<()> {
        // Held until the folder has gone, since the next copy takes its name.
        let mut slot = self.slot.lock();
        slot.take_if(has_ended).map_or(Ok(()), |it| it.end(&self.server, &self.hosted))
    }
}

impl FormerCopy {
    fn find(server: &Server, hosted: &HostedReplica, tip: Option<Position>) -> io::Result<Option<Self>> {
        let shard = hosted.shard;
        let path = server.data_dir.former_path(shard);
        let files = match std::fs::read_dir(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            files => files?,
        };
        let bytes = files.map(|file| Ok(file?.metadata()?.len())).sum::<io::Result<u64>>()?;
        if let Some(Err(error)) = tip.map(|tip| server.data_dir.note_former_tip(shard, tip)) {
            tracing::warn!(%error, shard = shard.0, "cannot note where the log of a replica's old rows ends");
        }
        let tip = tip.or_else(|| server.data_dir.former_tip(shard));
        // If their log cannot be read at all, any loss may be about them.
        let reached = tip.unwrap_or_else(|| {
            let (epoch, index) = latest_sound_record(&mut ReadOnlyFs(path)).unwrap_or_default();
            Position { epoch, index }
        });
        server.capacity.count_reclaimable(0, bytes);
        hosted.drive(|replica, _| replica.note_former(tip));
        tracing::info!(shard = shard.0, bytes, "keeping a replica's old rows until the new ones are here");
        Ok(Some(Self { rows: FormerRows { shard, tip, reached: reached.epoch }, reached, bytes }))
    }

    /// Whether it is time to [`Self::end`] it.
    fn is_due(&self, server: &Server, hosted: &HostedReplica) -> bool {
        let may_need_room = server.capacity.may_need_reclaimable_room(server.config.min_log_bytes);
        let is_room_needed = may_need_room && server.capacity.is_disk_nearly_full();
        // A replica that has ended leaves the decision to its disk thread.
        let Some((may_make_room, report)) = hosted.drive(|replica, _| {
            if may_need_room {
                replica.foresee_need_of_former_room();
            }
            (replica.ask_for_room_of_former(is_room_needed), replica.report())
        }) else {
            return false;
        };
        // An operator may have moved it away, which makes room too.
        let is_gone =
            is_room_needed && matches!(server.data_dir.former_path(self.rows.shard).try_exists(), Ok(false));
        is_gone
            || self.rows.are_due(server.member.server, Some(&report), server.map().as_deref(), may_make_room)
    }

    /// Makes it the replica's folder again, or sets it aside if it no longer has what was reported. Returns whether it is back.
    pub fn put_back(self, server: &Server) -> io::Result<bool> {
        server.capacity.count_reclaimable(self.bytes, 0);
        let path = server.data_dir.former_path(self.rows.shard);
        if let Err(error) = self.check(&path, server.replica_files) {
            let orphan =
                path.exists().then(|| server.data_dir.set_former_aside(self.rows.shard)).transpose()?;
            tracing::error!(
                shard = self.rows.shard.0,
                ?orphan,
                "an accepted loss cannot go back to a replica's old rows, so run accept-loss again: {error:#}"
            );
            return Ok(false);
        }
        // The unfinished copy has the newest log.
        let orphan = server.data_dir.set_aside(self.rows.shard)?;
        tracing::error!(
            ?orphan,
            "an accepted loss goes back to a replica's old rows: its unfinished copy is set aside, and may be deleted"
        );
        server.data_dir.put_back(self.rows.shard)?;
        Ok(true)
    }

    /// Deletes it, unless it may have what an accepted loss went on without.
    fn end(self, server: &Server, hosted: &HostedReplica) -> io::Result<()> {
        hosted.drive(|replica, _| replica.note_former(None));
        server.capacity.count_reclaimable(self.bytes, 0);
        let path = server.data_dir.former_path(self.rows.shard);
        if !path.try_exists()? {
            return Ok(());
        }
        if server.map().is_some_and(|map| self.rows.were_given_up(&map)) {
            let orphan = server.data_dir.set_former_aside(self.rows.shard)?;
            tracing::error!(
                ?orphan,
                "a replica's old rows may have updates that an accepted loss gave up: they are set aside, and may be deleted"
            );
            return Ok(());
        }
        // The log's syncs must not wait for this. What is left at the next start goes then.
        let retired = server.data_dir.retire_from(&path, self.rows.shard)?;
        let delete = move || std::fs::remove_dir_all(retired).unwrap_or_else(|error| stop_server(&error));
        std::thread::Builder::new().name("delete".into()).spawn(delete).map(drop)
    }

    /// Reads all of it. Nothing has since it was superseded, and the new primary's backup will give up its own rows for these.
    fn check(&self, path: &Path, open_files: usize) -> anyhow::Result<()> {
        ensure!(path.try_exists()?, "their folder is gone");
        let (mut disk, found) =
            Disk::open(RealFs::open(path)?.keeping_open(open_files), DiskConfig::default())?;
        if let Some(damage) = found.damage {
            bail!("they are damaged: {damage}");
        }
        let (tip, (epoch, index)) =
            (self.rows.tip.context("it is not known where their log ends")?, found.last);
        ensure!(Position { epoch, index } >= tip, "their log ends at entry {index}, not {}", tip.index);
        ensure!(
            found.manifest.is_some() || found.base.1.0 == 0,
            "their manifest or an extent is gone or damaged"
        );
        loop {
            match disk.run(Command::Load { bytes: CHECKED_AT_ONCE_BYTES })? {
                Some(Completion::Loaded(blocks)) if blocks.is_empty() => return Ok(()),
                Some(Completion::Loaded(_)) => {}
                _ => bail!("an extent is damaged"),
            }
        }
    }
}

fn stop_server(error: &io::Error) {
    tracing::error!(%error, "the disk failed, so the server stops");
    std::process::exit(1);
}
