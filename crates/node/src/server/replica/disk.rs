//! The thread that owns one replica's files, from opening them to deleting them.
//!
//! Whatever queued up during one sync shares the next, which is the group commit. Any error ends the
//! process: after a failed write nobody knows what the disk holds, and a restart finds out.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use embank_placement::Position;
use embank_rows::ShardId;
use embank_store::{Command, Completion, Disk, DiskConfig, RealFs, Recovered, wait_for_room};

use super::disk_queue::{DiskQueue, DiskRequest, Shutdown};
use super::former_copy::FormerKeeper;
use super::hosted::HostedReplica;
use crate::server::Server;

/// How long a server whose disk has failed waits for its other replicas' syncs, which are likely to fail too.
const LAST_BATCH_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a new replica waits for the connections to close that make room for its files.
const LEAVING_TIMEOUT: Duration = Duration::from_millis(500);

/// Opens the replica of `shard`, or makes an empty one, and lists it with the server.
pub(in crate::server) fn start(server: Arc<Server>, shard: ShardId) {
    let work = move || {
        // Other threads send requests until the process has ended.
        let (queue, requests) = channel();
        if let Err(error) = run_disk(&server, shard, DiskQueue::new(queue), &requests) {
            let folder = server.data_dir.replica_path(shard);
            tracing::error!(%error, ?folder, "the disk failed, so the server stops");
            // Each cuts from its log what it could not sync.
            let _idle = server.disk_batches.try_write_for(LAST_BATCH_TIMEOUT);
            std::process::exit(1);
        }
    };
    std::thread::Builder::new().name(format!("disk-{shard}")).spawn(work).expect("a thread can be had");
}

fn open(server: &Server, shard: ShardId) -> io::Result<(Disk<RealFs>, Recovered)> {
    let fs = wait_for_room(|| server.data_dir.open_replica(shard))?.keeping_open(server.replica_files);
    let settings = DiskConfig { reserve_bytes: server.capacity.extent_reserve_bytes(), ..Default::default() };
    let (disk, found) = Disk::open(fs, settings)?;
    Ok((disk.sharing(&server.disk_reserve), found))
}

fn run_disk(
    server: &Arc<Server>,
    shard: ShardId,
    queue: DiskQueue,
    requests: &Receiver<DiskRequest>,
) -> io::Result<()> {
    let began = Instant::now();
    while !server.connection_slots.is_within_room() && began.elapsed() < LEAVING_TIMEOUT {
        std::thread::sleep(Duration::from_millis(1));
    }
    let (mut disk, found) = open(server, shard)?;
    match &found.damage {
        Some(damage) => tracing::error!(shard = shard.0, damage, "a replica is damaged, and counts as empty"),
        None => tracing::info!(shard = shard.0, last = found.last.1.0, found.log_bytes, "opened a replica"),
    }
    if found.is_manifest_damaged {
        tracing::error!(
            shard = shard.0,
            "a manifest or an extent is damaged, so the rows must come from another copy"
        );
    }
    server
        .metrics
        .count_damaged_files(shard, usize::from(found.damage.is_some() || found.is_manifest_damaged));
    let hosted = HostedReplica::start(server.clone(), shard, found, queue, disk.directory());
    let mut former = FormerKeeper::start(server, &hosted, None)?;
    server.replicas.write().insert(shard, Some(hosted.clone()));
    server.opened.notify_waiters();
    server.report_due.notify_one();

    match run_requests(server, &hosted, &mut disk, &mut former, requests)? {
        Shutdown::Stop(done) => {
            former.take();
            disk.close()?;
            let _ = done.send(());
        }
        Shutdown::Retire(replica) => {
            server.replicas.write().insert(shard, None);
            drop((replica, disk));
            let retired = server.data_dir.retire(shard)?;
            // Deleting gigabytes takes seconds, and the next failover may need a new replica here at once.
            let mut replicas = server.replicas.write();
            replicas.remove(&shard);
            server.leave_files_for(replicas.len());
            drop(replicas);
            server.open_all_in_map();
            std::fs::remove_dir_all(retired)?;
            tracing::info!(shard = shard.0, "deleted a replica that is no longer needed");
        }
        Shutdown::GoBack(replica) => {
            server.replicas.write().insert(shard, None);
            let base = replica.report().base;
            drop((replica, disk));
            if !former.take().map_or(Ok(false), |former| former.put_back(server))? {
                keep_unfinished(server, shard, base)?;
            }
            start(server.clone(), shard);
        }
    }
    Ok(())
}

