//! The files of a replica's [`FormerRows`].

use std::io;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use embank_placement::{FormerRows, Position};
use embank_store::{Command, Completion, Disk, DiskConfig, ReadOnlyFs, RealFs, Remains};
use embank_wire::Epoch;

use super::hosted::HostedReplica;
use crate::server::Server;

const CHECKED_AT_ONCE_BYTES: usize = 1 << 20;

pub(super) struct FormerCopy {
    rows: FormerRows,
    bytes: u64,
}

impl FormerCopy {
    /// The one of that replica that is in the data folder, if any.
    pub fn find(server: &Server, hosted: &HostedReplica, tip: Option<Position>) -> io::Result<Option<Self>> {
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
        // Only an earlier loss makes it worth reading their log. Where that cannot be done, any loss may be about them.
        let must_read = tip.is_none() && server.map().is_none_or(|map| map.given_up.contains_key(&shard));
        let remains = must_read.then(|| Remains::open(ReadOnlyFs(path)).ok()).flatten();
        let reached = remains.map_or(Epoch(0), |it| it.log_end().0);
        server.capacity.count_reclaimable(0, bytes);
        hosted.drive(|replica, _| replica.note_former(tip));
        tracing::info!(shard = shard.0, bytes, "keeping a replica's old rows until the new ones are here");
        Ok(Some(Self { rows: FormerRows { shard, tip, reached }, bytes }))
    }

    /// Whether it is time to [`Self::end`] it.
    pub fn is_due(&self, server: &Server, hosted: &HostedReplica) -> bool {
        let report = hosted.drive(|replica, _| replica.report());
        let is_room_needed = server.capacity.is_disk_nearly_full();
        self.rows.are_due(server.member.server, report.as_ref(), server.map().as_deref(), is_room_needed)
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
    pub fn end(self, server: &Server, hosted: &HostedReplica) -> io::Result<()> {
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
        let delete = move || {
            if let Err(error) = std::fs::remove_dir_all(retired) {
                tracing::error!(%error, "the disk failed, so the server stops");
                std::process::exit(1);
            }
        };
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
