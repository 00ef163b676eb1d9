//! Memory that a trainer and its agent share. This is the crate's only unsafe code.
//!
//! It is an anonymous file that the agent makes and passes over the socket. So it has no name by which another
//! process could open it, it does not count against a container's small `/dev/shm`, and it is gone with its users.
//!
//! # Why mapping it is sound
//!
//! - The file is sealed at its size before the trainer gets it, so no access can fault.
//! - It holds only integers and floats, for which any bits are valid.
//! - The two sides take turns, and a message on the socket orders each turn after the last.
//! - A trainer that writes out of turn makes a data race, which Rust's rules cannot describe. The agent therefore
//!   does only three things with the memory: it copies out of it, compares it, and writes to it. No length, index
//!   or branch that safety rests on comes from it. So the worst outcome is a copy with torn values, which is then
//!   checked like any other. See [`super::service`].

#![allow(unsafe_code)]

use std::io;
use std::os::fd::OwnedFd;

use memmap2::{Advice, MmapMut};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};

/// A connection's memory. It starts out empty.
#[derive(Default)]
pub(super) struct SharedMemory(Option<MmapMut>);

impl SharedMemory {
    /// New memory, and the file through which the other side maps it.
    pub fn create(bytes: usize) -> io::Result<(Self, OwnedFd)> {
        let file = memfd_create("embank", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, bytes as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok((Self::map(&file)?, file))
    }

    /// Maps a file that [`Self::create`] has made.
    pub fn map(file: &OwnedFd) -> io::Result<Self> {
        // SAFETY: see the top of this file.
        let map = unsafe { MmapMut::map_mut(file) }?;
        // A data loader's forked workers have no business with it.
        map.advise(Advice::DontFork)?;
        Ok(Self(Some(map)))
    }

    pub fn bytes(&mut self) -> &mut [u8] {
        self.0.as_deref_mut().unwrap_or_default()
    }
}
