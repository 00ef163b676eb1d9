//! Telling a slow link from a dead one. A write that returns shows nothing, since the kernel's buffer takes megabytes.

use std::sync::Arc;

use socket2::Socket;

/// Watches how the peer's kernel takes what a caller has written.
#[derive(Clone, Default)]
pub struct SendProgress {
    socket: Option<Arc<Socket>>,
    acknowledged_bytes: u64,
}

impl SendProgress {
    pub(crate) fn of(socket: Socket) -> Self {
        Self { socket: Some(Arc::new(socket)), acknowledged_bytes: 0 }
    }

    /// Whether bytes have arrived since this was last asked, and more are on their way behind them.
    pub fn is_under_way(&mut self) -> bool {
        let Some(sent) = self.socket.as_deref().and_then(sent) else { return false };
        std::mem::replace(&mut self.acknowledged_bytes, sent.acknowledged_bytes) < sent.acknowledged_bytes
            && (sent.has_unacknowledged || sent.has_backlog)
    }

    /// Whether bytes have left, and the peer's kernel has not said that they arrived.
    pub fn has_unacknowledged(&self) -> bool {
        self.socket.as_deref().and_then(sent).is_some_and(|sent| sent.has_unacknowledged)
    }

    /// Whether bytes are waiting for their turn on the link, so that whatever is written now would wait too.
    pub fn has_backlog(&self) -> bool {
        self.socket.as_deref().and_then(sent).is_some_and(|sent| sent.has_backlog)
    }

    /// How many bytes have arrived, and how many have been written, since the connection began.
    pub fn arrived_and_written_bytes(&self) -> (u64, u64) {
        let sent = self.socket.as_deref().and_then(sent);
        sent.map_or((0, 0), |it| (it.acknowledged_bytes, it.acknowledged_bytes + it.queued_bytes))
    }
}

struct Sent {
    acknowledged_bytes: u64,
    /// Written and not acknowledged, whether or not they have left.
    queued_bytes: u64,
    has_unacknowledged: bool,
    has_backlog: bool,
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe crate offers TCP_INFO")]
fn sent(socket: &Socket) -> Option<Sent> {
    use std::os::fd::AsRawFd;

    // SAFETY: the struct has only integers, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (fd, mut bytes) = (socket.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most `bytes` to `info`, and both outlive the call.
    let status = unsafe {
        libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut bytes)
    };
    let mut queued_bytes: libc::c_uint = 0;
    // SAFETY: the kernel writes one integer to `queued_bytes`, which outlives the call.
    unsafe { libc::ioctl(fd, libc::TIOCOUTQ, &raw mut queued_bytes) };
    (status == 0).then_some(Sent {
        acknowledged_bytes: info.tcpi_bytes_acked,
        queued_bytes: queued_bytes.into(),
        has_unacknowledged: info.tcpi_unacked > 0,
        has_backlog: info.tcpi_notsent_bytes > 0,
    })
}

#[cfg(not(target_os = "linux"))]
fn sent(_: &Socket) -> Option<Sent> {
    None
}
