//! Where rows' floats lie: a pool for each width, in pages of its own.
//!
//! With a buffer from the allocator for each row, that took a third of a partition's time, and small pages much of
//! the rest. A pool keeps the size that it has had until its last buffer is given back.

use embank_rows::prefetch;

use super::pages::Pages;

/// The processor streams the rest of a wider row by itself.
const MAX_PREFETCH_FLOATS: usize = 128;
/// How many takes ahead a free buffer is asked for.
const AHEAD: usize = 8;

/// Names a buffer. The default is none, which has no floats.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed(2))]
pub(super) struct Buffer {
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
pub(super) struct Buffers<T> {
    /// The first has the one buffer of no floats.
    pools: Vec<Pool<T>>,
    expected_floats: usize,
}

struct Pool<T> {
    width: usize,
    floats: Pages<f32>,
    notes: Vec<T>,
    free: Vec<u32>,
}

impl<T: Copy + Default> Buffers<T> {
    /// For a cache of so many `bytes`.
    pub fn new(bytes: u64) -> Self {
        let none = Pool { notes: vec![T::default()], ..Pool::new(0, 0) };
        Self { pools: vec![none], expected_floats: (bytes.min(1 << 36) / 4) as usize }
    }

    #[inline]
    pub fn take(&mut self, width: usize) -> Buffer {
        let pool = self.pools.iter().position(|pool| pool.width == width).unwrap_or_else(|| {
            self.pools.push(Pool::new(width, self.expected_floats));
            self.pools.len() - 1
        });
        let Pool { floats, notes, free, .. } = &mut self.pools[pool];
        if let Some(later) = free.len().checked_sub(AHEAD) {
            prefetch(&floats[free[later] as usize * width..][..width.min(MAX_PREFETCH_FLOATS)]);
        }
        let index = free.pop().unwrap_or_else(|| {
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
            self.pools[usize::from(buffer.pool)].free.push(buffer.index);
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
        Self { width, floats: Pages::new(expected_floats), notes: Vec::new(), free: Vec::new() }
    }
}
