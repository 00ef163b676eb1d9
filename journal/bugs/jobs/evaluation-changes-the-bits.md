# Evaluating inside a loop over `prefetch` changed the bits of training

## How it showed

Two hosts trained one model twice, once with evaluations under `no_grad` or `eval()` between the steps. The weights differed in the fourth digit, and
`unrepeatable_events` was 0. No update was lost.

## The cause

On several hosts a row that is fetched ahead may lack a step, so the bits depend on what is announced. Evaluation changed that in four ways:

- `prefetch` and a converted model learnt where a batch keeps its ids from every call, and then fetched an evaluation's guesses for training.
- A model that was left in `eval()` mode until the next step began had a batch announced a step late.
- A loop over `prefetch` under `no_grad`, without `eval()`, announced its batches as if it trained.
- An evaluation of a batch that was waiting used up the call that had been prepared for it, so a converted model announced it again.

The first fix left three more:

- An evaluation over the training loader itself, inside the loop, took the place of the loop's own record of its calls.
- A module that was left in `eval()` mode at the end of an epoch had its first batches of the next one left out.
- So had a module that the step before had not used.

## The fix

Guesses for training are learnt from training calls alone, and a converted model keeps other ones for evaluation. A batch is announced for the modules that
were in train mode while the batch before was trained on, or if it was not, for those that would train now. Only a training call takes a prepared one.

## What it cost

A job that evaluates in one of those ways gives other bits than before: those of the job that does not evaluate. No log or checkpoint replays differently.

## The test

`test_evaluation_changes_neither_what_is_prefetched_nor_a_bit` in `tests/pytorch/test_repeatable.py`, and the test after it.
