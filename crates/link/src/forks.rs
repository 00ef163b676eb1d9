//! A forked child lets go of the sockets that its parent has dialled. Otherwise they would stay open after the parent's
//! death for as long as, say, a data loader's worker lives, and servers would take the dead host for a slow one.
//!
//! A socket is known by its inode, so its descriptor may be closed and used again with no word to this module.

#![allow(unsafe_code, reason = "only the C library hears of every fork")]

use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};

/// By descriptor. A socket with a higher one stays open in children.
static INODES: [AtomicU64; 1 << 16] = [const { AtomicU64::new(0) }; 1 << 16];
/// How many of those may be set.
static USED: AtomicUsize = AtomicUsize::new(0);

pub(crate) fn keep_from_children(socket: &impl AsRawFd) {
    let descriptor = socket.as_raw_fd();
    if let (Some(slot), Some(inode)) = (INODES.get(descriptor as usize), socket_inode(descriptor)) {
        slot.store(inode, SeqCst);
        if USED.fetch_max(descriptor as usize + 1, SeqCst) == 0 {
            // SAFETY: the handler lives as long as the process, and makes only calls that are safe after a fork.
            unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
        }
    }
}

/// The descriptors stay taken, since the child's copies of their owners may yet close them.
extern "C" fn in_child() {
    // SAFETY: the path ends with a zero.
    let null = unsafe { libc::open(c"/dev/null".as_ptr(), libc::O_RDWR | libc::O_CLOEXEC) };
    if null < 0 {
        return;
    }
    for (descriptor, inode) in (0..).zip(&INODES[..USED.load(SeqCst)]) {
        if socket_inode(descriptor) == Some(inode.load(SeqCst)) {
            // SAFETY: both are open, and the only thread that could have used the socket has not come along.
            unsafe {
                libc::dup2(null, descriptor);
                libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC);
            }
        }
    }
    // SAFETY: it was opened above.
    unsafe { libc::close(null) };
}

fn socket_inode(descriptor: RawFd) -> Option<u64> {
    let mut status = MaybeUninit::uninit();
    // SAFETY: any descriptor may be asked about, and a call that succeeds fills in `status`.
    let status =
        unsafe { (libc::fstat(descriptor, status.as_mut_ptr()) == 0).then(|| status.assume_init())? };
    (status.st_mode & libc::S_IFMT == libc::S_IFSOCK && status.st_ino != 0).then_some(status.st_ino)
}
