# `make chaos` refuted promise 5 when a trainer started late

## How it showed

In seed 92003, on a busy machine, one of a host's two trainers started 5.6 s after the other. The first one's step 0 reached the table 0.3 s after
the second had handed its part over. With a `flush_interval` of 1 s, the audit called that late 133 times.

## The cause

The rule counted from each trainer's own `step`. But a step that only some of a host's trainers have handed over cannot be sent without splitting it,
which [the guarantees](../../../docs/reference/guarantees.md) list as not promised. So the rule asked for what promise 10 forbids.

## The fix

The time counts from the start of the host's last trainer, if that is later. The limit is the same, and so is the verdict on any update that was made after that start.
This is narrower than the documented exception on purpose. A trainer that has started is held up only by a fault, which the rule already allows for,
or by embank. To count from the last trainer's `step` would have excused the latter.

## The test

Four stories in `testing/audit/tests/test_job_rules.py`, from `_a_late_starter` on. The old rule convicts three of their lawful halves. Both rules convict all
four wrong halves: a step that is held too long after that start, or with no late start, or for another host, or for an onlooker.
