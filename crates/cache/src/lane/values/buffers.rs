//! Where rows' floats lie: a pool for each width, in pages of its own.
//!
//! With a buffer from the allocator for each row, that took a third of a lane's time, and small pages much of
//! the rest. A pool keeps the size that it has had, until other widths need the memory and all are [packed](Buffers::pack).

use embank_rows::prefetch;

use super::free_list::FreeList;
use super::pages::Pages;

/// The processor streams the rest of a wider row by itself.
const MAX_PREFETCH_FLOATS: usize = 128;
/// The pools together may outgrow what their buffers need by one part in so many.
const WASTE_SHARE: usize = 8;

/// Names a buffer. The default is none, which has no floats.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed(2))]
pub(crate) struct Buffer {
    index: u32,
    pool: u16,
}

impl Buffer {
    #[inline]
    pub fn exists(self) -> bool {
        self.pool != 0
    }
}

/// Buffers of floats, each with a note of type `T`. A new one holds whatever the last row left in it.
pub(crate) struct Buffers<T> {
    /// The first has the one buffer of no floats.
    pools: Vec<Pool<T>>,
    expected_floats: usize,
    /// How many floats are in use, and the most that ever were.
    used_floats: usize,
    most_used_floats: usize,
}

struct Pool<T> {
    width: usize,
    floats: Pages<f32>,
    notes: Vec<T>,
    free: FreeList,
}

impl<T: Copy + Default> Buffers<T> {
    /// For a cache of so many `bytes`.
    pub fn new(bytes: u64) -> Self {
        let none = Pool { notes: vec![T::default()], ..Pool::new(0, 0) };
        let expected_floats = (bytes.min(1 << 36) / 4) as usize;
        Self { pools: vec![none], expected_floats, used_floats: 0, most_used_floats: 0 }
    }

    /// One of no `width` exists too, and has a note.
    #[inline]
    pub fn take(&mut self, width: usize) -> Buffer {
        let pool = (1..self.pools.len()).find(|&pool| self.pools[pool].width == width).unwrap_or_else(|| {
            self.pools.push(Pool::new(width, self.expected_floats));
            self.pools.len() - 1
        });
        self.used_floats += width;
        self.most_used_floats = self.most_used_floats.max(self.used_floats);
        let Pool { floats, notes, free, .. } = &mut self.pools[pool];
        if let Some(later) = free.later() {
            prefetch(&floats[later as usize * width..][..width.min(MAX_PREFETCH_FLOATS)]);
            prefetch(std::slice::from_ref(&notes[later as usize]));
        }
        let index = free.take().unwrap_or_else(|| {
            notes.push(T::default());
            floats.grow(notes.len() * width, 0.0);
            notes.len() as u32 - 1
        });
        notes[index as usize] = T::default();
        Buffer { index, pool: pool.try_into().expect("a host's rows have fewer than 65,536 widths") }
    }

    #[inline]
    pub fn give_back(&mut self, buffer: Buffer) {
        if buffer.exists() {
            let pool = &mut self.pools[usize::from(buffer.pool)];
            pool.free.add(buffer.index);
            self.used_floats -= pool.width;
        }
    }

    /// Whether the pools hold much more than was ever in use at once, which one width alone never does.
    pub fn is_wasteful(&self) -> bool {
        // A cache that is far from full need not bother.
        let needed = self.most_used_floats.max(self.expected_floats / WASTE_SHARE);
        self.pools.iter().map(|pool| pool.floats.len()).sum::<usize>() > needed + needed / WASTE_SHARE
    }

