//! Stands in for `crc-fast` while fuzzing. Every checksum is 0, so that mutated bytes reach the code behind it.

pub enum CrcAlgorithm {
    Crc32Iscsi,
    Crc64Nvme,
}

pub struct Digest;

impl Digest {
    pub fn new(_: CrcAlgorithm) -> Self {
        Self
    }

    pub fn update(&mut self, _: &[u8]) {}

    pub fn finalize(&self) -> u64 {
        0
    }
}

pub fn crc32_iscsi(_: &[u8]) -> u32 {
    0
}

pub fn checksum(_: CrcAlgorithm, _: &[u8]) -> u64 {
    0
}
