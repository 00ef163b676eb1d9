//! Which of a lane's shards have something to do, and when. Shards go by their places in the lane.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use embank_wire::Time;

use super::shard::{Chore, Shard};

pub(super) struct Schedule {
    /// Those that have news. They first get to begin a step, and are then `deferred` to do the rest.
    woken: Queue,
    deferred: Queue,
    to_finish: Queue,
    to_prepare: Queue,
    /// A shard's timer moves on with every reply. Its place in the heap is corrected only once it comes to the top.
    timers: BinaryHeap<Reverse<(Time, u32)>>,
    /// For each shard, the time with which it counts in the heap.
    filed: Vec<Option<Time>>,
}

/// Has each shard at most once.
struct Queue {
    places: VecDeque<u32>,
    has: Vec<bool>,
}

impl Queue {
    fn new(shards: usize) -> Self {
        Self { places: VecDeque::new(), has: vec![false; shards] }
    }

    fn add(&mut self, place: usize) {
        if !std::mem::replace(&mut self.has[place], true) {
            self.places.push_back(place as u32);
        }
    }

    fn take(&mut self) -> Option<usize> {
        self.places.pop_front().map(|place| place as usize).inspect(|&place| self.has[place] = false)
    }
}

impl Schedule {
    pub fn new(shards: usize) -> Self {
        let [woken, deferred, to_finish, to_prepare] = [(); 4].map(|()| Queue::new(shards));
        Self { woken, deferred, to_finish, to_prepare, timers: BinaryHeap::new(), filed: vec![None; shards] }
    }

    pub fn wake(&mut self, place: usize) {
        self.woken.add(place);
    }

    pub fn wake_all(&mut self) {
        (0..self.filed.len()).for_each(|place| self.wake(place));
    }

    pub fn wake_those_due(&mut self, now: Time, shards: &[Shard]) {
        while let Some(&Reverse((_, place))) = self.timers.peek().filter(|Reverse((at, _))| *at <= now) {
            self.timers.pop();
            self.filed[place as usize] = None;
            self.wake(place as usize);
            self.correct_top(shards);
        }
    }

    pub fn defer(&mut self, place: usize) {
        self.deferred.add(place);
    }

    pub fn next_woken(&mut self) -> Option<usize> {
        self.woken.take()
    }

    pub fn next_deferred(&mut self) -> Option<usize> {
        self.deferred.take()
    }

    /// A shard that had a chore when it was last noted.
    pub fn next_with_chore(&mut self) -> Option<usize> {
        self.to_finish.take().or_else(|| self.to_prepare.take())
    }

    /// Notes the `chore` and the timer that the shard at this `place` now has.
    pub fn note(&mut self, place: usize, chore: Option<Chore>, shards: &[Shard]) {
        match chore {
            Some(Chore::Finish) => self.to_finish.add(place),
            Some(Chore::SendAhead | Chore::Prepare) => self.to_prepare.add(place),
            None => {}
        }
        if let Some(at) =
            shards[place].wakes_at.filter(|&at| self.filed[place].is_none_or(|filed| at < filed))
        {
            self.file(place, at);
        }
        self.correct_top(shards);
    }

    pub fn next_timer(&self) -> Option<Time> {
        match self.woken.places.is_empty() && self.deferred.places.is_empty() {
            true => self.timers.peek().map(|Reverse((at, _))| *at),
            false => Some(Time::default()),
        }
    }

    fn file(&mut self, place: usize, at: Time) {
        self.filed[place] = Some(at);
        self.timers.push(Reverse((at, place as u32)));
        // A timer that has moved forward leaves its later place behind.
        if self.timers.len() > 4 * self.filed.len() {
            self.timers =
                (0..).zip(&self.filed).filter_map(|(place, at)| Some(Reverse(((*at)?, place)))).collect();
        }
    }

    fn correct_top(&mut self, shards: &[Shard]) {
        while let Some(&Reverse((at, place))) = self.timers.peek() {
            let place = place as usize;
            let counts = self.filed[place] == Some(at);
            if counts && shards[place].wakes_at == Some(at) {
                return;
            }
            self.timers.pop();
            if counts {
                self.filed[place] = None;
                shards[place].wakes_at.inspect(|&at| self.file(place, at));
            }
        }
    }
}
