//! The numbers by which a namespace's hosts know their jobs and writers.
//!
//! A job's id is a hash of its name, and a writer's is a position in the log, so both are easily guessed. A caller who
//! could name another team's would join its rounds, or close its writers. So each namespace has a secret permutation of
//! all numbers: whatever its callers name is their own, or else a number that nobody uses.

use embank_rows::mix;
use embank_wire::{Namespace, WriterId};
use ring::digest::{SHA256, digest};
use speck_cipher::Speck64_128;
use speck_cipher::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};

/// A connection repeats the same few numbers: a job's two, and a writer for each shard.
const REMEMBERED: usize = 32;

/// One namespace's permutation. It keeps 0, which stands for no job or writer.
pub(super) struct Aliases {
    cipher: Speck64_128,
    inward: [(u64, u64); REMEMBERED],
    outward: [(u64, u64); REMEMBERED],
}

impl Aliases {
    pub fn new(key: u64, namespace: &Namespace) -> Option<Self> {
        (key != 0 && !namespace.is_root()).then(|| {
            let key = digest(&SHA256, &[&key.to_le_bytes(), namespace.as_str().as_bytes()].concat());
            let cipher = Speck64_128::new_from_slice(&key.as_ref()[..16]).expect("its key has 128 bits");
            Self { cipher, inward: Default::default(), outward: Default::default() }
        })
    }

    /// Turns the caller's id of a job, or of an author, into the cluster's.
    #[inline]
    pub fn take_job(&mut self, id: &mut u64) {
        *id = remembered(&mut self.inward, *id, |id| {
            let mut block = id.to_le_bytes().into();
            self.cipher.decrypt_block(&mut block);
            u64::from_le_bytes(block.into())
        });
    }

    /// The reverse.
    #[inline]
    pub fn give_job(&mut self, id: &mut u64) {
        *id = remembered(&mut self.outward, *id, |id| {
            let mut block = id.to_le_bytes().into();
            self.cipher.encrypt_block(&mut block);
            u64::from_le_bytes(block.into())
        });
    }

    /// The same permutation is repeated until it leads to a number without [`WriterId::ALIAS`], which permutes just those.
    #[inline]
    pub fn take_writer(&mut self, WriterId(id): &mut WriterId) {
        *id &= !WriterId::ALIAS;
        self.take_job(id);
        while *id & WriterId::ALIAS != 0 {
            self.take_job(id);
        }
    }

    /// The reverse.
    #[inline]
    pub fn give_writer(&mut self, WriterId(id): &mut WriterId) {
        self.give_job(id);
        while *id & WriterId::ALIAS != 0 {
            self.give_job(id);
        }
        *id |= WriterId::ALIAS;
    }
}

#[inline]
fn remembered(known: &mut [(u64, u64); REMEMBERED], id: u64, permute: impl FnOnce(u64) -> u64) -> u64 {
    let place = &mut known[mix(id) as usize % REMEMBERED];
    if place.0 != id {
        *place = (id, if id == 0 { 0 } else { permute(id) });
    }
    place.1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_is_found_again_only_from_its_own_namespace() {
        let of = |namespace: &str| Aliases::new(7, &namespace.parse().unwrap()).unwrap();
        let (mut giver, mut own, mut other) = (of("prod"), of("prod"), of("exp"));
        for writer in (1..10_000).map(WriterId) {
            let mut alias = writer;
            giver.give_writer(&mut alias);
            let [mut back, mut stolen, mut guessed] = [alias, alias, writer];
            own.take_writer(&mut back);
            other.take_writer(&mut stolen);
            other.take_writer(&mut guessed);
            assert_eq!(back, writer);
            assert!(alias.is_alias() && stolen.0 > 1 << 40 && guessed.0 > 1 << 40);
        }
    }
}
