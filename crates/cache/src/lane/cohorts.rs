//! The packs whose rows a lane holds on to, from their announcement or lookup until their step.

use std::collections::BTreeMap;
use std::sync::Arc;

use embank_rows::number;

use crate::batch::{BatchId, Pack};

number! {
    /// Counts a lane's cohorts.
    CohortId(u64)
}

/// Packs whose rows are [joined](super::joint::Joint) and held on to together: those that a job's trainers have announced
/// for one step, or else one alone. A lane's shards share it, so that they need not count references with other lanes.
pub(crate) struct Cohort {
    pub id: CohortId,
    /// In order of rank.
    pub packs: Vec<Arc<Pack>>,
}

#[derive(Default)]
pub(super) struct Cohorts {
    /// For each pack that is not released: its cohort, and its number in that.
    members: BTreeMap<BatchId, (Arc<Cohort>, usize)>,
    last_id: CohortId,
}

impl Cohorts {
    /// A pack's cohort and its number there.
    pub fn get(&self, pack: BatchId) -> Option<(Arc<Cohort>, usize)> {
        self.members.get(&pack).cloned()
    }

    /// The same, but if it has none, it gets one of its own.
    pub fn of(&mut self, pack: &Arc<Pack>) -> (Arc<Cohort>, usize) {
        self.get(pack.id).unwrap_or_else(|| (self.add(vec![pack.clone()]), 0))
    }

    /// The cohorts of these `packs`. Those that have none get one together.
    pub fn of_all<'a>(&mut self, packs: impl Iterator<Item = &'a Arc<Pack>>) -> Vec<Arc<Cohort>> {
        let (known, new): (Vec<_>, Vec<_>) = packs.cloned().partition(|it| self.members.contains_key(&it.id));
        let mut cohorts = Vec::from_iter(known.iter().map(|pack| self.of(pack).0));
        if !new.is_empty() {
            cohorts.push(self.add(new));
        }
        cohorts
    }

    /// One that is not held on to.
    pub fn passing(&mut self, packs: Vec<Arc<Pack>>) -> Arc<Cohort> {
        self.last_id = self.last_id.next();
        Arc::new(Cohort { id: self.last_id, packs })
    }

    /// Returns the cohorts that have no other packs left.
    pub fn release(&mut self, packs: &[BatchId]) -> Vec<Arc<Cohort>> {
        let mut ended = Vec::from_iter(packs.iter().filter_map(|id| Some(self.members.remove(id)?.0)));
        ended.sort_by_key(|it| it.id);
        ended.dedup_by_key(|it| it.id);
        ended.retain(|it| it.packs.iter().all(|pack| !self.members.contains_key(&pack.id)));
        ended
    }

    fn add(&mut self, packs: Vec<Arc<Pack>>) -> Arc<Cohort> {
        let cohort = self.passing(packs);
        self.members.extend(cohort.packs.iter().enumerate().map(|(i, it)| (it.id, (cohort.clone(), i))));
        cohort
    }
}
