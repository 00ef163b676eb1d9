//! The agent's process: it accepts trainers, gives each connection a thread, and ends after the last.

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use embank_cache::Rank;
use embank_wire::{Cause, Routes};
use parking_lot::{Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::channel::Channel;
use super::discovery::{listen, name_of};
use super::loans::Loans;
use super::memory::Memory;
use super::note;
use super::offer::Offer;
use super::protocol::{BUILD, Declaration, Hello, Reply, Request};
use super::service::Service;
use crate::control::ControlClient;
use crate::error::{Error, Result};
use crate::host::{RunningHost, Trainer};
use crate::options::Options;
use crate::session::{Answer, Operation};

/// How long a connection may take to say hello.
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the agent goes on trying to deliver the updates of a trainer that died, once all trainers have gone.
const ORPHANS_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// At this many connections, further ones are closed at once.
const MAX_CONNECTIONS: usize = 1024;
/// How often a trainer looks whether another that has its number has confirmed that, or given it up.
const RIVAL_CHECK_INTERVAL: Duration = Duration::from_millis(5);

thread_local! {
    /// The connection that this thread serves.
    static CHANNEL: OnceCell<Arc<Channel>> = const { OnceCell::new() };
    /// Its trainer's offers of steps.
    static OFFER: OnceCell<Offer> = const { OnceCell::new() };
}

/// A trainer's secret, its service for as long as it has a connection, and whether it has confirmed its place.
type Joined = (u128, Weak<Served>, Arc<AtomicBool>);
/// A trainer's service, the memory that they share, whether it has confirmed its place, and how many
/// of its steps were accepted.
type Served = (Service<Trainer>, Memory, Arc<AtomicBool>, AtomicU64);

#[derive(Default)]
struct Agent {
    name: String,
    /// Started for the first trainer, as that one has declared the job.
    host: Mutex<Option<(Arc<RunningHost>, Declaration)>>,
    /// The coordinators that that trainer named, and the routes that they gave.
    cluster: OnceLock<(String, Routes)>,
    /// Every trainer that has ever joined.
    trainers: Mutex<HashMap<Rank, Joined>>,
    /// Those whose close has run to its end. The agent goes on delivering for the others.
    closed: Mutex<HashSet<Rank>>,
}

/// Runs `agent`, a command that calls [`serve`], with nothing of this process's but its standard input.
///
/// Launchers kill a rank's children along with it, and wait until its pipes and sockets are closed. The agent has
/// to outlive the rank that happened to start it, and must not keep those open.
pub fn detach(mut agent: Command) -> io::Result<()> {
    close_fds::set_fds_cloexec_threadsafe(3, &[]);
    agent.stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(drop)
}

/// Serves the trainers that connect to `name`, until they and the starter on standard input have gone. Returns at
/// once if another agent has that name.
pub fn serve(name: String) -> io::Result<()> {
    let starter = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    let _ = rustix::process::setsid();
    // A scheduler signals all of a job's processes, and the trainers then want to flush.
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::default())?;
    }
    // After a broken invariant no cache can be trusted. This way every trainer is told.
    let own_name = name.clone();
    std::panic::set_hook(Box::new(move |panic| {
        note::leave(&own_name, panic);
        std::process::abort();
    }));
    // Only now, since a signal to the starter's process group could have paused this process until `setsid`.
    let listener = listen(&name)?;
    starter.shutdown(Shutdown::Write)?;
    let Some(listener) = listener else { return Ok(()) };
    let agent = Arc::new(Agent { name, ..Agent::default() });
    accept_until_idle(starter, listener, &agent)?;
    let Some((host, _)) = agent.host.lock().take() else { return Ok(()) };
    let leave_note = |text: &String| note::leave(&agent.name, text);
    if agent.closed.lock().len() < agent.trainers.lock().values().filter(|it| it.2.load(SeqCst)).count() {
        match host.deliver(ORPHANS_TIMEOUT) {
            Ok(0) => {}
            Ok(lost) => leave_note(&format!(
                "the servers refused, or may not have applied, up to {lost} updates of trainers that had died"
            )),
            Err(error) => {
                leave_note(&format!("the updates of trainers that had died could not be delivered: {error}"))
            }
        }
    }
    host.stop(Error::Closed);
    Ok(())
}

fn accept_until_idle(starter: UnixStream, listener: UnixListener, agent: &Arc<Agent>) -> io::Result<()> {
    // Each connection's thread writes one byte here when it ends.
    let (ended, ends) = UnixStream::pair()?;
    let ends = Arc::new(ends);
    let start_serving = |socket| {
        let (agent, ends, channel) = (agent.clone(), ends.clone(), Channel::new(socket)?);
        std::thread::Builder::new().name("embank-trainer".into()).spawn(move || {
            // Any error means that the trainer has gone, or has broken the protocol.
            let _ = agent.serve(Arc::new(channel.watching_its_process()));
            let _ = (&*ends).write_all(&[0]);
        })
    };
    let mut connections = usize::from(start_serving(starter).is_ok());
    while connections > 0 {
        let mut files = [PollFd::new(&listener, PollFlags::IN), PollFd::new(&ended, PollFlags::IN)];
        retry_on_intr(|| poll(&mut files, None))?;
        // The listener comes first, because the starter connects just before it lets go.
        if files[0].revents().is_empty() {
            connections -= (&ended).read(&mut [0; 64])?;
        } else if let (Ok((socket, _)), ..MAX_CONNECTIONS) = (listener.accept(), connections) {
            connections += usize::from(start_serving(socket).is_ok());
        }
    }
    Ok(())
}

