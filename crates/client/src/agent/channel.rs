//! Messages on the Unix socket between a trainer and its agent: a length, a body, and perhaps a file.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::OnceLock;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};
use rustix::process::{Pid, PidfdFlags, geteuid, pidfd_open};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Enough for a call on fifty thousand tables.
const MAX_MESSAGE_BYTES: usize = 2 << 20;

/// One end of a connection between two processes of the same user.
pub(super) struct Channel {
    socket: UnixStream,
    /// The other process, if it is being watched. Its forked children may keep its socket open after it has died.
    process: OnceLock<OwnedFd>,
}

impl Channel {
    /// Fails if the other end is another user's. Anyone can reach a socket that has no file.
    pub fn new(socket: UnixStream) -> io::Result<Self> {
        if peer_of(&socket)?.uid != geteuid().as_raw() {
            return Err(io::Error::new(ErrorKind::PermissionDenied, "another user holds the agent's socket"));
        }
        Ok(Self { socket, process: OnceLock::new() })
    }

    /// Treats the death of the process that connected as the end of the connection, if the kernel can tell of it.
    pub fn watching_its_process(self) -> Self {
        let pid = peer_of(&self.socket).ok().and_then(|peer| Pid::from_raw(peer.pid));
        self.watch(pid.and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok()));
        self
    }

    /// Watches this `process`, unless one is being watched. One in another PID namespace has to send its own file.
    pub fn watch(&self, process: Option<OwnedFd>) {
        process.into_iter().for_each(|process| drop(self.process.set(process)));
    }

    pub fn send(&self, message: &impl Serialize, file: Option<&OwnedFd>) -> io::Result<()> {
        let mut bytes = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
        let length = (bytes.len() - 4) as u32;
        bytes[..4].copy_from_slice(&length.to_le_bytes());
        let files = Vec::from_iter(file.map(AsFd::as_fd));
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if !files.is_empty() {
            control.push(SendAncillaryMessage::ScmRights(&files));
        }
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let send = || sendmsg(&self.socket, &[IoSlice::new(rest)], &mut control, SendFlags::NOSIGNAL);
            rest = &rest[retry_on_intr(send)?..];
            control.clear();
        }
        Ok(())
    }

    /// Says whether a message or the end of the connection has come, within `timeout` if there is one.
    pub fn is_ready(&self, timeout: Option<Duration>) -> bool {
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        let files = [Some(self.socket.as_fd()), self.process.get().map(AsFd::as_fd)].into_iter().flatten();
        let mut files = Vec::from_iter(files.map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN)));
        let ready = poll(&mut files, timeout.as_ref()).unwrap_or(0);
        if files.get(1).is_some_and(|process| !process.revents().is_empty()) {
            self.shut_down();
        }
        ready > 0
    }

    /// The next message, and the file that came with it.
    pub fn receive<T: DeserializeOwned>(&self) -> io::Result<(T, Option<OwnedFd>)> {
        self.receive_at_most(MAX_MESSAGE_BYTES)
    }

    /// The same from the agent, which its trainers trust.
    pub fn receive_any_size<T: DeserializeOwned>(&self) -> io::Result<(T, Option<OwnedFd>)> {
        self.receive_at_most(usize::MAX)
    }

    fn receive_at_most<T: DeserializeOwned>(&self, bytes: usize) -> io::Result<(T, Option<OwnedFd>)> {
        while self.process.get().is_some() && !self.is_ready(None) {}
        let mut length = [0; 4];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::CMSG_CLOEXEC;
        let got = retry_on_intr(|| {
            recvmsg(&self.socket, &mut [IoSliceMut::new(&mut length)], &mut control, flags)
        })?;
        let file = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut files) => files.next(),
            _ => None,
        });
        (&self.socket).read_exact(&mut length[got.bytes..])?;
        let length = u32::from_le_bytes(length) as usize;
        if length > bytes {
            return Err(ErrorKind::InvalidData.into());
        }
        let mut body = vec![0; length];
        (&self.socket).read_exact(&mut body)?;
        Ok((postcard::from_bytes(&body).map_err(io::Error::other)?, file))
    }

    /// Ends the connection, even if a forked child has a copy of the socket.
    pub fn shut_down(&self) {
        let _ = self.socket.shutdown(Shutdown::Both);
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.shut_down();
    }
}

/// Who is at the other end. Its `pid` is 0 if it is in another PID namespace, which rustix's call cannot return.
#[allow(unsafe_code)]
fn peer_of(socket: &UnixStream) -> io::Result<libc::ucred> {
    let mut peer = libc::ucred { pid: 0, uid: !0, gid: !0 };
    let mut bytes = size_of_val(&peer) as libc::socklen_t;
    // SAFETY: the socket is open, and the kernel writes at most `bytes` bytes of plain integers to `peer`.
    let status = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_PEERCRED,
            (&raw mut peer).cast(),
            &raw mut bytes,
        )
    };
    if status == 0 { Ok(peer) } else { Err(io::Error::last_os_error()) }
}
