# A test of expiry met one lost row too few

`a_host_that_is_waited_for_loses_no_row_and_gets_no_alarm_and_any_other_is_told` checks every promise on random seeds, and then demands that at least 30 updates lost their rows, so that it has shown something.
After the new rules, its 200 seeds kept every promise, and 29 updates lost their rows. Those came from only 9 seeds, so any change of the schedule moves the count by several.

The test now runs the same 200 seeds and 100 more, which have 52 such updates, in 18 seeds. I did not find which change moved the count.

At first I kept the floors. A second reader saw that they are sums, so each had fallen by a third for a seed, and that the staged runs' floor could now be met without them.
The floors are now half as high again, and the staged runs have their own.
