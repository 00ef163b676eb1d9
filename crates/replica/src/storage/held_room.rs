//! How much room a server holds on the disk that its replicas share, and when its own writes may use that.
//!
//! The room is there so that rows can be removed even after something else has taken the rest of the disk. A drop has to
//! be stored and logged, and its table's log goes only once the other tables' rows in it are saved. So the room grows
//! with the rows that the disk has yet to take, and shrinks as it takes them.
//!
//! Room that is given up is anyone's, so it never is. For a removal on a full disk it is *lent*: replicas count it as free,
//! and each write that finds no room is given what it needs. The rest stays held, whoever fills the disk meanwhile.
//! Workers' writes resume when the removal's own work can no longer fill the disk.
//!
//! After a drop the other tables are flushed at once, so that the log can go. Beyond the unsaved rows, up to a quarter
//! of the reserve is held. For a compaction to fit in that alone, the reserve must be five extents or more, as the
//! default is for shards of up to 12 GiB.

/// No room is taken unless so many blocks stay free, or half of the reserve if that is more.
const MIN_LEFT_BLOCKS: u64 = 4;

/// What a server's disk has free, and what all of its replicas need of it.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskNeeds {
    /// What would be free if no room were held.
    pub free_bytes: u64,
    /// See [`crate::Replica::memory_bytes`].
    pub rows_bytes: u64,
    /// See [`crate::Replica::unsaved_bytes`].
    pub unsaved_bytes: u64,
    /// See [`crate::Replica::compaction_bytes`].
    pub compaction_bytes: u64,
    /// Since the last look, a table was dropped or given another retention: in the map, or in a replica's rows.
    pub has_removal: bool,
    /// The server has yet to load what its last run left, so the other figures are too low.
    pub is_starting: bool,
}

/// Decides how much room to hold. The driver holds it.
#[derive(Debug)]
pub struct HeldRoom {
    reserve_bytes: u64,
    block_bytes: u64,
    state: State,
    is_starting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Held,
    /// Rows are being removed from a disk that is not full, but that their compactions may fill.
    AtRisk,
    /// Rows are being removed from a disk that is full, or has been meanwhile. Workers' writes are refused.
    Lent,
}

impl HeldRoom {
    /// For a server that refuses writes unless more than `reserve_bytes` are left, and saves rows in blocks of this size.
    pub fn new(reserve_bytes: u64, block_bytes: usize) -> Self {
        Self { reserve_bytes, block_bytes: block_bytes as u64, state: State::Held, is_starting: false }
    }

    /// Whether the server's own writes may use the room, as of the last [`Self::adjust`].
    pub fn is_lent(&self) -> bool {
        self.state == State::Lent || self.is_starting
    }

