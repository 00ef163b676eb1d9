//! A replica's files that were too old to catch up, kept until the copy that replaces them is whole.
//!
//! Should both holders be lost meanwhile, they are all that is left, and an accepted loss starts from them. But they must never keep the new copy
//! out. So their room is reported as free, and they go before the disk is full.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use embank_placement::{ClusterMap, Position, RowsHeld};
use embank_rows::ShardId;
use embank_store::{Command, Completion, Disk, DiskConfig, RealFs};
use embank_wire::ServerId;

use super::Server;
use super::hosted::HostedReplica;

/// Tells a later run where the log ends. Without it, any loss that was ever accepted may be about these rows.
const TIP_FILE: &str = "former-tip";
const CHECKED_AT_ONCE_BYTES: usize = 1 << 20;

pub(super) struct FormerCopy {
    shard: ShardId,
    /// Where its log ends, unless the run that left it could not note that.
    tip: Option<Position>,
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
        if let Some(Err(error)) = tip.map(|tip| note_tip(&path, tip)) {
            tracing::warn!(%error, shard = shard.0, "cannot note where the log of a replica's old rows ends");
        }
        let tip = tip.or_else(|| serde_json::from_slice(&std::fs::read(path.join(TIP_FILE)).ok()?).ok());
        server.capacity.count_reclaimable(0, bytes);
        hosted.drive(|replica, _| replica.note_former(tip));
        tracing::info!(shard = shard.0, bytes, "keeping a replica's old rows until the new ones are here");
        Ok(Some(Self { shard, tip, bytes }))
    }

    /// Whether it is time to [`Self::end`] it.
    pub fn is_due(&self, server: &Server, hosted: &HostedReplica) -> bool {
        let report = hosted.drive(|replica, _| replica.report());
        let has_rows = report.is_some_and(|it| it.rows == RowsHeld::Ready && it.tip.index.0 > 0);
        // The saved map may lack the choice of this copy, and no new one arrives before this run has a map.
        let Some(map) = server.map() else { return has_rows };
        // Until a shard has started from a former copy, its loss may have to be accepted again, from this one or another.
        let chosen = chosen(&map, self.shard);
        has_rows
            || (server.capacity.is_disk_nearly_full() && chosen != Some(server.member.server))
            || (self.was_given_up(server) && chosen.is_none())
    }

    /// Makes it the replica's folder again, or sets it aside if it no longer has what was reported. Returns whether it is back.
    pub fn put_back(self, server: &Server) -> io::Result<bool> {
        server.capacity.count_reclaimable(self.bytes, 0);
        let path = server.data_dir.former_path(self.shard);
        if let Err(error) = self.check(&path, server.replica_files) {
            let orphan = path.exists().then(|| self.set_aside(server)).transpose()?;
            tracing::error!(
                shard = self.shard.0,
                ?orphan,
                "an accepted loss cannot go back to a replica's old rows, so run accept-loss again: {error:#}"
            );
            return Ok(false);
        }
        // The unfinished copy has the newest log.
        let orphan = server.data_dir.set_aside(self.shard)?;
        tracing::error!(
            ?orphan,
            "an accepted loss goes back to a replica's old rows: its unfinished copy is set aside, and may be deleted"
        );
        server.data_dir.put_back(self.shard)?;
        Ok(true)
    }

    /// Deletes it, unless it may have what an accepted loss went on without.
    pub fn end(self, server: &Server, hosted: &HostedReplica) -> io::Result<()> {
        hosted.drive(|replica, _| replica.note_former(None));
        server.capacity.count_reclaimable(self.bytes, 0);
        let path = server.data_dir.former_path(self.shard);
        if !path.try_exists()? {
            return Ok(());
        }
        if self.was_given_up(server) {
            let orphan = self.set_aside(server)?;
            tracing::error!(
                ?orphan,
                "a replica's old rows may have updates that an accepted loss gave up: they are set aside, and may be deleted"
            );
            return Ok(());
        }
        // The log's syncs must not wait for this. What is left at the next start goes then.
        let retired = server.data_dir.retire_from(&path, self.shard)?;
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
        let (tip, (epoch, index)) = (self.tip.context("it is not known where their log ends")?, found.last);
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

    fn set_aside(&self, server: &Server) -> io::Result<PathBuf> {
        let path = server.data_dir.former_path(self.shard);
        remove_note(&path)?;
        server.data_dir.set_aside_from(&path, self.shard)
    }

    fn was_given_up(&self, server: &Server) -> bool {
        let given_up = server.map().and_then(|map| map.given_up.get(&self.shard).copied());
        given_up.is_some_and(|given_up| self.tip.is_none_or(|tip| given_up.includes(tip)))
    }
}

/// The server whose former copy `shard` is yet to start from.
fn chosen(map: &ClusterMap, shard: ShardId) -> Option<ServerId> {
    let placement = map.shards.get(shard.0 as usize).filter(|it| it.from_former)?;
    Some(placement.forming?.primary.server)
}

fn note_tip(folder: &Path, tip: Position) -> io::Result<()> {
    let path = folder.join(TIP_FILE);
    std::fs::write(&path, serde_json::to_vec(&tip)?)?;
    [&path, folder].into_iter().try_for_each(|it| std::fs::File::open(it)?.sync_all())
}

/// Leaves in `folder` only a replica's own files, before it is one again or goes to an operator.
pub(super) fn remove_note(folder: &Path) -> io::Result<()> {
    match std::fs::remove_file(folder.join(TIP_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}
