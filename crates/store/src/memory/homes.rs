//! For each slot, whether it holds a row, which extent has that row's latest copy, and whether it has changed since.
//!
//! This takes two bytes a row and lies apart from the rows, so that finding the rows to save reads no others.

const CHUNK_SLOTS: usize = 1 << 16;

const UNSAVED: u16 = 1 << 15;

/// Names one of a replica's extents. An id is used again once its extent has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExtentId(u16);

impl ExtentId {
    /// The id with this number, unless it is 0 or needs over 15 bits.
    pub fn new(number: u16) -> Option<Self> {
        (1..UNSAVED).contains(&number).then_some(Self(number))
    }

    /// All ids, lowest first.
    pub fn all() -> impl Iterator<Item = Self> {
        (1..UNSAVED).map(Self)
    }

    /// Its number.
    pub fn number(self) -> u16 {
        self.0
    }
}

/// Which rows a walk takes.
#[derive(Clone, Debug)]
pub struct Selection(Wanted);

#[derive(Clone, Debug)]
enum Wanted {
    All,
    Unsaved,
    /// By the extent's number.
    SavedIn(Vec<bool>),
}

impl Selection {
    /// Every row.
    pub const ALL: Self = Self(Wanted::All);
    /// The rows that have been made or changed since they were last saved.
    pub const UNSAVED: Self = Self(Wanted::Unsaved);

    /// The rows whose latest copy is in one of `extents`, changed since or not.
    pub fn saved_in(extents: &[ExtentId]) -> Self {
        let mut wanted = vec![false; extents.iter().max().map_or(0, |last| usize::from(last.0) + 1)];
        extents.iter().for_each(|extent| wanted[usize::from(extent.0)] = true);
        Self(Wanted::SavedIn(wanted))
    }

    #[inline(always)]
    pub(super) fn takes(&self, home: Home) -> bool {
        match &self.0 {
            Wanted::All => home != Home::FREE,
            Wanted::Unsaved => home.is_unsaved(),
            Wanted::SavedIn(wanted) => wanted.get(home.extent()) == Some(&true),
        }
    }
}

/// An extent's number, or 0 for none, and the bit [`UNSAVED`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Home(u16);

impl Home {
    /// A row is either saved somewhere or unsaved, so this is no row.
    pub const FREE: Self = Self(0);
    pub const NEW: Self = Self(UNSAVED);

    pub fn saved_in(extent: ExtentId) -> Self {
        Self(extent.0)
    }

    #[inline(always)]
    fn is_unsaved(self) -> bool {
        self.0 & UNSAVED != 0
    }

    #[inline(always)]
    fn extent(self) -> usize {
        usize::from(self.0 & !UNSAVED)
    }
}

#[derive(Default)]
pub(super) struct Homes {
    /// In chunks, so that growing never copies much.
    chunks: Vec<Vec<Home>>,
    /// How many rows have their latest copy in each extent, by its number, and in any.
    rows_in: Vec<u32>,
    saved_rows: u32,
    unsaved_rows: u32,
}

impl Homes {
    /// Adds a free slot.
    #[inline]
    pub fn push(&mut self) {
        match self.chunks.last_mut() {
            Some(last) if last.len() < CHUNK_SLOTS => last.push(Home::FREE),
            _ => self.chunks.push(vec![Home::FREE]),
        }
    }

    /// Takes the last slot away.
    pub fn pop(&mut self) {
        let last =
            self.chunks.last().map_or(0, |last| (self.chunks.len() - 1) * CHUNK_SLOTS + last.len() - 1);
        self.set(last as u32, Home::FREE);
        self.chunks[last / CHUNK_SLOTS].pop();
        self.chunks.pop_if(|chunk| chunk.is_empty());
    }

    #[inline(always)]
    pub fn get(&self, slot: u32) -> Home {
        self.chunks[slot as usize / CHUNK_SLOTS][slot as usize % CHUNK_SLOTS]
    }

    /// For prefetching. The slot need not exist.
    #[inline(always)]
    pub fn address(&self, slot: u32) -> *const u8 {
        let chunk = self.chunks.get(slot as usize / CHUNK_SLOTS).map_or(&[][..], Vec::as_slice);
        chunk.as_ptr().wrapping_add(slot as usize % CHUNK_SLOTS).cast()
    }

    /// The row's copy on disk stays where it is, since a replay starts from it.
    #[inline(always)]
    pub fn mark_unsaved(&mut self, slot: u32) {
        let home = self.get_mut(slot);
        let before = std::mem::replace(home, Home(home.0 | UNSAVED));
        self.unsaved_rows += u32::from(!before.is_unsaved());
    }

    #[inline]
    pub fn set(&mut self, slot: u32, home: Home) {
        let before = std::mem::replace(self.get_mut(slot), home);
        self.unsaved_rows = self.unsaved_rows - u32::from(before.is_unsaved()) + u32::from(home.is_unsaved());
        let (from, to) = (before.extent(), home.extent());
        if from != 0 {
            self.rows_in[from] -= 1;
            self.saved_rows -= 1;
        }
        if to != 0 {
            self.rows_in.resize(self.rows_in.len().max(to + 1), 0);
            self.rows_in[to] += 1;
            self.saved_rows += 1;
        }
    }

    pub fn rows_in(&self, extent: ExtentId) -> u32 {
        self.rows_in.get(usize::from(extent.0)).copied().unwrap_or(0)
    }

    pub fn saved_rows(&self) -> u32 {
        self.saved_rows
    }

    pub fn unsaved_rows(&self) -> u32 {
        self.unsaved_rows
    }

    pub fn bytes(&self) -> u64 {
        let slots = self.chunks.last().map_or(0, |last| (self.chunks.len() - 1) * CHUNK_SLOTS + last.len());
        (slots * size_of::<Home>()) as u64
    }

    #[inline(always)]
    fn get_mut(&mut self, slot: u32) -> &mut Home {
        &mut self.chunks[slot as usize / CHUNK_SLOTS][slot as usize % CHUNK_SLOTS]
    }
}