    /// Returns how much to hold in place of `held_bytes`, and how much is left for writes and the reserve.
    /// If the room that is wanted does not fit, what is held is kept.
    pub fn adjust(&mut self, held_bytes: u64, needs: DiskNeeds) -> (u64, u64) {
        let reserve_bytes = self.reserve_bytes;
        // For the map and a manifest, for the log's entries that wait ahead of a drop, and for the part of the reserve
        // that rows may not use.
        let least_bytes = self.block_bytes + (reserve_bytes / 16 + needs.rows_bytes).min(reserve_bytes / 4);
        let wanted_bytes = least_bytes + needs.unsaved_bytes;
        let left_bytes = needs.free_bytes.saturating_sub(wanted_bytes);
        let lowest_bytes = left_bytes.saturating_sub(needs.compaction_bytes);
        // The last run may have been in the middle of a removal, and even reads need a new epoch's first entry.
        let was_starting = std::mem::replace(&mut self.is_starting, needs.is_starting);
        self.state = match self.state {
            _ if lowest_bytes > reserve_bytes => State::Held,
            State::Held if !needs.has_removal && !was_starting => State::Held,
            State::Held | State::AtRisk if left_bytes > reserve_bytes => State::AtRisk,
            _ => State::Lent,
        };
        // So that a disk with room to spare sees few changes.
        let slack = (left_bytes.saturating_sub(reserve_bytes) / 8).min(wanted_bytes / 4);
        let (next_bytes, left_bytes) =
            match left_bytes >= (MIN_LEFT_BLOCKS * self.block_bytes).max(reserve_bytes / 2) {
                // What was borrowed is taken back as it comes free.
                _ if self.state == State::Lent => (
                    held_bytes.max(needs.free_bytes.saturating_sub(self.block_bytes)).min(wanted_bytes),
                    lowest_bytes,
                ),
                true if (wanted_bytes..=wanted_bytes + 2 * slack).contains(&held_bytes) => {
                    (held_bytes, left_bytes)
                }
                true => (wanted_bytes + slack, left_bytes),
                false => (held_bytes.min(wanted_bytes), left_bytes),
            };
        (if needs.is_starting { next_bytes.max(held_bytes) } else { next_bytes }, left_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// For each look at a disk with so many MiB left and so many for compactions, and perhaps a removal: whether the room
    /// is kept from the server's own writes, and whether workers' writes are taken.
    fn follow<const N: usize>(looks: [(u64, u64, bool); N]) -> [(bool, bool); N] {
        let (mut room, mut held_bytes) = (HeldRoom::new(8 * MIB, MIB as usize), 0);
        looks.map(|(left_mib, compaction_mib, has_removal)| {
            let (free_bytes, compaction_bytes) = (left_mib * MIB + MIB + MIB / 2, compaction_mib * MIB);
            let needs = DiskNeeds { free_bytes, compaction_bytes, has_removal, ..DiskNeeds::default() };
            let left_bytes;
            (held_bytes, left_bytes) = room.adjust(held_bytes, needs);
            assert!(left_bytes > 8 * MIB || held_bytes == MIB + MIB / 2, "all of it stays held");
            (held_bytes > MIB && !room.is_lent(), left_bytes > 8 * MIB)
        })
    }

    const WRITABLE: (bool, bool) = (true, true);
    const FULL: (bool, bool) = (true, false);
    const LENT: (bool, bool) = (false, false);

    #[test]
    fn the_room_is_lent_from_a_removal_until_writes_are_taken_again() {
        // A compaction starts only if all that it will write is free.
        let looks = [(5, 0, false), (5, 0, true), (2, 0, false), (8, 0, false), (9, 0, false), (5, 0, false)];
        assert_eq!(follow(looks), [FULL, LENT, LENT, LENT, WRITABLE, FULL]);
    }

    #[test]
    fn a_start_keeps_the_room_that_it_finds_and_may_use_it_on_a_full_disk() {
        let mut room = HeldRoom::new(8 * MIB, MIB as usize);
        let starting = DiskNeeds { free_bytes: 50 * MIB, is_starting: true, ..DiskNeeds::default() };
        assert_eq!((room.adjust(50 * MIB, starting).0, room.is_lent()), (50 * MIB, true));
        let loaded = DiskNeeds { unsaved_bytes: 49 * MIB, is_starting: false, ..starting };
        assert_eq!((room.adjust(50 * MIB, loaded), room.is_lent()), ((50 * MIB, 0), true));
        room.adjust(50 * MIB, DiskNeeds { free_bytes: 100 * MIB, ..loaded });
        assert!(!room.is_lent());
    }

    #[test]
    fn writes_are_not_taken_while_the_removals_compactions_could_fill_the_disk_again() {
        let looks = [(5, 0, true), (20, 16, false), (4, 16, false), (25, 16, false), (0, 16, false)];
        assert_eq!(follow(looks), [LENT, LENT, LENT, WRITABLE, FULL]);
    }

    #[test]
    fn a_removal_from_a_disk_that_is_not_full_stops_no_writes_and_gets_the_room_if_it_fills_that() {
        assert_eq!(follow([(9, 16, true), (4, 16, false), (9, 0, false)]), [WRITABLE, LENT, WRITABLE]);
        assert_eq!(follow([(9, 16, true), (9, 0, false), (0, 16, false)]), [WRITABLE, WRITABLE, FULL]);
    }
}