impl Agent {
    fn serve(&self, channel: Arc<Channel>) -> io::Result<()> {
        CHANNEL.with(|cell| drop(cell.set(channel.clone())));
        if !channel.is_ready(Some(HELLO_TIMEOUT)) {
            return Ok(());
        }
        let (build, process) = channel.receive::<String>()?;
        channel.watch(process);
        channel.send(&BUILD, None)?;
        if build != BUILD || !channel.is_ready(Some(HELLO_TIMEOUT)) {
            return Ok(());
        }
        let (hello, offer) = channel.receive()?;
        if let Some(offer) = offer.map(Offer::received).transpose()? {
            OFFER.with(|cell| drop(cell.set(offer)));
        }
        let joined = self.join(&hello);
        channel
            .send(&joined.as_ref().map(|_| std::process::id()), joined.as_ref().ok().map(|it| &it.1.file))?;
        let Ok((service, _, is_confirmed, steps)) = joined.as_deref() else { return Ok(()) };
        loop {
            let (request, _) = channel.receive()?;
            let confirms = match &request {
                Request::Call { operation, .. } => operation.takes_part(),
                other => matches!(other, Request::Confirm),
            };
            is_confirmed.fetch_or(confirms, SeqCst);
            if let Some(reply) = service.serve(&request) {
                if let Request::Call { operation, .. } = &request {
                    match (operation, &reply) {
                        (Operation::Step(..), Reply { answer: Ok(Answer::Accepted { .. }), .. }) => {
                            _ = steps.fetch_add(1, SeqCst)
                        }
                        (Operation::Close(_), _) => self.write_receipts(),
                        _ => {}
                    }
                }
                channel.send(&reply, None)?;
                let is_close = matches!(request, Request::Call { operation: Operation::Close(_), .. });
                if is_close && !is_cut_short(&reply.answer) {
                    self.closed.lock().insert(hello.rank);
                }
            }
        }
    }

    /// The kernel ends this process with its starter's PID namespace, which may be as soon as that trainer has closed.
    /// The others must know then that the close has delivered their updates too.
    fn write_receipts(&self) {
        let trainers = Vec::from_iter(self.trainers.lock().values().map(|it| it.1.clone()));
        // Counted first, since a step may be accepted meanwhile.
        let counted = trainers.iter().filter_map(Weak::upgrade).map(|it| (it.3.load(SeqCst), it));
        let counted = Vec::from_iter(counted);
        let host = self.host.lock().as_ref().map(|it| it.0.clone());
        if host.is_some_and(|host| host.has_delivered_all()) {
            counted.iter().for_each(|(steps, served)| served.1.write_receipt(*steps));
        }
    }

    /// The trainer leaves the job when the last connection that holds its service ends. If it has not confirmed its
    /// place by then, it has given up and may try again, so it must not count as one that came and left.
    fn join(&self, hello: &Hello) -> Result<Arc<Served>> {
        let Hello { identity, declaration: Declaration { job, .. }, rank, secret, .. } = hello;
        if name_of(identity) != self.name {
            return Err(Error::Denied("this agent serves another job".into()));
        }
        job.check(*rank)?;
        let host = self.host(hello)?;
        let is_known = self.trainers.lock().get(rank).is_some_and(|it| it.0 == *secret);
        if !is_known {
            self.refuse_other_cluster(hello)?;
        }
        let mut trainers = self.trainers.lock();
        // Only the end of the other's declaration tells a second attempt from a second trainer.
        let is_declaring = |it: &Joined| it.0 != *secret && it.1.strong_count() > 0 && !it.2.load(SeqCst);
        while trainers.get(rank).is_some_and(is_declaring) {
            MutexGuard::unlocked(&mut trainers, || std::thread::sleep(RIVAL_CHECK_INTERVAL));
            if interrupted() {
                return Err(Error::Interrupted);
            }
        }
        match trainers.get(rank).filter(|it| it.0 == *secret || it.2.load(SeqCst)) {
            Some((known, service, _)) if known == secret => service.upgrade().ok_or(Error::Closed),
            Some(_) => Err(Error::Invalid(format!(
                "trainer {rank} of host {} has declared the job {:?} already: give each trainer a number of its own, \
                 and each attempt a new name",
                job.host, job.name
            ))),
            None if interrupted() => Err(Error::Interrupted),
            None => {
                let failed = |why| Cause::CannotShare(format!("the agent cannot share memory: {why}"));
                let memory = Memory::create().map_err(failed)?;
                let loans = Loans::new(memory.agents.clone(), memory.trainers.clone());
                let is_confirmed = Arc::<AtomicBool>::default();
                let trainer =
                    Trainer::new(host, *rank, memory.agents.clone(), take_offer, is_confirmed.clone());
                let service =
                    Arc::new((Service::new(trainer, loans), memory, is_confirmed.clone(), 0.into()));
                trainers.insert(*rank, (*secret, Arc::downgrade(&service), is_confirmed));
                Ok(service)
            }
        }
    }

