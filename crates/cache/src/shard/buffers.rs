//! Buffers for rows' floats. Most rows only pass through, and the allocator took a third of a partition's time for them.

use embank_rows::prefetch;

use super::copies::AHEAD;

/// Buffers that rows have given back, by length. They hold whatever their last row left in them.
#[derive(Default)]
pub(super) struct Buffers {
    /// A host has rows of few lengths.
    spare: Vec<(usize, Vec<Box<[f32]>>)>,
    /// How many were taken since the last [`Self::trim`].
    taken: usize,
}

impl Buffers {
    #[inline]
    pub fn take(&mut self, floats: usize) -> Box<[f32]> {
        self.taken += 1;
        let spare = self.spare_of(floats);
        spare.len().checked_sub(AHEAD).inspect(|&later| prefetch(&spare[later][..floats.min(128)]));
        spare.pop().unwrap_or_else(|| vec![0.0; floats].into())
    }

    #[inline]
    pub fn give_back(&mut self, buffer: Box<[f32]>) {
        if !buffer.is_empty() {
            self.spare_of(buffer.len()).push(buffer);
        }
    }

    /// Frees those that another two steps like the last would not need.
    pub fn trim(&mut self) {
        let needed = 2 * std::mem::take(&mut self.taken);
        self.spare.iter_mut().for_each(|(_, spare)| spare.truncate(needed));
    }

    #[inline]
    fn spare_of(&mut self, floats: usize) -> &mut Vec<Box<[f32]>> {
        let i = self.spare.iter().position(|(length, _)| *length == floats).unwrap_or_else(|| {
            self.spare.push((floats, Vec::new()));
            self.spare.len() - 1
        });
        &mut self.spare[i].1
    }
}
