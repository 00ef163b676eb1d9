# One trainer's early call dated its host's step on every shard

**How it showed.** Seed 1300000126 of `watermarks` counted 7 overtaken updates where the checker allowed 5. One trainer handed over an empty step.
The other two waited 2 s for their rows, and then made their updates, which counted as 2 s old. After a silence of a minute or more, that false alarm ended the job.

**Cause.** To save orders to the lanes, the calls of one step shared the first one's date, whether or not that call had an update for the shard.

**Fix.** A shard's date is that of the first call with updates for it. A real batch touches every shard, so a step still takes one order.
Leaving out only empty calls would have passed the seed, and left the same bug for a call with rows elsewhere.

**What remains.** A push has the date of its oldest update. So if one trainer's update was really overtaken, those beside it count too.

**Tests.** `an_update_is_not_dated_by_an_earlier_call_that_had_none_for_its_shard` fails without the fix. The seed is kept, though the fix changes its course.