    /// No lock is held while the cluster is asked, so each trainer waits for it as long as its own timeout.
    fn host(&self, hello: &Hello) -> Result<Arc<RunningHost>> {
        let (declared, is_started) = (&hello.declaration, self.host.lock().is_some());
        let reached = (!is_started).then(|| reach_cluster(hello));
        let mut host = self.host.lock();
        match &*host {
            Some((host, first)) if first == declared => return Ok(host.clone()),
            Some((_, first)) => return Err(Error::Invalid(describe_difference(hello.rank, declared, first))),
            None => {}
        }
        let (control, routes) = reached.ok_or(Error::Closed)??;
        let job = Some(declared.job.clone());
        let started = RunningHost::start(&control, routes.clone(), declared.cache, job)?;
        _ = self.cluster.set((hello.address.clone(), routes));
        Ok(host.insert((Arc::new(started), declared.clone())).0.clone())
    }

    /// A cluster that was started from a copy of another's folders has its id, and so finds its agents. One cluster's
    /// coordinators may go by several names, but they tell of the same servers.
    fn refuse_other_cluster(&self, hello: &Hello) -> Result<()> {
        let (address, first_routes) = self.cluster.get().ok_or(Error::Closed)?;
        if address.split(',').any(|ours| hello.address.split(',').any(|theirs| ours == theirs)) {
            return Ok(());
        }
        let (first, mut ours) = (Hello { address: address.clone(), ..hello.clone() }, first_routes.clone());
        // All primaries may have moved since the start, or between two questions.
        for _ in 0..3 {
            let theirs = reach_cluster(hello)?.1.addresses;
            if theirs == ours.addresses || theirs.iter().any(|it| ours.addresses.contains(it)) {
                return Ok(());
            }
            ours = reach_cluster(&first)?.1;
        }
        Err(Error::Invalid(format!(
            "this machine has a job {:?} on the cluster at {address}, and the one at {} is a copy of that or its \
             original: give their jobs different names",
            hello.identity.job, hello.address
        )))
    }
}

fn is_cut_short(answer: &Result<Answer>) -> bool {
    match answer {
        Err(Error::UpdatesLost(lost)) => *lost.reason == Error::Interrupted,
        other => matches!(other, Err(Error::Interrupted)),
    }
}

fn reach_cluster(hello: &Hello) -> Result<(ControlClient, Routes)> {
    let Hello { timeout, cache_threads, .. } = *hello;
    let options = Options { timeout, security: hello.credentials.load()?, interrupted, cache_threads };
    let control = ControlClient::new(&hello.address, options)?;
    let routes = Some(control.routes()?).filter(|routes| routes.cluster == hello.identity.cluster);
    Ok((control, routes.ok_or(Cause::ClusterReplaced)?))
}

fn describe_difference(rank: Rank, own: &Declaration, first: &Declaration) -> String {
    let describe = |Declaration { job, cache, tables }: &Declaration| match () {
        () if own.job != first.job => format!(
            "hosts={}, trainers={}, synchronous={}, first_step={}, term={:?}, host_timeout={:?}",
            job.hosts, job.trainers, job.is_synchronous, job.first_step, job.term, job.host_timeout
        ),
        () if own.cache != first.cache => format!(
            "a cache of {} bytes with wire {}, max_read_delay {:?} and flush_interval {:?}",
            cache.bytes,
            cache.wire.map_or("left open".into(), |wire| wire.to_string()),
            cache.max_read_delay,
            cache.flush_interval
        ),
        () => format!("the tables numbered {:?}", Vec::from_iter(tables.iter().map(|(table, _)| table.0))),
    };
    let (job, own, first) = (&own.job, describe(own), describe(first));
    format!(
        "trainer {rank} of host {} declares the job {:?} with {own}, but another declared {first}",
        job.host, job.name
    )
}

/// Whether the trainer of this thread still offers its step, which it then cannot take back.
fn take_offer() -> bool {
    OFFER.with(|cell| cell.get().is_none_or(Offer::take))
}

/// Whether the trainer of this thread has cancelled its call, or has gone.
fn interrupted() -> bool {
    CHANNEL.with(|cell| cell.get().is_some_and(|channel| channel.is_ready(Some(Duration::ZERO))))
}
