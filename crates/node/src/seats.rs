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
pub(crate) struct Seats(Arc<Mutex<Seated>>);

#[derive(Default)]
struct Seated {
    room: usize,
    /// For each [`Use`], in order of arrival.
    by_use: [BTreeMap<u64, Arc<Notify>>; 3],
    last_number: u64,
    /// Includes those who have been told to leave.
    open: usize,
}

/// A connection's place. Drop it after the connection.
pub(crate) struct Seat {
    seats: Seats,
    number: u64,
    must_leave: Arc<Notify>,
}

impl Seats {
    pub fn new(room: usize) -> Self {
        Self(Arc::new(Mutex::new(Seated { room, ..Seated::default() })))
    }

    /// Only a lasting connection can be refused.
    pub fn take(&self, usage: Use) -> Option<Seat> {
        let mut seated = self.0.lock();
        if usage == Use::Lasting && !seated.has_lasting_room() {
            return None;
        }
        (seated.last_number, seated.open) = (seated.last_number + 1, seated.open + 1);
        let (number, must_leave) = (seated.last_number, Arc::new(Notify::new()));
        seated.by_use[usage as usize].insert(number, must_leave.clone());
        seated.shed();
        Some(Seat { seats: self.clone(), number, must_leave })
    }

    /// If that is less than before, the newest lasting connections may have to leave too.
    pub fn set_room(&self, room: usize) {
        let mut seated = self.0.lock();
        seated.room = room;
        seated.shed();
    }

    /// Whether those who had to leave are gone.
    pub fn is_within_room(&self) -> bool {
        let seated = self.0.lock();
        seated.open <= seated.room
    }
}

impl Seated {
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

impl Seat {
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
        let mut seated = self.seats.0.lock();
        if !seated.has_lasting_room() {
            return false;
        }
        let held = seated.by_use.iter_mut().find_map(|seats| seats.remove(&self.number));
        held.map(|it| seated.by_use[Use::Lasting as usize].insert(self.number, it)).is_some()
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut seated = self.seats.0.lock();
        seated.open -= 1;
        seated.by_use.iter_mut().for_each(|seats| _ = seats.remove(&self.number));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(seats: &Seats, usage: Use, count: usize) -> Vec<Seat> {
        (0..count).filter_map(|_| seats.take(usage)).collect()
    }

    fn held(seats: &[Seat]) -> Vec<bool> {
        let is_held = |it: &Seat| it.seats.0.lock().by_use.iter().any(|all| all.contains_key(&it.number));
        seats.iter().map(is_held).collect()
    }

    #[test]
    fn workers_neither_drop_a_trainer_nor_keep_an_operator_out() {
        let seats = Seats::new(32);
        let (trainers, operator) = (take(&seats, Use::Lasting, 100), take(&seats, Use::OperatorsCalls, 1));
        let callers = take(&seats, Use::WorkersCalls, 5);
        assert_eq!((held(&trainers), held(&operator)), (vec![true; 28], vec![true]));
        assert_eq!(held(&callers), [false, false, true, true, true]);
        assert!(!callers[4].make_lasting());
        drop(trainers);
        assert!(callers[4].make_lasting() && !callers[0].make_lasting());
    }

    #[tokio::test]
    async fn the_newest_trainers_leave_when_the_room_shrinks() {
        let seats = Seats::new(32);
        let mut trainers = take(&seats, Use::Lasting, 5);
        seats.set_room(4);
        assert_eq!(held(&trainers), [true, true, true, false, false]);
        assert_eq!(trainers[3].while_held(std::future::pending::<()>()).await, None);
        assert!(!seats.is_within_room());
        trainers.truncate(3);
        assert!(seats.is_within_room());
    }
}
