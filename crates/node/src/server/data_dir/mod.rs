//! A server's data folder: whose it is, how its last run ended, and where each replica's files lie.
//!
//! ```text
//! identity       the cluster, the server's id, its machine, and whether it stopped cleanly
//! map            the newest cluster map that the server has seen
//! marks          how far other servers' shards have got, by which their old disks are noticed
//! room           no contents: it only holds room on the disk, for the removal of rows
//! shard-7/       one replica's log, extents and manifest
//! former-7/      one that was damaged or too old to catch up, until the copy in shard-7 is whole
//! orphan-7/      one that had no identity, or that an accepted loss gave up, kept for an operator. The next is orphan-7.2
//! orphan-7/map   the map to rescue it with, which lists its own tables
//! ```

pub(super) mod ballast;
mod orphan;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use embank_placement::{ClusterMap, CommitMark, Position};
use embank_rows::ShardId;
use embank_store::{Lender, RealFs, is_full, wait_for_room};
use embank_wire::{ServerId, frame};
use serde::{Deserialize, Serialize};

use self::ballast::Ballast;
use crate::locked_dir::Damaged;
use crate::messages::Identity;
use crate::{LockedDir, host};

const FILE: &str = "identity";
const MAP_FILE: &str = "map";
const MAP_MAGIC: &[u8] = b"embank last map 1\n";
const MARKS_FILE: &str = "marks";
const MARKS_MAGIC: &[u8] = b"embank marks 1\n";
/// Tells a later run where the log ends. Without it, any loss that was ever accepted may be about these rows.
const TIP_FILE: &str = "former-tip";
const FORMAT: u32 = 12;
/// Its logs and extents are still read. The first run raises it, since an older release could not apply what is logged then.
const OLDEST_FORMAT: u32 = 4;
const REPLICA: &str = "shard-";
const FORMER: &str = "former-";
const RETIRED: &str = "retired-";
const ORPHAN: &str = "orphan-";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Record {
    format: u32,
    identity: Option<Identity>,
    /// Only if it was given: the name of a host would go stale when the disk is moved.
    machine: Option<String>,
    /// Every log was synced, and nothing was acknowledged afterwards.
    stopped_cleanly: bool,
}

pub(crate) struct DataDir {
    folder: LockedDir,
    record: Record,
    pub ballast: Arc<Ballast>,
}

