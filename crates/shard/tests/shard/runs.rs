//! The positions that a table remembers, and the fence between the attempts of a run.

use embank_wire::{Attempt, PerTable, Position, Refusal, RunId, TrainingRuns};

use super::*;

fn part_at(logged: &Logged, writer: WriterId, (run, attempt, slot): (u64, u64, u8), steps: u64) -> Push {
    let position =
        Position { run: RunId(run), attempt: Attempt(attempt), slot, counts: [steps, 0, 0, 0, 0, 0, 0] };
    Push {
        positions: [position].into(),
        ..logged.part(writer, Some(1.0), vec![block(TABLE, 1, &[(7, 1.0)])])
    }
}

fn steps(logged: &Logged, run: u64) -> (Vec<u64>, bool) {
    let (run, may_be_forgotten) = logged.shard.run(&[TABLE], RunId(run)).unwrap();
    (run.slots.iter().map(|it| it[0]).collect(), may_be_forgotten)
}

#[test]
fn a_table_keeps_each_slots_highest_position_until_enough_other_runs_have_come() {
    let mut logged = Logged::new(config(), ADAGRAD, Staleness::default());
    let writers = [logged.open(), logged.open(), logged.open()];
    let parts = writers.iter().zip([(1, 9), (1, 9), (2, 4)]);
    let parts = parts.map(|(&writer, (slot, steps))| part_at(&logged, writer, (1, 1, slot), steps)).collect();
    let round = crate::round(None, 3, parts);
    assert!(round.pushes[1].positions.is_empty());
    logged.apply(LogEntry::Round(round));
    logged.apply(LogEntry::Push(Push { tag: None, ..part_at(&logged, writers[0], (1, 1, 1), 8) }));
    assert_eq!((steps(&logged, 1), steps(&logged, 2)), ((vec![0, 9, 4], false), (vec![], false)));

    for run in 2..2 + TrainingRuns::MAX as u64 {
        logged.apply(LogEntry::Push(Push { tag: None, ..part_at(&logged, writers[0], (run, 1, 0), 1) }));
    }
    assert_eq!((steps(&logged, 1), steps(&logged, 2)), ((vec![], true), (vec![1], false)));
}

#[test]
fn only_the_earlier_attempts_of_that_run_are_refused() {
    let mut logged = Logged::new(config(), ADAGRAD, Staleness::default());
    let writer = logged.open();
    for attempt in [5, 3] {
        logged.apply(LogEntry::Supersede {
            tables: vec![TABLE],
            run: RunId(1),
            attempt: Attempt(attempt),
            forgets: false,
        });
    }
    let check = |who| logged.shard.check_claims(&part_at(&logged, writer, who, 1), &PerTable::default());
    assert_eq!(
        check((1, 4, 0)),
        Err(Refusal::Superseded { table: TABLE, run: RunId(1), attempt: Attempt(5) })
    );
    assert_eq!([(1, 5, 0), (1, 0, 0), (2, 1, 0)].map(check), [Ok(()), Ok(()), Ok(())]);
}
