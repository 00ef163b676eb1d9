//! How a trainer finds its agent, or starts it.
//!
//! The agent listens on a Unix socket in Linux's abstract namespace, which has no file to clean up. Every trainer
//! that finds no agent starts one. Binding the name is atomic, so one of these stays and the others exit at once.
//! The agent binds the name itself, so a trainer that is paused or killed at any point holds up no other.

use std::ffi::OsString;
use std::io::{self, ErrorKind, Read};
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::process::{Command, Stdio};

use ring::digest::{SHA256, digest};
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, connect, socket_with};

use super::channel::Channel;
use super::protocol::Identity;

/// The agent's name. Everyone on the host can list it, but it does not give away the identity that a hello needs.
pub(super) fn name_of(identity: &Identity) -> String {
    let hash = digest(&SHA256, &postcard::to_stdvec(identity).expect("an identity is plain data"));
    let prefix = format!("embank-agent-{}-", rustix::process::geteuid().as_raw());
    hash.as_ref()[..16].iter().fold(prefix, |name, byte| name + &format!("{byte:02x}"))
}

/// Connects to the agent, if it is running.
pub(super) fn find(identity: &Identity) -> io::Result<Channel> {
    // Anyone can take the name and never accept, and a blocking socket would wait for that without end.
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = UnixStream::from(socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?);
    match connect(&socket, &SocketAddrUnix::new_abstract_name(name_of(identity).as_bytes())?) {
        Err(rustix::io::Errno::AGAIN) => {
            Err(io::Error::other("whoever holds the agent's socket is not accepting"))
        }
        connected => Ok(connected?),
    }?;
    socket.set_nonblocking(false)?;
    Channel::new(socket)
}

/// Starts an agent with the `embank` `command`, and connects to it, or to the one that was first.
pub(super) fn start(identity: &Identity, command: &[OsString]) -> io::Result<Channel> {
    let (program, leading) = command.split_first().ok_or(ErrorKind::NotFound)?;
    // To the agent this is its first trainer, so it neither exits too soon nor stays for ever if this process dies.
    let (mut tether, theirs) = UnixStream::pair()?;
    let mut command = Command::new(program);
    command
        .args(leading)
        .args(["agent", &name_of(identity)])
        .stdin(OwnedFd::from(theirs))
        .stdout(Stdio::null());
    // It outlives the rank that starts it, and a tool that looks for that rank must not find it.
    command.env_remove("RANK").env_remove("LOCAL_RANK");
    let failed = |why: &dyn std::fmt::Display| io::Error::other(format!("cannot run {program:?}: {why}"));
    match command.spawn().map_err(|error| failed(&error))?.wait() {
        Ok(status) if !status.success() => Err(failed(&status)),
        // A program that ignores SIGCHLD cannot wait for its children.
        _ => {
            drop(command);
            // The agent ends its side once the name is taken.
            tether.read_to_end(&mut Vec::new())?;
            find(identity)
        }
    }
}

/// Takes the agent's `name`, unless another process has it.
pub(super) fn listen(name: &str) -> io::Result<Option<UnixListener>> {
    match UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?) {
        Err(error) if error.kind() == ErrorKind::AddrInUse => Ok(None),
        bound => bound.map(Some),
    }
}
