//! A job's tables, and the longest stride that each can bear.

use std::ops::{Deref, DerefMut};

use embank_planted::planted;
use embank_rows::{ShardSalt, TableId};
use embank_wire::{Error, Result, Stride, TableAge, TableInfo};

use super::vote::WhyOut;
use crate::call::Gradients;
use crate::config::Handle;

/// A table must have had so many steps for each step of its stride. `journal/design/hot-rows.md` has the runs behind it.
const STEPS_OF_AGE: f64 = 256.0;
/// The most that a row's first step may move it, which is `lr * sqrt(dim)`. Beyond that nearly every row would have to be hot.
const LONGEST_FIRST_STEP: f32 = 0.3;

/// A job's tables in order of id, which is the same on all hosts.
#[derive(Default)]
pub(super) struct JobTables {
    all: Vec<JobTable>,
    /// Each table's position in that order, by its handle.
    places: Vec<Option<usize>>,
}

pub(super) struct JobTable {
    pub handle: Handle,
    pub info: TableInfo,
    pub salt: ShardSalt,
    /// The table's age as the shards have last reported it, plus this trainer's steps since.
    pub age: TableAge,
    /// Which of this trainer's steps last had gradients for it, and at what rate.
    pub last_trained: Option<(u64, f32)>,
    /// Whether this trainer has dropped its copies since the job entered windows, and so must not be served the hot ones.
    pub is_evicted: bool,
    /// Whether any trainer was training it when the job entered windows. Only then can its rows be hot.
    pub is_nominated: bool,
    /// Whether its bounds left no room for leases when the job began. A drain then has no steps, whatever they are later.
    pub began_exact: bool,
}

impl JobTables {
    /// Adds a table, which may change the others' places, or takes up its new settings.
    pub fn open(&mut self, handle: Handle, info: &TableInfo) {
        match self.all.binary_search_by_key(&info.id, |it| it.info.id) {
            Ok(place) if info.revision < self.all[place].info.revision => return,
            Ok(place) => (self.all[place].handle, self.all[place].info) = (handle, info.clone()),
            Err(place) => self.all.insert(place, JobTable::new(handle, info)),
        }
        self.places.resize(self.places.len().max(handle.0 as usize + 1), None);
        for (place, table) in self.all.iter().enumerate() {
            self.places[table.handle.0 as usize] = Some(place);
        }
    }

    pub fn place_of(&self, table: Handle) -> Option<usize> {
        *self.places.get(table.0 as usize)?
    }

    #[inline]
    pub fn place_of_id(&self, table: TableId) -> Option<usize> {
        self.all.binary_search_by_key(&table, |it| it.info.id).ok()
    }

    /// Refuses gradients that the cache would refuse, before any other trainer has been given them.
    pub fn check(&self, gradients: &[Gradients]) -> Result<()> {
        Gradients::check_all(gradients, |table| {
            Ok(self.all[self.place_of(table).ok_or(Error::Closed)?].info.spec.dim)
        })
    }

    /// The rate of each table that has `gradients`.
    pub fn rates(&self, gradients: &[Gradients]) -> Vec<Option<f32>> {
        let mut rates = vec![None; self.all.len()];
        for it in gradients {
            rates[self.place_of(it.table).expect("it was checked")] = Some(it.lr);
        }
        rates
    }

    /// Takes the ages that a shard has told. A table that it leaves out has had no step.
    pub fn set_ages(&mut self, ages: &[(TableId, TableAge)]) {
        self.all.iter_mut().for_each(|it| it.age = TableAge::default());
        for &(table, age) in ages {
            if let Some(place) = self.place_of_id(table) {
                self.all[place].age = age;
            }
        }
    }

    /// The shortest stride that any table sets.
    pub fn stride(&self) -> Option<Stride> {
        self.all.iter().filter_map(|it| it.info.staleness.longest_stride()).min()
    }
}

impl Deref for JobTables {
    type Target = [JobTable];

    #[inline]
    fn deref(&self) -> &[JobTable] {
        &self.all
    }
}

impl DerefMut for JobTables {
    fn deref_mut(&mut self) -> &mut [JobTable] {
        &mut self.all
    }
}

impl JobTable {
    fn new(handle: Handle, info: &TableInfo) -> Self {
        let (age, last_trained, is_evicted, is_nominated) = Default::default();
        Self {
            handle,
            salt: info.shard_salt(),
            info: info.clone(),
            age,
            last_trained,
            is_evicted,
            is_nominated,
            began_exact: info.staleness.longest_lease(&info.spec.optimizer) == 0,
        }
    }

    /// Whether the sum of its rows' steps in a window can be added to rows that have changed meanwhile.
    pub fn can_move(&self) -> bool {
        can_move(&self.info)
    }

    /// Why it cannot be trained at this rate in windows of a `stride`, if it cannot.
    pub fn obstacle(&self, stride: Stride, lr: f32, skips_ramp: bool) -> Option<WhyOut> {
        let TableInfo { spec, staleness, .. } = &self.info;
        // A rise in the rate makes a table young again. The step that is under way counts too.
        let age = (self.age.steps as f64).min(self.age.rate_sum / f64::from(lr)).round() + 1.0;
        planted!(Bug::StrideFillsWriteBound, let staleness = &embank_wire::Staleness { write_bound: 2 * staleness.write_bound, ..*staleness });
        if staleness.longest_stride() < Some(stride) {
            Some(WhyOut::NoStride)
        } else if let Some(why) = why_never_trained(&self.info) {
            Some(why)
        } else if self.began_exact || u64::from(staleness.write_bound) < 2 * stride.steps() {
            Some(WhyOut::Bounds)
        } else if lr * (spec.dim as f32).sqrt() > LONGEST_FIRST_STEP {
            Some(WhyOut::HighRate)
        } else if !skips_ramp && age < STEPS_OF_AGE * stride.steps() as f64 {
            Some(WhyOut::Young)
        } else {
            None
        }
    }
}

/// Why a table with these settings cannot be trained in windows of any stride, if it cannot.
pub(super) fn why_never_trained(info: &TableInfo) -> Option<WhyOut> {
    if info.staleness.longest_stride().is_none() {
        Some(WhyOut::NoStride)
    } else if !can_move(info) {
        Some(WhyOut::Optimizer)
    } else {
        (info.staleness.longest_lease(&info.spec.optimizer) == 0).then_some(WhyOut::Bounds)
    }
}

fn can_move(info: &TableInfo) -> bool {
    info.spec.optimizer.is_adagrad() && !info.spec.optimizer.decays()
}
