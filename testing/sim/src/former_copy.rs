//! The files of a replica's [`FormerRows`].

use embank_placement::{FormerRows, Position};
use embank_rows::ShardId;
use embank_store::{Command, Disk, DiskConfig, SimFs};

pub(crate) struct FormerCopy {
    pub rows: FormerRows,
    pub files: SimFs,
}

impl FormerCopy {
    /// What these `files` will be once the `queued` commands have brought their log to `tip`.
    pub fn new(shard: ShardId, tip: Position, mut files: SimFs, queued: &[Command]) -> Self {
        files.fail_after(u64::MAX);
        files.set_capacity(None);
        let is_for_log = |command: &&Command| {
            matches!(command, Command::Append { .. } | Command::Truncate { .. } | Command::Reset { .. })
        };
        let commands = queued.iter().filter(is_for_log).cloned().chain([Command::Sync { ticket: 0 }]);
        let (mut disk, _) = Disk::open(files, DiskConfig::default()).expect("this disk works");
        disk.run_batch(commands).expect("this disk works");
        Self { rows: FormerRows { shard, tip: Some(tip), reached: tip.epoch }, files: disk.into_fs() }
    }
}
