//! Memory that a trainer and its agent share. This is the crate's only unsafe code.
//!
//! It is an anonymous file that the agent makes and passes over the socket. So it has no name by which another
//! process could open it, it does not count against a container's small `/dev/shm`, and it is gone with its users.
//!
//! # Why mapping it is sound
//!
//! - The file is sealed at its size before the trainer gets it, so no access can fault.
//! - It holds only integers and floats, for which any bits are valid.
//! - It has two halves. Calls use one, and the two sides take turns with it: a message on the socket orders each turn
//!   after the last. When a step is accepted, that half is lent to the cache, which reads its gradients, and calls use
//!   the other. The cache accepts the next step only when it is done with this one, and so with the half.
//! - A trainer that writes out of turn makes a data race, which Rust's rules cannot describe. The agent therefore
//!   does only two things with the memory: it copies out of it, and writes to it. No length, index
//!   or branch that safety rests on comes from it. So the worst outcome is a copy with torn values, which is then
//!   checked like any other. See [`super::service`].

#![allow(unsafe_code)]

use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use embank_cache::LentFloats;
use memmap2::{Advice, MmapRaw};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use zerocopy::FromBytes;

use super::service::Memory;

/// So that both halves begin on a page.
const PAGE_BYTES: usize = 4 << 10;

/// A connection's memory. It starts out empty.
#[derive(Default)]
pub(super) struct SharedMemory {
    map: Option<Arc<MmapRaw>>,
    /// The half that calls use now.
    half: Range<usize>,
}

/// Some bytes of the other half. It keeps the memory mapped, even if its trainer has gone.
struct Lent(Arc<MmapRaw>, Range<usize>);

impl SharedMemory {
    /// New memory for calls of so many `bytes`, and the file through which the other side maps it.
    pub fn create(bytes: usize) -> io::Result<(Self, OwnedFd)> {
        let file = memfd_create("embank", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, 2 * bytes.next_multiple_of(PAGE_BYTES) as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok((Self::map(&file)?, file))
    }

    /// Maps a file that [`Self::create`] has made.
    pub fn map(file: &OwnedFd) -> io::Result<Self> {
        let map = MmapRaw::map_raw(file)?;
        // A data loader's forked workers have no business with it.
        map.advise(Advice::DontFork)?;
        Ok(Self { half: 0..map.len() / 2, map: Some(map.into()) })
    }
}

impl Memory for SharedMemory {
    fn bytes(&mut self) -> &mut [u8] {
        let Some(map) = &self.map else { return &mut [] };
        // SAFETY: the half lies in the map. See the top of this file for the rest.
        unsafe { std::slice::from_raw_parts_mut(map.as_mut_ptr().add(self.half.start), self.half.len()) }
    }

    fn lend(&self, bytes: Range<usize>) -> LentFloats {
        assert!(bytes.end <= self.half.len(), "only what lies in the half is lent");
        match &self.map {
            Some(map) => {
                Arc::new(Lent(map.clone(), self.half.start + bytes.start..self.half.start + bytes.end))
            }
            None => Arc::new([]),
        }
    }

    fn change_halves(&mut self) {
        let len = self.half.len();
        self.half = if self.half.start == 0 { len..2 * len } else { 0..len };
    }
}

impl AsRef<[f32]> for Lent {
    fn as_ref(&self) -> &[f32] {
        // SAFETY: the bytes lie in the map. See the top of this file for the rest.
        let bytes = unsafe { std::slice::from_raw_parts(self.0.as_ptr().add(self.1.start), self.1.len()) };
        <[f32]>::ref_from_bytes(bytes).expect("arrays are aligned")
    }
}
