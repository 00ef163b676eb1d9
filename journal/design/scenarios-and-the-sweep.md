# Checking the PyTorch layer against PyTorch itself

**The problem.** The layer's tests mostly pinned what its author expected, such as a certain refusal. They passed while, of 284 scripts that
were chosen to find trouble, 63 trained wrongly and 17 raised only after harm. We needed a check that knows nothing of the layer's design.

| Option | Outcome |
|---|---|
| Each script "matches or raises", like the twin test's habits | Kept for the habits. But what works can start to raise unnoticed, and an error after harm is hard to tell from one before it |
| **Pin each script's outcome:** it matches, or raises a named error before any weight moves | Chosen. A difference or a late error needs a mark, so the marks list the layer's limits |
| New processes for each script on several ranks | Starting them takes seconds, and most scripts a fraction of one. So the ranks stay up, and are replaced after a failure |

Each script runs on a plain and on a converted model, with small and with large tables, or on two ranks and on three hosts. The rows are
read through another client, so the layer under test has no say. The sweep makes about 3,900 calls of PyTorch's functions on each of five
kinds of weight and gradient. Both checks have a test with planted faults. Together they take about two minutes on three cores.

## What they found in the new layer

The 284 scripts had shaped its prototype, and found little. New variants of everyday loops found silent differences:

| The script | What went wrong |
|---|---|
| Add noise or another pass after `scaler.unscale_(dense)` | The sum forgot that it was unscaled, and the rows' gradient was unscaled twice |
| Make `.grad` a view of one flat buffer | The first step put another tensor in its place, and the buffer no longer counted |
| `kept = p.data; p.data = average; ...; p.data = kept` | Assigning `.data` was a load, so `kept` followed it and the trained rows were lost |

The last two have one cause, and it is the sweep's blind spot: it compares values after one call, and cannot see that PyTorch would go on
sharing some memory, or stop sharing it.

**A wrong script of our own.** One let its ranks load different rows at the same time, only to give them unequal histories. That now raises
`Conflict` in about one run of four, which is right, so its ranks load in turn.