/// Makes sure that a copy whose log starts after `base` opens without rows again. The map names it as the primary, and
/// one that is damaged too would pass for an empty shard.
fn keep_unfinished(server: &Server, shard: ShardId, base: Position) -> io::Result<()> {
    if open(server, shard)?.1.base.1.0 == 0 {
        let orphan = server.data_dir.set_aside(shard)?;
        tracing::error!(?orphan, "an unfinished copy is damaged: it is set aside, and may be deleted");
        open(server, shard)?.0.run(Command::Reset { after: (base.epoch, base.index) })?;
    }
    Ok(())
}

/// Returns whether it could.
fn copy_aside(server: &Server, shard: ShardId) -> bool {
    let why = "a replica has missed the restore or import that gave a table another shape";
    let outcome = server.data_dir.copy_aside(shard);
    match &outcome {
        Ok(orphan) => {
            tracing::error!(?orphan, "{why}: the table's old rows are set aside for `embank salvage`")
        }
        Err(error) => tracing::error!(
            shard = shard.0,
            "{why}, and waits until it can set the old rows aside. Free some disk, or drop that table: {error:#}"
        ),
    }
    outcome.is_ok()
}

fn run_requests(
    server: &Arc<Server>,
    hosted: &Arc<HostedReplica>,
    disk: &mut Disk<RealFs>,
    former: &mut FormerKeeper,
    requests: &Receiver<DiskRequest>,
) -> io::Result<Shutdown> {
    loop {
        let (mut commands, mut shutdown, mut sets_aside, mut supersedes) = (Vec::new(), None, false, false);
        let (mut to_copy, mut former_tip) = (None, None);
        let first = requests.recv().expect("a queue ends with its last request");
        for request in std::iter::once(first).chain(requests.try_iter()) {
            match request {
                DiskRequest::Run(more) => commands.extend(more),
                DiskRequest::SetAside => {
                    sets_aside = true;
                    break;
                }
                DiskRequest::Supersede(tip) => {
                    (supersedes, former_tip) = (true, tip);
                    break;
                }
                DiskRequest::CopyAside(revision) => {
                    to_copy = Some(revision);
                    break;
                }
                DiskRequest::Last(last) => shutdown = Some(last),
            }
        }
        let began = Instant::now();
        let batch = server.disk_batches.read();
        let completions = disk.run_batch(commands)?;
        drop(batch);
        if completions.iter().any(|completion| matches!(completion, Completion::Synced { .. })) {
            server.metrics.sync_seconds.observe(began.elapsed().as_secs_f64());
        }
        for completion in &completions {
            match completion {
                Completion::ExtentDamaged(damage) => tracing::error!(
                    shard = hosted.shard.0,
                    damage,
                    "a file is damaged, so the rows must come from another copy"
                ),
                Completion::LogDamaged { damage, .. } => tracing::error!(
                    shard = hosted.shard.0,
                    damage,
                    "the log is damaged, so whoever needs it gets a copy of the rows"
                ),
                Completion::Scrubbed(Err(_)) => {}
                _ => continue,
            }
            server.metrics.count_damaged_files(hosted.shard, 1);
        }
        if let Some(revision) = to_copy {
            let is_kept = copy_aside(server, hosted.shard);
            hosted.drive(|replica, _| replica.note_copy_aside(revision, is_kept));
        }
        // This comes first, so that the orphan with the rows gets the first name, and an unfinished copy the second.
        let is_overtaken = former_tip.is_some() && former_tip >= former.reached();
        if is_overtaken || matches!(shutdown, Some(Shutdown::Retire(_))) {
            former.end()?;
        } else if sets_aside || supersedes {
            former.end_if_due()?;
        }
        if sets_aside {
            let orphan = server.data_dir.set_aside(hosted.shard)?;
            tracing::error!(
                ?orphan,
                "a replica may have updates that an accepted loss gave up: it is set aside, and may be deleted"
            );
            *disk = open(server, hosted.shard)?.0.listing_in(&disk.directory());
        }
        if supersedes && former.reached().is_none() && (former_tip.is_some() || disk.has_remains()?) {
            // Or a power cut could leave its log shorter than is noted, which counts as damage.
            disk.run(Command::Sync { ticket: 0 })?;
            server.data_dir.supersede(hosted.shard)?;
            // Before the new folder, which may need their room.
            *former = FormerKeeper::start(server, hosted, former_tip)?;
            *disk = open(server, hosted.shard)?.0.listing_in(&disk.directory());
        }
        if let Some(shutdown) = shutdown {
            return Ok(shutdown);
        }
        if !completions.is_empty() {
            hosted.drive(|replica, now| completions.into_iter().for_each(|it| replica.handle_disk(now, it)));
        }
    }
}
