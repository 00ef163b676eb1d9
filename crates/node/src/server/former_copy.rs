//! A replica's files that were too old to catch up, kept until the copy that replaces them is whole.
//!
//! Should both holders be lost meanwhile, they are all that is left, and an accepted loss starts from them. But they must never keep the new copy
//! out. So their room is reported as free, and they go before the disk is full.

use std::io;
use std::path::Path;

use embank_placement::{ClusterMap, Position, RowsHeld};
use embank_rows::ShardId;

use super::Server;
use super::hosted::HostedReplica;

/// Tells a later run where the log ends. Without it, any loss that was ever accepted may be about these rows.
const TIP_FILE: &str = "former-tip";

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
        let is_chosen = |map: &ClusterMap| map.goes_back(self.shard, server.member);
        let is_in_the_way = server.capacity.is_disk_nearly_full() || self.was_given_up(server);
        has_rows || (is_in_the_way && !server.map().as_deref().is_some_and(is_chosen))
    }

    /// Makes it the replica's folder again. The unfinished copy has the newest log, and so is set aside.
    pub fn put_back(self, server: &Server) -> io::Result<()> {
        server.capacity.count_reclaimable(self.bytes, 0);
        let orphan = server.data_dir.set_aside(self.shard)?;
        tracing::error!(
            ?orphan,
            "an accepted loss goes back to a replica's old rows: its unfinished copy is set aside, and may be deleted"
        );
        server.data_dir.put_back(self.shard)
    }

    /// Deletes it, unless it may have what an accepted loss went on without.
    pub fn end(self, server: &Server, hosted: &HostedReplica) -> io::Result<()> {
        hosted.drive(|replica, _| replica.note_former(None));
        server.capacity.count_reclaimable(self.bytes, 0);
        let path = server.data_dir.former_path(self.shard);
        if self.was_given_up(server) {
            remove_note(&path)?;
            let orphan = server.data_dir.set_aside_from(&path, self.shard)?;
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

    fn was_given_up(&self, server: &Server) -> bool {
        let given_up = server.map().and_then(|map| map.given_up.get(&self.shard).copied());
        given_up.is_some_and(|given_up| self.tip.is_none_or(|tip| given_up.includes(tip)))
    }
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
