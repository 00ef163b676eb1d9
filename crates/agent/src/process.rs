//! The agent's process: it accepts trainers, gives each connection a thread, and ends after the last.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::{Arc, Weak};
use std::time::Duration;

use embank_client::{ControlClient, Error, Options, Result, RunningHost, Trainer};
use embank_wire::Cause;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::channel::Channel;
use crate::discovery::{listen, name_of};
use crate::memory::SharedMemory;
use crate::protocol::{Hello, MAX_MEMORY_BYTES, Outcome, Request, Response};
use crate::service::Service;

/// How long a connection may take to say hello.
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// At this many connections, further ones are closed at once.
const MAX_CONNECTIONS: usize = 1024;

thread_local! {
    /// The connection that this thread serves.
    static CHANNEL: OnceCell<Arc<Channel>> = const { OnceCell::new() };
}

struct Agent {
    name: String,
    /// Started for the first trainer, with its timeout.
    host: Mutex<Option<(Arc<RunningHost>, Duration)>>,
    trainers: Mutex<HashMap<u128, Weak<Service<Trainer>>>>,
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
    std::panic::set_hook(Box::new(|panic| {
        leave_note(panic);
        std::process::abort();
    }));
    // Only now, since a signal to the starter's process group could have paused this process until `setsid`.
    let listener = listen(&name)?;
    starter.shutdown(Shutdown::Write)?;
    let Some(listener) = listener else { return Ok(()) };
    let agent = Arc::new(Agent { name, host: Mutex::default(), trainers: Mutex::default() });
    accept_until_idle(starter, listener, &agent)?;
    let Some((host, timeout)) = agent.host.lock().take() else { return Ok(()) };
    if let Err(error) = host.close(timeout) {
        leave_note(&format!("the updates of trainers that had gone could not be delivered: {error}"));
    } else if let lost @ 1.. = host.updates_lost_untold() {
        leave_note(&format!(
            "the servers refused, or may not have applied, up to {lost} updates of trainers that had died"
        ));
    }
    Ok(())
}

/// Where an agent says why it failed, since it has no terminal.
pub(crate) fn note_path(pid: u32) -> PathBuf {
    std::env::temp_dir().join(format!("embank-agent-{pid}.log"))
}

fn leave_note(note: &dyn std::fmt::Display) {
    let _ = File::create_new(note_path(std::process::id())).and_then(|mut file| writeln!(file, "{note}"));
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
        let joined = self.join(&channel.receive()?.0);
        channel.send(&joined.as_ref().map(|_| std::process::id()), None)?;
        let Ok(service) = joined else { return Ok(()) };
        let mut memory = SharedMemory::default();
        loop {
            match channel.receive()?.0 {
                Request::Cancel => {}
                Request::Resize(bytes) => {
                    let created = SharedMemory::create(bytes.clamp(1, MAX_MEMORY_BYTES));
                    let failed = |why| Error::unavailable(format!("the agent cannot share memory: {why}"));
                    let result = created.as_ref().map(|_| Outcome::Done).map_err(failed);
                    channel.send(
                        &Response { result, settled: Vec::new() },
                        created.as_ref().ok().map(|it| &it.1),
                    )?;
                    memory = created.map_or(memory, |(memory, _)| memory);
                }
                request => channel.send(&service.respond(&request, memory.bytes()), None)?,
            }
        }
    }

    /// The trainer leaves the cache when the last connection that holds its service ends.
    fn join(&self, hello: &Hello) -> Result<Arc<Service<Trainer>>> {
        if name_of(&hello.identity) != self.name {
            return Err(Error::Denied("this agent serves another job".into()));
        }
        if !hello.is_first {
            return self.trainers.lock().get(&hello.secret).and_then(Weak::upgrade).ok_or(Error::Closed);
        }
        let service = Arc::new(Service::new(Trainer::join(self.host(hello)?, hello.timeout)));
        let mut trainers = self.trainers.lock();
        trainers.retain(|_, service| service.strong_count() > 0);
        trainers.insert(hello.secret, Arc::downgrade(&service));
        Ok(service)
    }

    fn host(&self, hello: &Hello) -> Result<Arc<RunningHost>> {
        let mut host = self.host.lock();
        if let Some((host, _)) = &*host {
            return Ok(host.clone());
        }
        let Hello { timeout, cache_threads, .. } = *hello;
        let options = Options { timeout, security: hello.credentials.load()?, interrupted, cache_threads };
        let control = Arc::new(ControlClient::new(&hello.address, options)?);
        if control.routes()?.cluster != hello.identity.cluster {
            return Err(Cause::ClusterReplaced.into());
        }
        Ok(host.insert((RunningHost::start(control, hello.identity.cache, true)?, timeout)).0.clone())
    }
}

/// Whether the trainer of this thread has cancelled its call, or has gone.
fn interrupted() -> bool {
    CHANNEL.with(|cell| cell.get().is_some_and(|channel| channel.is_ready(Some(Duration::ZERO))))
}
