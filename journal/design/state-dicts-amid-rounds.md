# An optimizer's state dict amid a job's rounds

Today's rule is in [the last section](#what-replaced-it-provisional-moments).

## The problem

`test_nor_after_any_other_training[a job of its name]` failed once in CI: a stale optimizer state dict loaded, and the next step did not raise.
The first guess was the job's identity, since another process's state dict was known to pass after as many steps of a job of the same name. That guess was wrong. The mark of the job's last step did differ.

The load then fell back on comparing moments. `step()` returns before its round lands, so the shards still showed the moment that the state dict named, and the load remembered that it fitted.
No reused name is needed for that. With the other host's step held back, a drained state dict passed after one more step too. Reading for the same cause found two more ways, and each has a test that failed first.

| The table's moment equalled the state dict's, though | What decides now |
|---|---|
| The loader's last round had not landed | The check first waits for that round, as a read does |
| It had landed, but the hosts held all its gradients, so no row had changed | While the job is undrained, the shards' counts of steps must be equal too |
| The saver's last round had not landed, so the state dict named the rows from before that step | A state dict that was taken while its host had unacknowledged updates never fits by its moment alone |

## The rule

A table's state is its moment together with the steps that have been handed over. A moment stands for the state only if no step is missing from it, at the save and at the load.
Otherwise the state dict fits only at the step that it names, or with a checkpoint that names it.

## Naming a step

A job that an optimizer declares has a random name, so its steps never repeat. The program may give its own jobs one name. So before an optimizer's first step in such a job, each trainer asks the shards
how many steps its tables have had. No round closes without every host, so all get the same counts, and the counts only rise. A step's name is that sum and its number in the job.
The counts also bound how many steps the table can have had since, which shows a later job of that name in which this process took no part. The process's own count of earlier jobs' steps is gone.

## The options

Only the last was built. The others were checked by reading.

| Option | What fails |
|---|---|
| `state_dict()` waits for the round | It would block, or raise, in the handler that saves after a peer has died |
| Any undrained step makes a state dict stale | With two optimizers in one job, one's step would refuse the other's state dict |
| An undrained state dict never fits by its moment | A job that flushes on all ranks, and does not drain, could no longer restart from one |
| A random name for each declaration | Hosts of a declared job have no channel but the shards, so rank 1 could not load rank 0's state dict |
| The shards keep each host's random name from its rounds | Exact, but every part of every round would carry it, and the stored format would change |
| Ask for the counts in `Client.job` | Native jobs would pay a call to every shard, and could not be declared during an outage |
| **Ask before an optimizer's first step** | See the limits |

## Limits

These come from reading, and have no test.

- Two jobs of one name begin at the same counts if the first left no step on any table: all its steps were empty, or it died in its first round.
- A later job of that name in other processes goes unnoticed if it takes no more steps on a table than this process's job took without gradients for it.
- A host knows only of its own unacknowledged updates. If it has none, its state dict may name the rows from before another host's last step.

## The attack

A model that had not written it tried these on real servers.

- **One broke.** A state dict from the step just after a checkpoint, taken before its round had landed, has the checkpoint's own moment. So it loaded after a restore of that checkpoint, and nothing raised.
  A checkpoint now vouches for such a state dict only if it lists its step too. Lightning's checkpoints do, since they take the state dict first.
- **These held:** Lightning's order on two hosts with a restart in new processes, with the load before the restore and after it; and a job of one name that takes the same step again after a restore.
- **Left, from reading:** a checkpoint lists the bare moment of an undrained state dict too, so one from the step before that can pass. Checkpoints of 0.4 list nothing else.

No test had been changed. The new ones passed 8 times each with their threads held back at random.

## What replaced it: provisional moments

Everything above describes the mechanism up to commit `0bfd1cd0`, which had been patched three times. Its four leftovers were then reproduced, in `tests/pytorch/test_undrained_state_dicts.py`.

| A stale state dict loaded in silence after | Optimizer | Copy of a large table |
|---|---|---|
| A job of the same name followed one whose steps had no gradients | Yes | Not tried |
| The same, in another client | Yes | Not tried |
| A restore of the checkpoint from before a step for which only the other host had gradients | Yes | Yes |
| A restore of the next step's checkpoint, which listed the bare moment of an undrained state dict | Yes | Yes |

The model's state dict had never been part of the patches. All of them tried to work out, from counts, what the moment would be once the gradients had landed. No trainer can know that.

**The rule: a table whose job has undrained steps is at no moment.** It gets a provisional one, with a random name, which equals no other. That holds for whoever asks, so for models and optimizers, and at the save and at the load.
A state dict with such a moment loads only with a checkpoint that lists it, as one does that the job takes before its next step. That is Lightning's order. Otherwise the error says to drain.
The rule counts no rounds and no steps, so it will hold when a shard logs one round for several steps. The names of steps, the call before a job's first step, the wait in `load_state_dict` and the label `ahead` are gone.

- After a close there is no drain to ask for, so the shards say whether a living host of that job still holds gradients, as they do for [saves](one-gate-for-saves.md).
- A table that has been frozen under every optimizer, and that the job has not updated, has no steps to lack. So a loop that keeps its best dense weights needs no drain.
- A step forgets the listed names of all its optimizer's tables. It used to forget only those for which this rank had gradients.

**The price** is two refusals of right programs, each with its remedy. An undrained state dict no longer loads in the same process without a checkpoint, and a drained one needs another drain after steps on the job's other tables.
In 0.4 the first passed only if no gradient happened to land in between. Keeping it would need the shards' record of other writers again, which is where two of the four faults were.

With `members` nothing changes: those jobs never come to rest, and heal without the tables' state. A worker outside the job can still write between a state dict and the checkpoint that lists it, as it can during any save.

## The attack on provisional moments

A model that had not written the rule ran programs of 0.4's guides on two hosts, under both releases. It found no wrong answer, and two needless refusals, each of which now has a test.

- **A load into a table that had had no gradient,** amid undrained steps on other tables, raised that another program had trained it. Release 0.4 loads it.
  A provisional moment never counts as untrained, and the ranks judged before their drain. They now judge after it, as the trainers of a declared job already did.
- **A state dict from right after `save_tables`, in a declared free-running job,** did not load with that checkpoint. That is the documented order, and the error came only at the restore.
  The save flushes such a job and does not drain it, so the moment stayed provisional, and was named too late to be listed. For a job that runs freely the two deliver the same, so the save's flush now counts.

What held: Lightning's order of calls in an optimizer's own job, synchronous or free-running; a copy that shares the rows, through a save and both kinds of resume; and a state dict from right after `save`.
One refusal remains, from reading only: loading other rows amid undrained steps into a table that was frozen before its first gradient, but after its optimizer was made. The error names a remedy.

The changed tests are as strict as before, given the rule. Those that pinned a load now pin its refusal, and then train on after the remedy. With the new tests they make 34 cases, and each passed 50 runs with threads held back at random.
