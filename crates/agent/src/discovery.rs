//! How a trainer finds its agent, or starts it.
//!
//! The agent listens on a Unix socket in Linux's abstract namespace, which has no file to clean up. Binding its
//! name is atomic, so the one trainer that succeeds starts the agent, and hands it the socket as standard input.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::process::{Command, Stdio};

use ring::digest::{SHA256, digest};

use crate::channel::Channel;
use crate::protocol::Identity;

/// The agent's name. Everyone on the host can list it, but it does not give away the identity that a hello needs.
pub(crate) fn name_of(identity: &Identity) -> String {
    let user = rustix::process::geteuid().as_raw();
    let hash = digest(&SHA256, &postcard::to_stdvec(identity).expect("an identity is plain data"));
    hash.as_ref()[..16]
        .iter()
        .fold(format!("embank-agent-{user}-"), |name, byte| name + &format!("{byte:02x}"))
}

/// Connects to the agent, if it is running.
pub(crate) fn find(identity: &Identity) -> io::Result<Channel> {
    Channel::new(UnixStream::connect_addr(&SocketAddr::from_abstract_name(name_of(identity))?)?)
}

/// Starts the agent with the `embank` `command`, and connects to it. Fails with [`ErrorKind::AddrInUse`] if
/// another trainer was first.
pub(crate) fn start(identity: &Identity, command: &[OsString]) -> io::Result<Channel> {
    let (program, leading) = command.split_first().ok_or(ErrorKind::NotFound)?;
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(name_of(identity))?)?;
    // Before the agent runs, so that it has a trainer whose leaving ends it, whenever this one dies.
    let channel = find(identity)?;
    let mut command = Command::new(program);
    command.args(leading).arg("agent").stdin(OwnedFd::from(listener)).stdout(Stdio::null());
    // It outlives the rank that starts it, and a tool that looks for that rank must not find it.
    command.env_remove("RANK").env_remove("LOCAL_RANK");
    let failed = |why: &dyn std::fmt::Display| io::Error::other(format!("cannot run {program:?}: {why}"));
    match command.spawn().map_err(|error| failed(&error))?.wait() {
        Ok(status) if !status.success() => Err(failed(&status)),
        // A program that ignores SIGCHLD cannot wait for its children.
        _ => Ok(channel),
    }
}
