//! Demands that `embank salvage` gets the same rows out of a disk as a restart does.

use embank_placement::{Member, RowsHeld};
use embank_replica::{Output, Replica};
use embank_shard::ShardConfig;
use embank_store::{Disk, Fs, SimFs};
use embank_wire::Time;

use crate::env::Env;
use crate::server::DISK;

/// Compares the two on the `files` that a process has left, unless those are damaged or have no rows. It changes nothing in
/// the run.
pub(crate) fn compare_with_restart(mut files: SimFs, settings: ShardConfig, me: Member, env: &mut Env) {
    files.set_capacity(None);
    let Some(restarted) = restart(files.clone(), settings, me, env) else { return };
    let (salvaged, _) = embank_shard::salvage(settings, vec![(String::new(), files)])
        .unwrap_or_else(|why| panic!("salvage: it fails on a disk that a restart can read: {why}"));
    let restarted = restarted.shard().expect("it is ready");
    assert_eq!(salvaged.unverified, [], "salvage: it doubts a disk that a restart can read");
    assert_eq!(
        (salvaged.replayed.applied(), salvaged.replayed.digest()),
        (restarted.applied(), restarted.digest()),
        "salvage: its rows differ from those of a restart"
    );
    env.count("salvages compared with a restart", 1);
}

/// A replica that has loaded the `files` and applied all of their log, as if that had been committed.
fn restart(mut files: SimFs, settings: ShardConfig, me: Member, env: &Env) -> Option<Replica> {
    let has_manifest = files.size("manifest").is_ok();
    let (mut disk, mut found) = Disk::open(files, DISK).expect("a disk that works can be opened");
    let end = found.last.1;
    if end.0 == 0 || found.manifest.is_some() != has_manifest {
        return None;
    }
    found.committed = end;
    let now = Time::default();
    let mut replica = Replica::new(settings, me, env.plan.replica.clone(), found, now);
    loop {
        replica.advance(now, &mut |_, _| true);
        match replica.report().rows {
            RowsHeld::Missing => return None,
            _ if replica.shard().is_some_and(|it| it.applied() == end) => return Some(replica),
            _ => {}
        }
        while let Some(output) = replica.poll_output() {
            let Output::Disk(command) = output else { unreachable!("it has no peers, and no cold rows") };
            let completion = disk.run(command).expect("this disk works");
            completion.into_iter().for_each(|it| replica.handle_disk(now, it));
        }
    }
}
