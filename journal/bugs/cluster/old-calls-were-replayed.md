# A coordinator carried out old commands when it reached etcd

## How it showed

A drain that had been undone began again by itself. In the same way an attempt to open a table that was held up on its way undid a later
change of retention, or brought back a dropped table.

## The cause

A coordinator that waited for etcd queued connections and read them later. More generally, nothing told a call whose caller had moved on
from a new one.

## The fix

While it waits it hangs up. A call whose caller has gone is dropped, as is one that is 15 s old. And the map records the last revision in
which a caller amended anything: a change is refused if that is newer than the call's connection. A caller that is still there asks again.

That left a gap: a later call that confirms the old setting writes nothing, so it did not shut out an earlier change that was still on its way.
A write for each such call would have every trainer that starts change the map, and none could start while etcd is full. So the rare side pays. A change
of settings, a drop, a drain or a `forget` first notes an intent in the map, and is made only when its caller asks again after that. A call that confirms
the old state removes the intent, and writes only if there is one. A late first message then leaves only an intent, and a late second one finds none.

An intent that nobody took up stayed for good, so in an outage of the store days later no trainer could open that table. The leader now drops it after 30 s.

One from the last 30 s before the store went still blocked the calls that would remove it, so trainers could not declare that table. Ignoring it would have been worse: any coordinator
might have made the second write. An intent now names the coordinator that noted it, and only that run takes it up. So that one knows whether it has tried, and if not it withdraws
the intent in its memory and confirms the old state. A late second message then only notes a new intent. The same works while etcd is full.

Two cases remain, and nothing can be done about them: the second write was sent and not answered, or the coordinator that may have sent it is gone. The survivors then see just what they
would if the change were stored. They would confirm that a table keeps its rows for ever, and those would expire once etcd is back.

## What it cost

A new field in the map. Of two changes at the same moment, one takes a second attempt. Those changes take two writes and two round trips.
A call that confirms the old state waits up to 0.25 s for a change that is under way, and needs the store or the coordinator of one that was left unfinished in the 30 s before the store went.

## The test

`test_a_coordinator_that_waited_for_etcd_replays_no_old_call` and `test_an_attempt_that_arrives_late_undoes_no_later_change` in
`tests/cluster/test_control_calls.py`. `a_late_duplicate_undoes_no_later_change` in `testing/sim/tests/operator.rs`, and the `operator`
mode.
`test_a_late_change_does_not_outlive_a_call_that_takes_it_back`, and
`a_change_is_not_made_after_a_later_call_has_confirmed_the_old_state` in `crates/placement/tests/decisions.rs`.
`a_drop_that_was_given_up_does_not_make_later_opens_need_the_store`, in the same file.
So is `without_the_store_the_old_state_is_confirmed_only_if_no_change_can_have_been_stored_or_yet_be`.
`test_a_table_opens_without_etcd_though_a_change_of_it_was_given_up` shows that on real processes.
`a_table_is_declared_without_the_store_though_a_change_of_it_died_with_its_coordinator` shows what remains, and is expected to fail.
