//! The bound on the connections of workers and operators. Other nodes' are never refused.
//!
//! A trainer's lasting connection is refused at the bound, since those who train should go on. Part of the room is
//! kept from those, for connections that make calls. Of these the oldest gives way, since every call can be repeated,
//! and so idle ones keep nobody out.

use std::collections::BTreeMap;
use std::sync::Arc;

use embank_link::Link;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Lasting connections leave this fraction of the room to the others.
const CALLS_SHARE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Use {
    Lasting,
    WorkersCalls,
    OperatorsCalls,
}

impl Use {
    pub fn calls_of(link: &Link) -> Self {
        if link.permit.access == embank_wire::Access::Operator {
            Self::OperatorsCalls
        } else {
            Self::WorkersCalls
        }
    }
}

#[derive(Clone)]
pub(crate) struct ConnectionSlots(Arc<Mutex<Occupancy>>);

#[derive(Default)]
struct Occupancy {
    room: usize,
    /// For each [`Use`], in order of arrival.
    by_use: [BTreeMap<u64, Arc<Notify>>; 3],
    last_number: u64,
    /// Includes those who have been told to leave.
    open: usize,
}

/// A connection's place. Drop it after the connection.
pub(crate) struct ConnectionSlot {
    slots: ConnectionSlots,
    number: u64,
    must_leave: Arc<Notify>,
}

impl ConnectionSlots {
    pub fn new(room: usize) -> Self {
        Self(Arc::new(Mutex::new(Occupancy { room, ..Occupancy::default() })))
    }

    /// Only a lasting connection can be refused.
    pub fn take(&self, usage: Use) -> Option<ConnectionSlot> {
        let mut occupancy = self.0.lock();
        if usage == Use::Lasting && !occupancy.has_lasting_room() {
            return None;
        }
        (occupancy.last_number, occupancy.open) = (occupancy.last_number + 1, occupancy.open + 1);
        let (number, must_leave) = (occupancy.last_number, Arc::new(Notify::new()));
        occupancy.by_use[usage as usize].insert(number, must_leave.clone());
        occupancy.shed();
        Some(ConnectionSlot { slots: self.clone(), number, must_leave })
    }

    /// If that is less than before, the newest lasting connections may have to leave too.
    pub fn set_room(&self, room: usize) {
        let mut occupancy = self.0.lock();
        occupancy.room = room;
        occupancy.shed();
    }

    /// Whether those who had to leave are gone.
    pub fn is_within_room(&self) -> bool {
        let occupancy = self.0.lock();
        occupancy.open <= occupancy.room
    }
}

impl Occupancy {
    fn lasting_room(&self) -> usize {
        self.room - self.room.div_ceil(CALLS_SHARE)
    }

    fn has_lasting_room(&self) -> bool {
        self.by_use[Use::Lasting as usize].len() < self.lasting_room()
    }

    fn shed(&mut self) {
        let lasting_room = self.lasting_room();
        let [lasting, workers, operators] = &mut self.by_use;
        while lasting.len() > lasting_room || lasting.len() + workers.len() + operators.len() > self.room {
            let leaving = match lasting.len() > lasting_room {
                true => lasting.pop_last(),
                false if workers.len() >= operators.len() => workers.pop_first(),
                false => operators.pop_first(),
            };
            leaving.expect("there are too many").1.notify_one();
        }
    }
}

impl ConnectionSlot {
    /// Runs `serve`, unless the connection has to give way first.
    pub async fn while_held<T>(&self, serve: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            ended = serve => Some(ended),
            () = self.must_leave.notified() => None,
        }
    }

    /// Turns a connection for calls into a lasting one, if there is room for that.
    pub fn make_lasting(&self) -> bool {
        let mut occupancy = self.slots.0.lock();
        if !occupancy.has_lasting_room() {
            return false;
        }
        let held = occupancy.by_use.iter_mut().find_map(|slots| slots.remove(&self.number));
        held.map(|it| occupancy.by_use[Use::Lasting as usize].insert(self.number, it)).is_some()
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        let mut occupancy = self.slots.0.lock();
        occupancy.open -= 1;
        occupancy.by_use.iter_mut().for_each(|slots| _ = slots.remove(&self.number));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(slots: &ConnectionSlots, usage: Use, count: usize) -> Vec<ConnectionSlot> {
        (0..count).filter_map(|_| slots.take(usage)).collect()
    }

    fn held(slots: &[ConnectionSlot]) -> Vec<bool> {
        let is_held =
            |it: &ConnectionSlot| it.slots.0.lock().by_use.iter().any(|all| all.contains_key(&it.number));
        slots.iter().map(is_held).collect()
    }

    #[test]
    fn workers_neither_drop_a_trainer_nor_keep_an_operator_out() {
        let slots = ConnectionSlots::new(32);
        let (trainers, operator) = (take(&slots, Use::Lasting, 100), take(&slots, Use::OperatorsCalls, 1));
        let callers = take(&slots, Use::WorkersCalls, 5);
        assert_eq!((held(&trainers), held(&operator)), (vec![true; 28], vec![true]));
        assert_eq!(held(&callers), [false, false, true, true, true]);
        assert!(!callers[4].make_lasting());
        drop(trainers);
        assert!(callers[4].make_lasting() && !callers[0].make_lasting());
    }

    #[tokio::test]
    async fn the_newest_trainers_leave_when_the_room_shrinks() {
        let slots = ConnectionSlots::new(32);
        let mut trainers = take(&slots, Use::Lasting, 5);
        slots.set_room(4);
        assert_eq!(held(&trainers), [true, true, true, false, false]);
        assert_eq!(trainers[3].while_held(std::future::pending::<()>()).await, None);
        assert!(!slots.is_within_room());
        trainers.truncate(3);
        assert!(slots.is_within_room());
    }
}
