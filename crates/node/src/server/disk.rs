//! The thread that owns one replica's files, from opening them to deleting them.
//!
//! Whatever queued up during one sync shares the next, which is the group commit. Any error ends the
//! process: after a failed write nobody knows what the disk holds, and a restart finds out.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Instant;

use embank_rows::ShardId;
use embank_store::{Command, Completion, Disk, DiskSettings, RealFs};

use super::Server;
use super::disk_queue::{DiskQueue, Ending, Order};
use super::hosted::Hosted;

/// Opens the replica of `shard`, or makes an empty one, and lists it with the server.
pub(super) fn start(server: Arc<Server>, shard: ShardId) {
    let work = move || {
        if let Err(error) = keep(&server, shard) {
            let folder = server.home.replica_path(shard);
            tracing::error!(%error, ?folder, "the disk failed, so the server stops");
            std::process::exit(1);
        }
    };
    std::thread::Builder::new().name(format!("disk-{shard}")).spawn(work).expect("a thread can be had");
}

fn keep(server: &Arc<Server>, shard: ShardId) -> io::Result<()> {
    let fs = RealFs::open(server.home.replica_path(shard))?;
    let settings =
        DiskSettings { reserve_bytes: server.capacity.segment_reserve_bytes(), ..Default::default() };
    let (mut disk, found) = Disk::open(fs, settings)?;
    match &found.damage {
        Some(damage) => tracing::error!(shard = shard.0, damage, "a replica is damaged, and counts as empty"),
        None => tracing::info!(shard = shard.0, last = found.last.1.0, found.log_bytes, "opened a replica"),
    }
    let (queue, orders) = channel();
    let hosted = Hosted::start(server.clone(), shard, found, DiskQueue(queue));
    server.replicas.write().insert(shard, Some(hosted.clone()));
    server.opened.notify_waiters();
    server.news.notify_one();

    match run_orders(server, &hosted, &mut disk, &orders)? {
        Ending::Stop(done) => {
            disk.run(Command::Sync { ticket: 0 })?;
            let _ = done.send(());
        }
        Ending::Retire(replica) => {
            server.replicas.write().insert(shard, None);
            drop((replica, disk));
            server.home.retire(shard)?;
            tracing::info!(shard = shard.0, "deleted a replica that is no longer needed");
            server.replicas.write().remove(&shard);
            server.open_all_in_map();
        }
    }
    Ok(())
}

fn run_orders(
    server: &Server,
    hosted: &Hosted,
    disk: &mut Disk<RealFs>,
    orders: &Receiver<Order>,
) -> io::Result<Ending> {
    loop {
        let (mut commands, mut ending) = (Vec::new(), None);
        let first = orders.recv().expect("a queue ends with its last order");
        for order in std::iter::once(first).chain(orders.try_iter()) {
            match order {
                Order::Run(command) => commands.push(command),
                Order::Last(last) => ending = Some(last),
            }
        }
        let began = Instant::now();
        let completions = disk.run_batch(commands)?;
        if completions.iter().any(|completion| matches!(completion, Completion::Synced { .. })) {
            server.meters.sync_seconds.observe(began.elapsed().as_secs_f64());
        }
        if let Some(ending) = ending {
            return Ok(ending);
        }
        if !completions.is_empty() {
            hosted.drive(|replica, now| completions.into_iter().for_each(|it| replica.handle_disk(now, it)));
        }
    }
}
