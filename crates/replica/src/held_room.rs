//! How much room a server holds on the disk that its replicas share, and when it gives that up.
//!
//! The room is there so that rows can be removed even after something else has taken the rest of the disk. A drop has to
//! be stored and logged, and its table's log goes only once the other tables' rows in it are saved. So the room grows
//! with the rows that the disk has yet to take, and shrinks as it takes them.
//!
//! Room that is given up is anyone's. So it is given up only for a removal on a full disk, and only once for each: writes
//! resume when the removal's own work can no longer fill the disk, and whatever fills it after that finds the room held.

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
}

/// Decides how much room to hold. The driver holds it.
#[derive(Debug)]
pub struct HeldRoom {
    reserve_bytes: u64,
    block_bytes: u64,
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Held,
    /// Rows are being removed from a disk that is not full, but that their compactions may fill.
    AtRisk,
    /// Rows are being removed from a disk that is full, or has been meanwhile. Writes are refused.
    GivenUp,
}

impl HeldRoom {
    /// For a server that refuses writes unless more than `reserve_bytes` are left, and saves rows in blocks of this size.
    pub fn new(reserve_bytes: u64, block_bytes: usize) -> Self {
        Self { reserve_bytes, block_bytes: block_bytes as u64, state: State::Held }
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
        self.state = match self.state {
            _ if lowest_bytes > reserve_bytes => State::Held,
            State::Held if !needs.has_removal => State::Held,
            State::Held | State::AtRisk if left_bytes > reserve_bytes => State::AtRisk,
            _ => State::GivenUp,
        };
        // So that a disk with room to spare sees few changes.
        let slack = (left_bytes.saturating_sub(reserve_bytes) / 8).min(wanted_bytes / 4);
        match left_bytes >= (MIN_LEFT_BLOCKS * self.block_bytes).max(reserve_bytes / 2) {
            _ if self.state == State::GivenUp => (0, lowest_bytes),
            true if (wanted_bytes..=wanted_bytes + 2 * slack).contains(&held_bytes) => {
                (held_bytes, left_bytes)
            }
            true => (wanted_bytes + slack, left_bytes),
            false => (held_bytes.min(wanted_bytes), left_bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// For each look at a disk with so many MiB left and so many for compactions, and perhaps a removal: whether the room
    /// is held, and whether writes are taken.
    fn follow<const N: usize>(looks: [(u64, u64, bool); N]) -> [(bool, bool); N] {
        let (mut room, mut held_bytes) = (HeldRoom::new(8 * MIB, MIB as usize), 0);
        looks.map(|(left_mib, compaction_mib, has_removal)| {
            let (free_bytes, compaction_bytes) = (left_mib * MIB + MIB + MIB / 2, compaction_mib * MIB);
            let needs = DiskNeeds { free_bytes, compaction_bytes, has_removal, ..DiskNeeds::default() };
            let left_bytes;
            (held_bytes, left_bytes) = room.adjust(held_bytes, needs);
            assert!(left_bytes > 8 * MIB || [0, MIB + MIB / 2].contains(&held_bytes), "all or nothing");
            (held_bytes > MIB, left_bytes > 8 * MIB)
        })
    }

    const WRITABLE: (bool, bool) = (true, true);
    const FULL: (bool, bool) = (true, false);
    const GIVEN_UP: (bool, bool) = (false, false);

    #[test]
    fn the_room_is_given_up_from_a_removal_until_writes_are_taken_again() {
        // A compaction starts only if all that it will write is free.
        let looks = [(5, 0, false), (5, 0, true), (2, 0, false), (8, 0, false), (9, 0, false), (5, 0, false)];
        assert_eq!(follow(looks), [FULL, GIVEN_UP, GIVEN_UP, GIVEN_UP, WRITABLE, FULL]);
    }

    #[test]
    fn writes_are_not_taken_while_the_removals_compactions_could_fill_the_disk_again() {
        let looks = [(5, 0, true), (20, 16, false), (4, 16, false), (25, 16, false), (0, 16, false)];
        assert_eq!(follow(looks), [GIVEN_UP, GIVEN_UP, GIVEN_UP, WRITABLE, FULL]);
    }

    #[test]
    fn a_removal_from_a_disk_that_is_not_full_stops_no_writes_and_gets_the_room_if_it_fills_that() {
        assert_eq!(follow([(9, 16, true), (4, 16, false), (9, 0, false)]), [WRITABLE, GIVEN_UP, WRITABLE]);
        assert_eq!(follow([(9, 16, true), (9, 0, false), (0, 16, false)]), [WRITABLE, WRITABLE, FULL]);
    }
}
