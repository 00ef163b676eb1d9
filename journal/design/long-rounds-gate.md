# The gate for long rounds

**The problem.** In [windows](long-rounds.md) a cold row's copy lacks between m and 2m - 1 steps. The rule that elects hot rows and damps cold ones had only been simulated, with an exact wire and with hosts that knew every lease at once.
It had also failed one blind test, on visits that are spread over all hosts. The gate is a rise of at most 0.05% in held-out log loss over synchronous training at its best rate, as the mean of three seeds. The aim is 0.03%.
All rises below are in percent.

**The result.** After one change to the rule, stride 4 passes on all 15 lines that train in windows at their best rate with three seeds. Two of them miss the aim, at 0.034 and 0.045.
**It fails on short, fickle visits that are spread over all hosts,** by four times, and simulation says that milder visits fail too once a step has some 65,536 samples. We found no cure for that, so it is a known issue, and `make bench CASE=windows` fails on that line.
[A later entry](earned-stride.md) lowers the cap and sends such jobs out of windows. The file of results now has its runs, and 4d14bd55 has those below.

## The real system

`make bench CASE=windows` makes this table, and [windows_gate.csv](../../benchmarks/results/windows_gate.csv) has every run. Each job has 8 hosts of one native worker, one server with four shards and no second copy, a new table, the real ramp, stride 4 and the compact wire.
Rows have 16 floats under row-wise Adagrad, unless the line says otherwise. Runs have 2,500 to 3,125 steps, with 8 to 256 samples on a host unless the line says otherwise. All after the 1,024th are at stride 4. Every run checked that the updates applied equal those acknowledged.
Hot rows and bytes are those of the first seed's second half, counted at a private loopback with the all-reduce. The run *without windows* has the same seed and a round in every step.

| Line | Rate | Rise | Each seed | Without windows | Hot rows | Bytes a sample | Over those without | Verdict |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| MovieLens | 0.05 | +0.009 | +0.009, +0.007, +0.013 | -0.005 | 24 | 261 | 1.04 | passed |
| MovieLens, Adagrad | 0.0707 | +0.017 | -0.003, -0.005, +0.058 | -0.030 | 50 | 367 | 1.34 | passed |
| MovieLens, 64 floats | 0.0354 | +0.030 | +0.037, +0.028, +0.024 | +0.013 | 50 | 782 | 1.76 | passed |
| sessions | 0.0495 | +0.016 | -0.016, +0.013, +0.050 | +0.003 | 4,060 | 1,547 | 11.07 | passed |
| long sessions | 0.05 | +0.034 | +0.037, +0.030, +0.034 | +0.009 | 2,514 | 1,003 | 7.34 | passed |
| fickle sessions | 0.1 | +0.036 | +0.042, +0.029, +0.036 | +0.042 | 0 | 146 | 1.00 | Stays out of windows, by its rate |
| fickle sessions, default rate | 0.0625 | **+0.198** | +0.163, +0.215, +0.216 | +0.045 | 4,632 | 1,703 | 12.14 | **FAILED** |
| tutor | 0.0707 | +0.008 | +0.008, +0.008, +0.010 | +0.024 | 1,570 | 936 | 22.04 | passed |
| news | 0.07 | +0.003 | +0.003, +0.002, +0.003 | +0.001 | 454 | 309 | 2.82 | passed |
| rides | 0.025 | +0.015 | +0.012, +0.014, +0.019 | +0.023 | 290 | 274 | 2.01 | passed |
| search | 0.05 | +0.010 | +0.006, +0.010, +0.012 | -0.054 | 407 | 297 | 1.85 | passed |
| shop | 0.04 | +0.002 | +0.002, +0.001, +0.002 | -0.012 | 2,468 | 1,053 | 5.39 | passed |
| shop, 64 floats | 0.025 | +0.005 | +0.006, +0.009, +0.001 | -0.016 | 1,420 | 4,176 | 10.62 | passed |
| clicks | 0.05 | -0.007 | -0.012, -0.004, -0.006 | -0.052 | 266 | 463 | 1.46 | passed |
| visits | 0.0354 | +0.014 | +0.015, +0.005, +0.022 | +0.018 | 496 | 602 | 2.23 | passed |
| longtail | 0.005 | +0.000 | -0.002, +0.000, +0.001 | -0.002 | 34 | 3,848 | 1.05 | passed |
| crowded sessions, 16,384 samples a step | 0.0495 | +0.045 | +0.057, +0.063, +0.015 | +0.018 | 16,380 | 833 | 7.34 | passed, narrowly |
| clicks, 65,536 samples a step | 0.0354 | +0.010 | +0.010 | Not run | 6,038 | 170 | | One seed, and its rate was not searched |

The runs used 86d44bda with one spared occurrence, which is the present formula at these rates and this slack. After the later fixes to windows we repeated two, of MovieLens and `sessions`, and got the same loss to seven digits.
The best rate was sought on one other seed, in steps of 1.4, and for `crowded sessions` on the first seed. For the last line we guessed it, for lack of processor time, and a rate that is too high would flatter the damping.

