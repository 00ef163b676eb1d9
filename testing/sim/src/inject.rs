//! Carrying out a fault.

use std::time::Duration;

use embank_placement::Member;
use embank_store::{Disk, Fs};
use embank_wire::ThirdRole;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::coordinator;
use crate::env::{Event, Message};
use crate::fault::{DiskFault, Fault, Stop};
use crate::hosts::{Host, ID_STRIDE};
use crate::server::DISK;
use crate::world::World;

impl World {
    /// Makes `fault` happen now.
    pub fn inject(&mut self, fault: Fault) {
        let env = &mut self.env;
        env.trace(format_args!("{fault:?}"));
        match fault {
            Fault::Stop(server, how) => {
                self.paused.remove(&Host::Server(server));
                self.servers[server].stop(how, env);
            }
            Fault::Leave(server) => self.servers[server].leave(env),
            Fault::Harm(server, how) => self.damage_disk(server, how),
            Fault::Rot(server, prefix) => self.servers[server].rot(prefix, env),
            Fault::CopyDisk(server) => {
                let server = &mut self.servers[server];
                (server.old_copy, server.old_saved_map) = (server.copy_disk(), server.saved_map.clone());
                server.old_saved_marks = server.saved_marks.clone();
            }
            Fault::FailDisk(server, writes) => {
                let replicas =
                    self.servers[server].process.iter_mut().flat_map(|process| process.replicas.values_mut());
                replicas.for_each(|hosted| hosted.disk.fs_mut().fail_after(writes));
            }
            Fault::SlowDisk(server, delay) => self.servers[server].disk_delay = delay,
            Fault::SlowReads(server, delay) => self.servers[server].reads.delay = delay,
            Fault::FailReads(server, do_fail) => {
                (self.servers[server].reads.do_fail, env.oracle.expects_rot) = (do_fail, true)
            }
            Fault::SetMemoryBudget(server, bytes) => self.servers[server].memory_budget_bytes = bytes,
            Fault::Hang(server, is_hung) => self.servers[server].set_hung(is_hung, env),
            Fault::SetHeadroom(server, headroom) => self.servers[server].headroom = headroom,
            Fault::Kill(host) => {
                self.paused.remove(&host);
                match host {
                    Host::Coordinator(number) => self.coordinators[number] = None,
                    Host::Worker(number) => self.workers[number].restart(env),
                    Host::Server(_) | Host::Etcd => panic!("{host:?} cannot be killed in this way"),
                }
            }
            Fault::KillTrainer(worker) => self.workers[worker].kill_trainer(env),
            Fault::Start(Host::Server(server)) => self.servers[server].start(Duration::ZERO, env),
            Fault::StartSlowly(server, delay) => self.servers[server].start(delay, env),
            Fault::Start(Host::Coordinator(number)) => {
                self.coordinators[number].get_or_insert_with(|| coordinator::Process::start(number, env));
            }
            Fault::Start(Host::Worker(_) | Host::Etcd) => {}
            Fault::Pause(host) => {
                self.paused.entry(host).or_default();
            }
            Fault::Resume(host) => {
                for input in self.paused.remove(&host).into_iter().flatten() {
                    env.schedule(Duration::ZERO, Event::Input(host, input));
                }
                env.wake(host, Duration::ZERO);
            }
            Fault::SetMap(map) => self.map = map,
            Fault::CallInit(calls) => env.calls_init = calls,
            Fault::RewriteMap => {
                self.coordinators.iter_mut().flatten().for_each(|process| process.should_rewrite = true)
            }
            Fault::DropPackets(share) => env.packet_loss = share,
            Fault::BadLink(server, loss, delay) => {
                _ = env.bad_links.insert(Host::Server(server), (loss, delay))
            }
            Fault::Refuse(server) => {
                let id = self.servers[server].id;
                for (entry, coordinator) in
                    self.map.servers.get(&id).into_iter().cycle().zip(0..self.coordinators.len())
                {
                    let refused = Message::Refused(Member { server: id, incarnation: entry.incarnation });
                    env.send(Host::Server(server), Host::Coordinator(coordinator), refused);
                }
            }
            Fault::Cut(links) => env.cuts.extend(links),
            Fault::Mend(links) => env.cuts.retain(|link| !links.contains(link)),
            Fault::Change(change) => {
                self.coordinators.iter_mut().flatten().for_each(|process| process.ask(change.clone(), env));
            }
            Fault::Load(kind, tables) => crate::loader::begin(kind, tables, false, env),
            Fault::HalfLoad(kind, tables) => crate::loader::begin(kind, tables, true, env),
            Fault::HangTrainers(worker, are_hung) => self.workers[worker].hang_trainers(are_hung, env),
            Fault::Misaddress(server, true) => _ = env.undiallable.insert(Host::Server(server)),
            Fault::Misaddress(server, false) => _ = env.undiallable.remove(&Host::Server(server)),
            Fault::RepeatCall(age) => {
                self.coordinators.iter_mut().flatten().for_each(|process| process.repeat_call(age));
            }
        }
    }