    /// Moves the buffers to the front of their pools, and frees the rest. `in_use` must have the name of every one.
    pub fn pack<'a>(&mut self, in_use: impl Iterator<Item = &'a mut Buffer>) {
        let counts = Vec::from_iter(self.pools.iter().map(|pool| pool.notes.len() - pool.free.len()));
        for (pool, &count) in self.pools.iter_mut().zip(&counts) {
            pool.free.retain(|&index| (index as usize) < count);
        }
        for buffer in in_use.filter(|it| it.exists() && it.index as usize >= counts[usize::from(it.pool)]) {
            let Pool { width, floats, notes, free } = &mut self.pools[usize::from(buffer.pool)];
            let (from, to) = (buffer.index as usize, free.take().expect("there is a gap for each") as usize);
            floats.copy_within(from * *width..(from + 1) * *width, to * *width);
            (notes[to], buffer.index) = (notes[from], to as u32);
        }
        for (pool, count) in self.pools.iter_mut().zip(counts).skip(1) {
            assert_eq!(std::mem::take(&mut pool.free).len(), 0, "every buffer in use was named");
            pool.floats.truncate(count * pool.width);
            pool.notes.truncate(count);
            pool.notes.shrink_to_fit();
        }
    }

    /// Frees the memory of the pools that are not in use.
    pub fn trim(&mut self) {
        for pool in self.pools.iter_mut().filter(|pool| pool.free.len() == pool.notes.len()) {
            *pool = Pool::new(pool.width, self.expected_floats);
        }
    }

    /// How many buffers are in use.
    pub fn count(&self) -> usize {
        self.pools[1..].iter().map(|pool| pool.notes.len() - pool.free.len()).sum()
    }

    #[inline]
    pub fn width(&self, buffer: Buffer) -> usize {
        self.pools[usize::from(buffer.pool)].width
    }

    #[inline]
    pub fn floats(&self, buffer: Buffer) -> &[f32] {
        let Pool { width, floats, .. } = &self.pools[usize::from(buffer.pool)];
        &floats[buffer.index as usize * width..][..*width]
    }

    /// The default for no buffer.
    #[inline]
    pub fn note(&self, buffer: Buffer) -> &T {
        &self.pools[usize::from(buffer.pool)].notes[buffer.index as usize]
    }

    #[inline]
    pub fn get_mut(&mut self, buffer: Buffer) -> (&mut [f32], &mut T) {
        let Pool { width, floats, notes, .. } = &mut self.pools[usize::from(buffer.pool)];
        (&mut floats[buffer.index as usize * *width..][..*width], &mut notes[buffer.index as usize])
    }

    #[inline]
    pub fn prefetch_note(&self, buffer: Buffer) {
        prefetch(std::slice::from_ref(self.note(buffer)));
    }

    #[inline]
    pub fn prefetch(&self, buffer: Buffer) {
        if buffer.exists() {
            let floats = self.floats(buffer);
            prefetch(&floats[..floats.len().min(MAX_PREFETCH_FLOATS)]);
        }
    }
}

impl<T> Pool<T> {
    fn new(width: usize, expected_floats: usize) -> Self {
        Self { width, floats: Pages::new(expected_floats), notes: Vec::new(), free: FreeList::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn widths_that_take_turns_share_the_memory_and_keep_their_floats() {
        let (mut buffers, mut kept) = (Buffers::<u32>::new(0), Vec::new());
        for width in 100..120 {
            let taken = Vec::from_iter((0..1000).map(|_| buffers.take(width)));
            for (number, buffer) in (0..).zip(taken) {
                let (floats, note) = buffers.get_mut(buffer);
                floats.fill(number as f32);
                *note = number;
                if number % 97 == 5 { kept.push((buffer, width, number)) } else { buffers.give_back(buffer) }
            }
            assert_eq!(buffers.is_wasteful(), width % 2 == 1, "with width {width}");
            if buffers.is_wasteful() {
                buffers.pack(kept.iter_mut().map(|it| &mut it.0));
                assert_eq!(
                    buffers.pools.iter().map(|it| it.floats.len()).sum::<usize>(),
                    buffers.used_floats
                );
            }
            for &(buffer, width, number) in &kept {
                assert_eq!(
                    (buffers.floats(buffer), *buffers.note(buffer)),
                    (&*vec![number as f32; width], number)
                );
            }
        }
    }
}
