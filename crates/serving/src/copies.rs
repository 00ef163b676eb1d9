//! Numbered slots for copies of rows. They come in chunks, so that growing moves none while lookups wait.

/// About the size of a chunk.
const CHUNK_BYTES: usize = 256 << 10;

pub(crate) struct Copies {
    slot_bytes: usize,
    /// A chunk has two to the power of this many slots.
    chunk_bits: u32,
    chunks: Vec<Vec<u8>>,
    slots: u32,
    free: Vec<u32>,
}

impl Copies {
    pub fn new(slot_bytes: usize) -> Self {
        let chunk_bits = CHUNK_BYTES.div_ceil(slot_bytes).ilog2();
        Self { slot_bytes, chunk_bits, chunks: Vec::new(), slots: 0, free: Vec::new() }
    }

    #[inline]
    pub fn get(&self, number: u32) -> &[u8] {
        let (chunk, start) = self.locate(number);
        &self.chunks[chunk][start..][..self.slot_bytes]
    }

    /// A slot to fill, which is the one that was freed last if any was.
    pub fn take(&mut self) -> (u32, &mut [u8]) {
        let number = self.free.pop().unwrap_or(self.slots);
        let (chunk, start) = self.locate(number);
        if chunk == self.chunks.len() {
            // Most of a model's tables are small.
            self.chunks.push(Vec::with_capacity(if chunk == 0 {
                0
            } else {
                self.slot_bytes << self.chunk_bits
            }));
        }
        if number == self.slots {
            self.chunks[chunk].resize(start + self.slot_bytes, 0);
            self.slots += 1;
        }
        (number, &mut self.chunks[chunk][start..][..self.slot_bytes])
    }

    pub fn free(&mut self, numbers: impl IntoIterator<Item = u32>) {
        self.free.extend(numbers);
    }

    #[cfg(test)]
    pub fn slots(&self) -> u64 {
        self.slots.into()
    }

    #[inline]
    fn locate(&self, number: u32) -> (usize, usize) {
        (
            (number >> self.chunk_bits) as usize,
            (number as usize & ((1 << self.chunk_bits) - 1)) * self.slot_bytes,
        )
    }
}
