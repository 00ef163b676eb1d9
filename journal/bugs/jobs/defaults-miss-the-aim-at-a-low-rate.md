# The defaults cost 0.2% of log loss where the learning rate is far too low

This bug is open.

## How it showed

A factorisation machine with 8 ids a sample took 1,500 steps on 4 hosts, with every default. Its held-out log loss was 0.22% above that of synchronous training, where the aim is 0.05%.
At a rate of 0.1 in place of the default 0.031 it trains 2.4% better, and loses under 0.01%. No update was lost.

## The cause

A step on held gradients is [damped](../../design/passing-the-gate.md), since their plain sum overshoots where the rate is high. Where the rate is far too low nothing overshoots, and damping only lowers the rate further.

These are runs of `embank bench --trace DIR --workers 4 --batch 256 --dim 16 --lr 0.03125 --barrier`, over the same with `--peer synchronous`. `write_clicks` in `tests/test_bench.py` makes the data, here with
384,000 samples for each worker and 200,000 held out. Each line is one pair, and repeats to the bit.

| Run | Rise |
|---|--:|
| The defaults | 0.221% |
| With `--seed 1` | 0.219% |
| `5dff9c7`, which gives the same digest | 0.221% |
| `--wire f32` | 0.216% |
| `DAMPING` halved | 0.129% |
| `DAMPING` 0 | 0.034% |
| `--slack 0.025` | 0.046% |

So it is neither noise, nor the wire, nor a regression.

## What was tried, and why it is open

Two of those changes meet the aim here, and each fails the gate elsewhere, by [its earlier runs](../../design/passing-the-gate.md). They were not run on the gate again.

- Without damping, MovieLens with repeated fields costs 0.105% at the same rate and width, where that rate is three times the best. Half the damping does not even meet the aim here.
- A slack of 0.025 misses all five savings.

Those two models need opposite things of the same settings, and the rule goes by counts alone. A fix has to see whether a row's held gradients keep their direction, as from the sum of each step's own square.
That takes another float in every push, a way to replay older logs, and a run of the whole gate. It was not built.

## The test

`test_the_defaults_keep_to_the_aim_on_a_model_that_wants_a_higher_rate` in `tests/test_bench.py`, which is expected to fail. It takes 600 steps.
