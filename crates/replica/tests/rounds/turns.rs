//! A deletion needs a moment at which all that is logged is applied. It, sweeps and rounds must not starve each other.
//! Nor must the writes that wait for an eviction.

use std::time::Duration;

use embank_rows::RowId;
use embank_shard::{LogEntry, WriterState};
use embank_wire::{JobId, Part, Push, PushedRow};

use crate::{Cluster, Host, SPEC, gradients};

impl Cluster {
    /// The stalled disks do what has been asked of them so far, which takes 10 ms.
    pub fn let_disks_catch_up(&mut self) {
        self.wait(Duration::from_millis(10));
        for (at, command) in self.stalled_disk.replace(Vec::new()).unwrap() {
            self.run_on_disk(at, command);
        }
        self.settle();
    }

    fn begin_deletion(&mut self, id: u64) {
        let (now, entry) = (self.now, LogEntry::Delete(self.deletion(id)));
        self.replica().submit(now, id, entry);
        self.settle();
    }
}

/// Lets the disks go on until a deletion is answered, while `others` make more work, and returns how many syncs that took.
fn syncs_of_a_deletion(cluster: &mut Cluster, mut others: impl FnMut(&mut Cluster)) -> usize {
    cluster.begin_deletion(1);
    let is_answered = |_: &usize| {
        others(cluster);
        cluster.let_disks_catch_up();
        !cluster.submitted.is_empty()
    };
    let syncs = (1..100).find(is_answered).expect("it is never answered");
    assert_eq!(cluster.submitted, [Ok(())]);
    syncs
}

/// Rounds of a free-running job of one host, each of which is due as soon as it comes.
fn rounds(cluster: &mut Cluster, job: u64) -> impl FnMut(&mut Cluster) + use<> {
    let ([host], mut sequence) = (cluster.job(job), 0);
    move |cluster| {
        sequence += 1;
        cluster.push(host, host.part(sequence, sequence, Part::Free, 1.0));
    }
}

#[test]
fn a_deletion_is_not_starved_by_rounds() {
    let mut cluster = Cluster::new();
    let mut step = rounds(&mut cluster, 1);
    cluster.stalled_disk = Some(Vec::new());
    step(&mut cluster);
    assert!(syncs_of_a_deletion(&mut cluster, step) <= 4);
}

#[test]
fn deletions_that_follow_each_other_starve_neither_rounds_nor_an_eviction() {
    let mut cluster = Cluster::new();
    cluster.update(100..1100, 1);
    let mut step = rounds(&mut cluster, 1);
    cluster.set_retention(None, Some(100));
    cluster.stalled_disk = Some(Vec::new());
    cluster.begin_deletion(1);
    for id in 2..500 {
        if id < 20 {
            step(&mut cluster);
        }
        (0..2).for_each(|copy| cluster.begin_deletion(2 * id + copy));
        cluster.let_disks_catch_up();
    }
    assert_eq!(cluster.updates(), 1000 + 18);
    assert!(cluster.rows() <= 100 && cluster.submitted.len() > 100);
}

#[test]
fn a_job_that_floods_a_bounded_table_starves_no_other_job_or_worker() {
    let mut cluster = Cluster::new();
    cluster.set_retention(None, Some(1000));
    cluster.update(0..1, 1);
    cluster.wait(Duration::from_secs(3));
    let ([flooder], [other], plain) = (cluster.job(1), cluster.job(2), cluster.open(JobId(0), 0, 1));
    let applied = |cluster: &Cluster, host: Host| match cluster.shard().writer(host.writer) {
        WriterState::Open { applied } => applied.0,
        state => panic!("{state:?}"),
    };
    let flood = |cluster: &mut Cluster, sequence: u64| {
        let mut rows = gradients(&SPEC);
        let ids = (0..70_000).map(|it| RowId(sequence * 100_000 + it));
        ids.for_each(|id| rows.add(PushedRow { id, updates: 1, occurrences: 1 }, &[1.0], 0));
        let mut push = flooder.part(sequence, sequence, Part::Free, 1.0);
        push.rows = rows.finish();
        cluster.push(flooder, push);
    };
    cluster.stalled_disk = Some(Vec::new());
    flood(&mut cluster, 1);
    cluster.push(other, other.part(1, 1, Part::Free, 1.0));
    cluster.push(plain, Push { tag: None, ..plain.part(1, 1, Part::Free, 1.0) });
    for sequence in 2..=4 {
        flood(&mut cluster, sequence);
        let is_applied = |_| {
            cluster.let_disks_catch_up();
            applied(&cluster, flooder) >= sequence - 1
        };
        assert!((0..100).any(is_applied), "the flood is stuck");
    }
    assert_eq!([other, plain].map(|host| applied(&cluster, host)), [1, 1]);
}