Constants were chosen in the simulator, on other seeds. `long sessions`, MovieLens, `news`, `rides`, `search`, `visits` and `longtail` had no part in that. `search`, `tutor` and `longtail` have bags.
Frappe was not run: its best rate is far above the limit of `lr x sqrt(dim) <= 0.3`, so it would stay out of windows. [Another entry](windows-in-pytorch.md#the-gate) has the lines of DeepFM.

**On small jobs, windows move several times the bytes.** A hot row costs each host about 4 bytes a float in every step, whether or not that host uses it, and the replies carry it exactly in every window.
`tutor` is the extreme: a class's rows are used by one host, and all eight pay for them. This cost does not grow with the batch once the cap is reached.

## Choosing the constants

These figures come from a simulator of the rule's arithmetic, with 32 shards, 8 hosts, 3,000 steps of 2,048 samples and one seed. It is not part of the repository.

**Leases that hosts learn only from an answer cost nothing.** We delayed each new period by one round, as the protocol does. On five traces the rise changed by at most 0.002, and the rows saved by under 1%.
Against no leases at all it changed by at most 0.001 on those five, and by at most 0.010 on six harder ones.

**Our first trace of spread visits was too easy,** which was a wrong guess. With 60 samples in a visit and four rows for each, even a ramp up to stride 8 cost at most 0.03, because those rows were hot.
So we drew 24 settings at random, of the visits' length, samples, mood, change of mood, taste and rows, and trained each at its best rate. The starting rule failed on six, by up to 0.38.
The hard visits have about 15 samples in 20 to 50 steps, and so one or two in a window. The starting rule spared every row two occurrences, so those rows could never be hot. `benchmarks/traces/sessions.py` has that family.

| Rule | Fickle | Like `sessions` | Held-out visits are new | Fickle, half the mood | `shop` | `clicks` | Hot rows: fickle; `shop`; `clicks` |
|---|--:|--:|--:|--:|--:|--:|--:|
| The start: two occurrences are spared | **0.381** | **0.061** | **0.082** | **0.072** | -0.003 | -0.007 | 2,600; 2,400; 360 |
| The same with a quarter of the threshold | | | 0.049 | **0.055** | | | |
| The same at stride 2 | | | **0.054** | **0.067** | | | |
| **One is spared (chosen)** | **0.156** | 0.009 | 0.031 | 0.033 | -0.002 | -0.007 | 4,300; 3,300; 390 |
| With half the threshold | **0.125** | 0.014 | 0.013 | 0.023 | 0.000 | -0.006 | 5,000; 5,900; 1,300 |
| Undamped | **0.089** | 0.018 | 0.030 | 0.032 | 0.006 | 0.006 | As chosen |
| At stride 2 | **0.126** | -0.007 | 0.015 | 0.033 | -0.001 | -0.009 | 2,600; 2,800; 410 |
| A use in the shard's latest round counts as one more | **0.128** | -0.008 | 0.012 | 0.022 | -0.002 | -0.007 | 5,700; 3,300; 440 |
| Half of one is spared, so every new row is hot | 0.034 | -0.009 | 0.011 | 0.010 | -0.001 | -0.007 | 6,300; 5,100; 3,700 |

- **Sparing one occurrence** is nearly free on independent draws, where a young row seldom occurs twice in a window. It also removed a constant, the limit on the allowance at high rates, since such rates stay out of windows.
- **Counting the latest round** gains a little more, but the election would have to look at every nominee's row, and most nominees occur once.
- **Making every new row hot** passes everything at this size. It takes ten times the hot rows on `clicks`, and in a larger job new rows alone would fill the cap.
- **The damping stays at 1.** Less of it helps on fickle visits, where rows must learn quickly. But at twice its best rate our first trace cost 0.075 undamped and 0.002 damped.
- **The ramp of 256 and the cap of 16,384 are unchanged.** We did not vary the ramp.
- **The threshold now grows with `slack`,** as the urgency outside windows does. The default is not affected, and we measured no other slack.

## Where it fails

The rule cures spread visits by making their rows hot, which takes about two hot rows for each sample of a step. **So beyond some 8,000 samples a step the cap binds, and the cost grows with the step.** On the real system `sessions` costs 0.016 at 2,048 samples and 0.045 at 16,384.
We imitated a step of 65,536 samples by a cap of 512 rows at 2,048 samples.

| | Fickle | Like `sessions` | Held-out visits are new | Fickle, half the mood | Our first trace |
|---|--:|--:|--:|--:|--:|
| A cap of 2,048, like 16,384 samples a step | **0.44** | 0.02 | 0.03 | **0.07** | -0.01 |
| A cap of 512 | **1.09** | **0.12** | **0.21** | **0.33** | 0.01 |
| At stride 2 | **0.45** | 0.00 | **0.07** | **0.15** | 0.01 |
| Undamped | **0.85** | **0.18** | **0.20** | **0.26** | 0.04 |
| Hosts apply their own gradients, without leases | **0.99** | **0.10** | **0.20** | **0.31** | |
| The shard weighs each late push, without leases | **1.01** | **0.10** | **0.22** | **0.31** | |
| Both, undamped | **0.64** | **0.10** | **0.20** | **0.20** | |

No device on the shard or the host helped much. Our guess is that the harm is not an overshoot: the other rows are trained beside a visit's row that has yet to learn the visit's mood.
Counts cannot tell such traffic from harmless visits, since the difference is in the labels. A rule that watches whether young rows' gradients agree from one window to the next might. That was not tried.

## The benchmark's all-reduce

`embank bench --stride` needs a sum among its workers that gives all the same bits. Through the collector, 62 hosts would send it up to 130 MB in a step. A ring takes 122 hops, and an exchange between all pairs takes 7,500 messages.
So the workers halve and double: six steps each way for 62 hosts, with the bytes of a ring. A short buffer has only one slice, and so goes up and down a tree.
In windows this sum is the step's only barrier. The other steps meet at the collector, as before. It has run only on one machine so far.