impl DataDir {
    /// Locks the folder and reads it, but changes nothing.
    pub fn open(path: &Path, machine: Option<String>) -> Result<DataDir> {
        let is_ours = |name: &str| {
            let stem = name.split('.').next().unwrap_or(name);
            [MAP_FILE, MARKS_FILE, ballast::FILE].contains(&stem)
                || is_orphan(name)
                || [REPLICA, FORMER, RETIRED].iter().any(|kind| number(name, kind).is_some())
        };
        let folder = LockedDir::open_knowing(path, FILE, is_ours)?;
        let found = match folder.read_either(FILE) {
            Err(error) if error.is::<Damaged>() => None,
            read => {
                read?.map(|bytes| parse(&bytes)).transpose().context("cannot read the folder's identity")?
            }
        };
        let new = || Record { format: FORMAT, identity: None, machine: None, stopped_cleanly: false };
        let mut record = found.unwrap_or_else(new);
        record.machine = machine.or(record.machine);
        Ok(DataDir { ballast: Arc::new(Ballast::find(folder.path())), folder, record })
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn identity(&self) -> Option<Identity> {
        self.record.identity
    }

    /// A cluster on loopback has one host, where no shard could have two copies if that counted.
    pub fn machine(&self, server: ServerId, address: &str) -> String {
        self.record.machine.clone().unwrap_or_else(|| match address.parse::<SocketAddr>() {
            Ok(address) if address.ip().is_loopback() => format!("{}-{server}", host::name()),
            _ => host::name(),
        })
    }

    /// Makes the folder `identity`'s, and returns whether the last run stopped cleanly.
    pub fn begin_run(&mut self, identity: Identity) -> Result<bool> {
        let was_clean = std::mem::take(&mut self.record.stopped_cleanly);
        for entry in std::fs::read_dir(self.path())? {
            let (name, folder) = entry.map(|it| (it.file_name(), it.path()))?;
            if name.to_str().is_some_and(is_orphan) && folder.is_dir() && !folder.join(MAP_FILE).exists() {
                self.keep_map_with(&folder);
            }
        }
        let is_new = self.record.identity != Some(identity);
        for shard in self.numbered(FORMER)? {
            // The last run ended before it had made the new folder.
            if !self.replica_path(shard).exists() {
                self.put_back(shard)?;
            } else if is_new {
                self.set_former_aside(shard)?;
            }
        }
        self.record.identity = Some(identity);
        if is_new {
            self.set_replicas_aside()?;
        }
        self.save(&self.record)?;
        for shard in self.numbered(RETIRED)? {
            std::fs::remove_dir_all(self.path().join(format!("{RETIRED}{shard}")))?;
        }
        Ok(was_clean)
    }

    /// To be called once every log is synced for the last time.
    pub fn end_run(&self) -> Result<()> {
        self.save(&Record { stopped_cleanly: true, ..self.record.clone() })
    }

    /// The map that an earlier run saved. A server can do without, since the others have it too.
    pub fn saved_map(&self) -> Option<ClusterMap> {
        let map = self
            .read_map()
            .inspect_err(|error| tracing::error!("cannot read the saved map: {error:#}"))
            .ok()??;
        (map.cluster == self.identity()?.cluster).then_some(map)
    }

    pub fn save_map(&self, map: &ClusterMap) -> Result<()> {
        self.replace(MAP_FILE, &encode_map(map))
    }

    /// The marks that an earlier run saved. A server can do without, since there are other witnesses.
    pub fn saved_marks(&self) -> Vec<CommitMark> {
        let read = || -> Result<Vec<CommitMark>> {
            let Some(bytes) = self.folder.read_either(MARKS_FILE)? else { return Ok(Vec::new()) };
            let (owner, marks): (Identity, _) =
                frame::deserialize(bytes.strip_prefix(MARKS_MAGIC).context("it has another format")?)?;
            Ok(if self.identity() == Some(owner) { marks } else { Vec::new() })
        };
        read()
            .inspect_err(|error| tracing::error!("cannot read the saved marks: {error:#}"))
            .unwrap_or_default()
    }

    pub fn save_marks(&self, owner: Identity, marks: Vec<CommitMark>) -> Result<()> {
        let mut bytes = MARKS_MAGIC.to_vec();
        frame::serialize(&(owner, marks), &mut bytes);
        self.folder.replace_twice(MARKS_FILE, &bytes)
    }

    /// The shards that have a folder.
    pub fn shards(&self) -> Result<Vec<ShardId>> {
        self.numbered(REPLICA)
    }

    /// Opens a replica's folder, or makes it.
    pub fn open_replica(&self, shard: ShardId) -> std::io::Result<RealFs> {
        loop {
            match RealFs::open(self.replica_path(shard)) {
                Err(error) if is_full(&error) && self.ballast.lend(0) => {}
                opened => return Ok(opened?.borrowing_from(self.ballast.clone())),
            }
        }
    }

    pub fn replica_path(&self, shard: ShardId) -> PathBuf {
        self.path().join(format!("{REPLICA}{shard}"))
    }

    pub fn former_path(&self, shard: ShardId) -> PathBuf {
        self.path().join(format!("{FORMER}{shard}"))
    }

    /// Moves a replica's folder to [`Self::former_path`].
    pub fn supersede(&self, shard: ShardId) -> std::io::Result<()> {
        wait_for_room(|| std::fs::rename(self.replica_path(shard), self.former_path(shard)))?;
        std::fs::File::open(self.path())?.sync_all()
    }

    /// Saves where the log of a former copy ends.
    pub fn note_former_tip(&self, shard: ShardId, tip: Position) -> std::io::Result<()> {
        let folder = self.former_path(shard);
        let path = folder.join(TIP_FILE);
        std::fs::write(&path, serde_json::to_vec(&tip)?)?;
        [path, folder].into_iter().try_for_each(|it| std::fs::File::open(it)?.sync_all())
    }

    pub fn former_tip(&self, shard: ShardId) -> Option<Position> {
        serde_json::from_slice(&std::fs::read(self.former_path(shard).join(TIP_FILE)).ok()?).ok()
    }

    /// Undoes [`Self::supersede`].
    pub fn put_back(&self, shard: ShardId) -> std::io::Result<()> {
        remove_note(&self.former_path(shard))?;
        wait_for_room(|| std::fs::rename(self.former_path(shard), self.replica_path(shard)))?;
        std::fs::File::open(self.path())?.sync_all()
    }

    /// Renames a replica's folder, so that no crash leaves half a replica. Returns it, to be deleted.
    pub fn retire(&self, shard: ShardId) -> std::io::Result<PathBuf> {
        self.retire_from(&self.replica_path(shard), shard)
    }

    /// The same, for any `folder` of that shard.
    pub fn retire_from(&self, folder: &Path, shard: ShardId) -> std::io::Result<PathBuf> {
        let retired = self.vacant_retired_path(shard);
        wait_for_room(|| std::fs::rename(folder, &retired))?;
        std::fs::File::open(self.path())?.sync_all()?;
        Ok(retired)
    }

    /// Renames a replica's folder for good, and returns it. It is the operator's to delete, like any earlier one.
    pub fn set_aside(&self, shard: ShardId) -> std::io::Result<PathBuf> {
        self.set_aside_from(&self.replica_path(shard), shard)
    }

    /// The same, for its former copy.
    pub fn set_former_aside(&self, shard: ShardId) -> std::io::Result<PathBuf> {
        remove_note(&self.former_path(shard))?;
        self.set_aside_from(&self.former_path(shard), shard)
    }

    /// The same, for a copy of a replica that goes on. Nothing may write to its files meanwhile.
    pub fn copy_aside(&self, shard: ShardId) -> Result<PathBuf> {
        // Under this name, the next start deletes what a crash leaves of it.
        let draft = self.vacant_retired_path(shard);
        if let Err(error) = orphan::copy_files(&self.replica_path(shard), &draft) {
            let _ = std::fs::remove_dir_all(&draft);
            return Err(error);
        }
        Ok(self.set_aside_from(&draft, shard).inspect_err(|_| drop(std::fs::remove_dir_all(&draft)))?)
    }

    fn vacant_retired_path(&self, shard: ShardId) -> PathBuf {
        let retired = self.path().join(format!("{RETIRED}{shard}"));
        // The shard's last replica here may still be on its way out.
        while retired.exists() {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        retired
    }

    fn set_aside_from(&self, folder: &Path, shard: ShardId) -> std::io::Result<PathBuf> {
        let suffixes = std::iter::once(String::new()).chain((2..).map(|number| format!(".{number}")));
        let mut names = suffixes.map(|suffix| self.path().join(format!("{ORPHAN}{shard}{suffix}")));
        let orphan = names.find(|name| !name.exists()).expect("some name is free");
        self.keep_map_with(folder);
        wait_for_room(|| std::fs::rename(folder, &orphan))?;
        std::fs::File::open(self.path())?.sync_all()?;
        Ok(orphan)
    }

    /// The rows are kept even if this fails. The next start then tries again.
    fn keep_map_with(&self, folder: &Path) {
        let keep = || orphan::save_map(folder, self.read_map()?.context("the server has no map yet")?);
        if let Err(error) = keep() {
            tracing::warn!(?folder, "cannot keep a map with a replica that is set aside: {error:#}");
        }
    }

    fn read_map(&self) -> Result<Option<ClusterMap>> {
        let Some(bytes) = self.folder.read_either(MAP_FILE)? else { return Ok(None) };
        Ok(Some(frame::deserialize(bytes.strip_prefix(MAP_MAGIC).context("it has another format")?)?))
    }

    /// The server joins as a new one. Its replicas are of a cluster that has ended, or nobody knows of which.
    fn set_replicas_aside(&self) -> Result<()> {
        for shard in self.shards()? {
            let orphan = self.set_aside(shard)?;
            tracing::error!(
                ?orphan,
                "the folder's identity was lost or has ended: a replica is set aside, and may be deleted"
            );
        }
        Ok(())
    }

    fn numbered(&self, prefix: &str) -> Result<Vec<ShardId>> {
        let mut shards = Vec::new();
        for entry in std::fs::read_dir(self.path())? {
            let name = entry?.file_name();
            shards.extend(name.to_str().and_then(|name| number(name, prefix)));
        }
        Ok(shards)
    }

    /// Writes only if it must, so that a server that crashed can come back on a disk with no room at all.
    fn save(&self, record: &Record) -> Result<()> {
        let text = serde_json::to_vec(record)?;
        if self.folder.holds_twice(FILE, &text)? { Ok(()) } else { self.replace(FILE, &text) }
    }

    fn replace(&self, name: &str, contents: &[u8]) -> Result<()> {
        loop {
            match self.folder.replace_twice(name, contents) {
                Err(error)
                    if error.downcast_ref().is_some_and(is_full)
                        && self.ballast.lend(2 * contents.len() as u64) => {}
                outcome => return outcome,
            }
        }
    }
}

/// Leaves in `folder` only a replica's own files, before it is one again or goes to an operator.
fn remove_note(folder: &Path) -> std::io::Result<()> {
    match std::fs::remove_file(folder.join(TIP_FILE)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

fn encode_map(map: &ClusterMap) -> Vec<u8> {
    let mut bytes = MAP_MAGIC.to_vec();
    frame::serialize(map, &mut bytes);
    bytes
}

fn is_orphan(name: &str) -> bool {
    name.split('.').next().is_some_and(|stem| number(stem, ORPHAN).is_some())
}

fn number(name: &str, prefix: &str) -> Option<ShardId> {
    let shard = ShardId(name.strip_prefix(prefix)?.parse().ok()?);
    (name == format!("{prefix}{shard}")).then_some(shard)
}

fn parse(bytes: &[u8]) -> Result<Record> {
    let record: Record = serde_json::from_slice(bytes)?;
    ensure!(
        (OLDEST_FORMAT..=FORMAT).contains(&record.format),
        "it has format {}, and this release reads {OLDEST_FORMAT} to {FORMAT}. Start the release that wrote it, and carry \
         the tables over with `embank checkpoint` and `embank restore`",
        record.format
    );
    Ok(Record { format: FORMAT, ..record })
}

#[cfg(test)]
mod tests {
    use embank_placement::{Incarnation, Member};
    use embank_wire::{ClusterId, Epoch, LogIndex};

    use super::*;

    const IDENTITY: Identity = Identity { cluster: ClusterId(5), server: ServerId(3) };

    #[test]
    fn a_clean_stop_counts_for_the_next_run_only() {
        let dir = tempfile::tempdir().unwrap();
        let run = |machine: Option<&str>, stops_cleanly: bool| {
            let mut data_dir = DataDir::open(dir.path(), machine.map(String::from)).unwrap();
            let was_clean = data_dir.begin_run(IDENTITY).unwrap();
            assert_eq!(data_dir.machine(IDENTITY.server, "127.0.0.1:1"), "rack-1");
            if stops_cleanly {
                data_dir.end_run().unwrap();
            }
            was_clean
        };
        assert_eq!([run(Some("rack-1"), true), run(None, false), run(None, false)], [false, true, false]);
    }

    #[test]
    fn servers_of_one_host_share_a_machine_unless_they_are_on_loopback() {
        let dir = tempfile::tempdir().unwrap();
        let data_dir = DataDir::open(dir.path(), None).unwrap();
        let shared =
            |address| data_dir.machine(ServerId(1), address) == data_dir.machine(ServerId(2), address);
        assert_eq!(
            ["192.0.2.1:1", "box:1", "127.0.0.1:1", "[::1]:1"].map(shared),
            [true, true, false, false]
        );
    }

    #[test]
    fn a_replica_that_is_set_aside_never_replaces_an_earlier_one() {
        let dir = tempfile::tempdir().unwrap();
        for _ in 0..3 {
            std::fs::create_dir(dir.path().join("shard-7")).unwrap();
            let mut data_dir = DataDir::open(dir.path(), None).unwrap();
            data_dir.record.identity = None;
            data_dir.begin_run(IDENTITY).unwrap();
        }
        assert!(["orphan-7", "orphan-7.2", "orphan-7.3"].iter().all(|name| dir.path().join(name).exists()));
    }

    #[test]
    fn saved_marks_keep_their_bytes_and_count_only_for_their_owner() {
        let dir = tempfile::tempdir().unwrap();
        let mut data_dir = DataDir::open(dir.path(), None).unwrap();
        data_dir.begin_run(IDENTITY).unwrap();
        let holder = Member { server: ServerId(1), incarnation: Incarnation(2) };
        let committed = Position { epoch: Epoch(4), index: LogIndex(6) };
        let marks = vec![CommitMark { shard: ShardId(7), holder, committed }];
        data_dir.save_marks(IDENTITY, marks.clone()).unwrap();
        assert_eq!(data_dir.saved_marks(), marks);
        assert_eq!(
            data_dir.folder.read_either(MARKS_FILE).unwrap().unwrap(),
            b"embank marks 1\n\x0b\x0b\x08\x05\x10\x03\x0c\x13\x08\x07\x13\x08\x01\x10\x02\x14\x1b\x08\x04\x10\x06\x1c\x14\x0c"
        );
        data_dir.begin_run(Identity { cluster: ClusterId(6), ..IDENTITY }).unwrap();
        assert_eq!(data_dir.saved_marks(), []);
    }

    #[test]
    fn a_damaged_identity_is_mended_at_the_next_start() {
        let dir = tempfile::tempdir().unwrap();
        DataDir::open(dir.path(), None).unwrap().begin_run(IDENTITY).unwrap();
        let whole = std::fs::read_to_string(dir.path().join(FILE)).unwrap();
        std::fs::write(dir.path().join(FILE), whole.replacen("\"server\":3", "\"server\":2", 1)).unwrap();
        let mut data_dir = DataDir::open(dir.path(), None).unwrap();
        assert_eq!(data_dir.identity(), Some(IDENTITY));
        data_dir.begin_run(IDENTITY).unwrap();
        assert_eq!(std::fs::read_to_string(dir.path().join(FILE)).unwrap(), whole);
    }
}
