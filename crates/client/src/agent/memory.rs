//! Memory that a trainer and its agent share.
//!
//! It is an anonymous file that the agent makes and passes over the socket. So it has no name by which another
//! process could open it, it does not count against a container's small `/dev/shm`, and it is gone with its users.
//!
//! Its first half is the agent's [`Arena`], for rows. The second is the trainer's, for ids and gradients.
//!
//! Its end holds a receipt: how many of the trainer's steps are known to be acknowledged. That outlasts the agent.
//!
//! # Why mapping it is sound
//!
//! - The file is sealed at its size before the trainer gets it, so no access can fault.
//! - It holds only integers and floats, for which any bits are valid.
//! - Each side writes a buffer only before it lends it, and a message on the socket orders each turn after the last.
//! - A trainer that writes out of turn makes a data race, which Rust's rules cannot describe. But no length, index or
//!   branch that safety rests on comes from this memory. The worst outcome is torn values, which are then checked like
//!   any others. See [`super::service`].

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use embank_cache::Arena;
use memmap2::{Advice, MmapOptions, MmapRaw};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};

const HALF_BYTES: usize = Arena::BYTES / 2;
/// The second arena ends here, at the start of a page of any size.
const RECEIPT_AT: usize = Arena::BYTES - (2 << 20);

/// One side's view of it.
pub(super) struct Memory {
    pub agents: Arc<Arena>,
    pub trainers: Arc<Arena>,
    pub file: OwnedFd,
}

impl Memory {
    pub fn create() -> io::Result<Self> {
        let file = memfd_create("embank", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, Arena::BYTES as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Self::map(file)
    }

    /// A forked child has it too, since the arrays that it inherits may lie there.
    pub fn map(file: OwnedFd) -> io::Result<Self> {
        let arena = |start: usize, end: usize| -> io::Result<_> {
            let plain = |_| MmapOptions::new().offset(start as u64).len(end - start).map_raw(&file);
            let map = map_aligned(&file, start, end - start).or_else(plain)?;
            // A core dump would fill in all of its pages.
            map.advise(Advice::DontDump)?;
            Ok(Arc::new(Arena::shared(map)))
        };
        Ok(Self { agents: arena(0, HALF_BYTES)?, trainers: arena(HALF_BYTES, RECEIPT_AT)?, file })
    }

    /// Says that the trainer's first so many `steps` are acknowledged. If that fails, they merely stay in doubt.
    pub fn write_receipt(&self, steps: u64) {
        let _ = rustix::io::pwrite(&self.file, &(steps + 1).to_ne_bytes(), RECEIPT_AT as u64);
    }

    /// The steps of the latest receipt, if there is one.
    pub fn read_receipt(&self) -> Option<u64> {
        let mut bytes = [0; 8];
        rustix::io::pread(&self.file, &mut bytes, RECEIPT_AT as u64).ok()?;
        u64::from_ne_bytes(bytes).checked_sub(1)
    }
}

/// Maps so many `bytes` of a `file` at an address that huge pages can have. Linux chooses such an address only for
/// anonymous memory, so the file takes the place of that.
#[allow(unsafe_code, reason = "memmap2 cannot map at a given address")]
fn map_aligned(file: &OwnedFd, offset: usize, bytes: usize) -> io::Result<MmapRaw> {
    let map = MmapRaw::from(MmapOptions::new().len(bytes).no_reserve_swap().map_anon()?);
    let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_FIXED);
    // SAFETY: it replaces exactly the mapping that was just made, to which nothing refers, and which `map` will unmap.
    let start =
        unsafe { libc::mmap(map.as_mut_ptr().cast(), bytes, access, flags, file.as_raw_fd(), offset as _) };
    if start == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(map) }
}