    /// Every link, either way, between one of `hosts` and any other host.
    pub fn links_around(&self, hosts: &[Host]) -> Vec<(Host, Host)> {
        let others: Vec<Host> = self.hosts().filter(|host| !hosts.contains(host)).collect();
        hosts
            .iter()
            .flat_map(|&one| others.iter().flat_map(move |&other| [(one, other), (other, one)]))
            .collect()
    }

    fn damage_disk(&mut self, number: usize, how: DiskFault) {
        self.inject(Fault::Stop(number, Stop::PowerCut));
        self.has_harmed_disk = true;
        let (server, rng) = (&mut self.servers[number], &mut self.env.rng);
        server.former_copies.clear();
        let mut flipped = Vec::new();
        match how {
            DiskFault::Wipe => (server.folders, server.saved_map, server.saved_marks) = Default::default(),
            DiskFault::Replace => {
                (server.folders, server.saved_map, server.old_copy, server.old_saved_map) =
                    Default::default();
                (server.saved_marks, server.old_saved_marks) = Default::default();
                server.id.0 += ID_STRIDE;
            }
            DiskFault::RollBack => {
                (server.folders, server.saved_map) = (server.old_copy.clone(), server.old_saved_map.clone());
                server.saved_marks = server.old_saved_marks.clone();
            }
            DiskFault::CorruptRows => {
                for (&shard, fs) in &mut server.folders {
                    // Opening a copy of the disk drops the extents that its manifest does not name.
                    let in_use = Disk::open(fs.clone(), DISK).and_then(|(disk, _)| disk.into_fs().list());
                    let extents = in_use.into_iter().flatten().filter(|name| name.starts_with("extent"));
                    if let Some(name) = extents.max() {
                        let bits = fs.size(&name).map_or(0, |bytes| bytes as usize * 8);
                        fs.flip_bit(&name, bits.saturating_sub(1)).expect("the file was just listed");
                        flipped.push((shard, name));
                    }
                }
            }
            DiskFault::Corrupt => {
                for (&shard, fs) in &mut server.folders {
                    // Damage to that note would be no fault at all.
                    let names = Vec::from_iter(fs.list().into_iter().flatten().filter(|it| it != "unsynced"));
                    let Some(name) = names.choose(rng).cloned() else {
                        continue;
                    };
                    let bits = fs.size(&name).map_or(0, |bytes| bytes as usize * 8);
                    let bit = (0..bits).choose(rng).unwrap_or_else(|| rng.random_range(0..8));
                    fs.flip_bit(&name, bit).expect("the file was just listed");
                    flipped.push((shard, name));
                }
            }
        }
        // An archive does not read its extents when it starts, so only a scrub finds their damage.
        if self.env.plan.settings.third_holder == Some(ThirdRole::Archive) && !flipped.is_empty() {
            server.rotten.extend(flipped.into_iter().filter(|(_, name)| name.starts_with("extent")));
            self.env.oracle.expects_rot = true;
        }
    }
}
