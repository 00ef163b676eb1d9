//! Memory that a trainer and its agent share. This is the crate's only unsafe code.
//!
//! It is an anonymous file that the agent makes and passes over the socket. So it has no name by which another
//! process could open it, it does not count against a container's small `/dev/shm`, and it is gone with its users.
//!
//! Its end holds a receipt: how many of the trainer's steps are known to be acknowledged. That outlasts the agent.
//!
//! # Why mapping it is sound
//!
//! - The file is sealed at its size before the trainer gets it, so no access can fault.
//! - It holds only integers and floats, for which any bits are valid.
//! - The agent says which parts the trainer may use, and a message on the socket orders each turn after the last.
//! - A trainer that writes out of turn makes a data race, which Rust's rules cannot describe. But no length, index or
//!   branch that safety rests on comes from this memory. The worst outcome is torn values, which are then checked like
//!   any others. See [`super::service`].

#![allow(unsafe_code)]

use std::io;
use std::os::fd::OwnedFd;

use embank_cache::Arena;
use memmap2::{Advice, MmapMut, MmapOptions};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};

/// The arena ends here, at the start of a page of any size.
const RECEIPT_AT: usize = Arena::BYTES - (2 << 20);

/// The agent's side of one trainer's memory, and the file through which the trainer maps it.
pub(super) fn create() -> io::Result<(Arena, OwnedFd)> {
    let file = memfd_create("embank", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    ftruncate(&file, Arena::BYTES as u64)?;
    fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    let map = MmapOptions::new().len(RECEIPT_AT).map_raw(&file)?;
    map.advise(Advice::DontDump)?;
    Ok((Arena::shared(map), file))
}

/// Says that the trainer's first so many `steps` are acknowledged. If that fails, they merely stay in doubt.
pub(super) fn write_receipt(file: &OwnedFd, steps: u64) {
    let _ = rustix::io::pwrite(file, &(steps + 1).to_ne_bytes(), RECEIPT_AT as u64);
}

/// The steps of the latest receipt, if there is one.
pub(super) fn read_receipt(memory: &[u8]) -> Option<u64> {
    u64::from_ne_bytes(*memory.get(RECEIPT_AT..)?.first_chunk()?).checked_sub(1)
}

/// The trainer's side.
pub(super) fn map(file: &OwnedFd) -> io::Result<MmapMut> {
    // SAFETY: see the top of this file.
    let map = unsafe { MmapMut::map_mut(file) }?;
    // A data loader's forked workers have no business with it, and a core dump would fill in all of its pages.
    map.advise(Advice::DontFork).and_then(|()| map.advise(Advice::DontDump))?;
    Ok(map)
}
