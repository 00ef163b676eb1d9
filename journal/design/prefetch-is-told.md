# `prefetch` is told what a loader is

## The problem

`prefetch` guessed three things, and reproductions showed each guess giving wrong batches with no error.

| The guess | How it failed |
|---|---|
| Whether a new loop goes on or begins again, from the bytecode of `__iter__` | It missed counters and streams in containers, which lost two batches at each early stop. It refused torchdata's `nodes.Loader` |
| Whether a loader had refilled a waiting batch, from fingerprints | It missed 15 kinds of batch, and each wider check refused sound loaders |
| That a loader's own position was good enough to save | A resume skipped two batches. After a save in an epoch's last two steps it repeated the whole epoch |

[An earlier note](prefetch-after-an-early-stop.md) proves that the first cannot be guessed.

## The decisions

**The caller passes `after_stop`.** Without it, the loop after an early stop raises, unless the loader's type settles the matter.

| Option | Verdict |
|---|---|
| `"continue"` keeps the old iterator | Not built. It keeps the loader and its workers alive, and a plain loop would call `iter()` again |
| `"continue"` yields what is held, and then calls `iter()` again | Kept. A held end of a pass is replayed too, or a loader that rewinds at its end would run two epochs together |
| The wrapper holds the read-ahead | Not built. The usual loop calls `prefetch` in its `for` line, so each epoch has a new wrapper |
| The read-ahead is kept for each loader, by a weak reference | Built first. A test showed that it lost the batches of a loader with `__slots__`, and so it would for a `map` or a `csv.reader` |
| Those are held strongly, until a later loop finds that nothing else refers to them | Kept |

**Each batch is copied.** `deepcopy` was not used, since it copies the whole storage behind a slice, and any data set that a batch refers to. PyTorch's pytree alone does not open dataclasses.
So a small walker opens the usual containers, asks the pytree about other classes, and raises for the rest. TorchRec's batches are copied by attribute, which keeps their cached lengths.
A list's batches are not copied, since no code runs that could refill them.

**The position is copied with each batch.** `save` finds it for the bare loader too, since its documented example passes that.
After a loop has been left, the program may load or iterate the loader itself. So the copied position stands only while a loop is running, or while the loader's state is still what `prefetch` left.
A state that changes by itself, such as one that includes the global random generator, therefore counts as moved once the loop has been left.

**A copy of the wrapper wraps a copy of the loader.** Sharing the loader had needed a list of refused settings, which also refused the loader's own code.

## A wrong guess

I expected `nodes.Loader` to resume once the position was right, but it began its epoch again. `resume` called every object's `state_dict()` to look for tables, and in torchdata 0.11 that makes the next `iter()` ignore a load. `save` and `resume` now look for no tables in a loader.

## The costs

These are microseconds of one thread's CPU time for one batch, the best of nine runs on a busy machine. They time the copy alone, and not a training step.

| Batch | Copying it | The old fingerprints, taken and compared |
|---|--:|--:|
| 512 samples of 26 ids, 13 numbers and a label | 26 | 34 |
| The same with 200 ids | 62 | 38 |
| A `KeyedJaggedTensor` of 26 features and 512 samples | 33 | 46 |
| A dictionary of 400 tensors of 512 ids | 1,904 | 1,252 |
| 64 images, 39 MB in all | 22,958 | 106 |

| Loader | Taking and copying its `state_dict()` |
|---|--:|
| `StatefulDataLoader`, shuffling a million samples | 105 |
| The same with four workers | 32 |
| `nodes.Loader` over a range | 20 |
| A state with Python's random generator | 76 |
| A state with a list of a million numbers | 35,704 |

A click model's batch and position cost about 0.3% of a step of 50 ms. Large batches want `copy=False`, and a large state should become a seed and a count.

## The attack

A model that had not written it compared `prefetch` with the plain loader in the four cases that its builder suspected. All four gave wrong batches or positions with no error, and so did two more.

| Case | What happened | Now |
|---|---|---|
| A stateful loader behind `iter`, `islice`, `tqdm` or a generator, or a stateful sampler of a plain `DataLoader` | `save` stored a position that was ahead | `save` raises for a stateful iterable that `prefetch` was not given, if it has been ahead in something that may draw on it |
| A subclass of `DataLoader` that keeps one pass for all epochs | An early stop lost two batches | A subclass with an `__iter__` has no default, unless it is PyTorch's, torchdata's or Accelerate's |
| A state with the global random generator, saved after a `break` | It counted as moved, so the position was ahead | Right, or an error if taking a batch draws on that generator too |
| A load into the loader itself inside the loop | Two old batches came first | The next batch raises. A `DataLoader`'s pass ignores a load, and goes on as it does without `prefetch` |
| A state with an entry that the loop changes, such as a count of steps | That entry was saved two steps old | Right |
| Two loops at once over one iterator | They got the batches in another order | They share what was read ahead |

**The position is now kept entry by entry.** The state is copied before and after a batch is taken, which shows the entries that taking changes. Only those are ahead, and the others are saved as they are.
The loader has moved if something else has changed all the entries that were ahead. If it has changed only some, `state_dict()` raises after the loop, and inside the loop it still gives the last batch's values.
This costs time: over a `StatefulDataLoader` that shuffles 2,000 numbers, `prefetch` adds about 365 microseconds to a batch, where it added 130 (one thread's CPU time, the best of five runs on a busy machine). A first version compared tensors as lists, and added 785.

Two options were not built. Dropping the old batches after a load, in place of raising, would lose batches in every step for a state that is only a random generator. Such a loader now raises, and its remedy is a generator around it.
Following every loader that `resume` has seen would give right positions behind `tqdm`, but `state_dict()` starts the workers of an idle `StatefulDataLoader`.

A `state_dict()` that the program takes from a hidden loader by itself is still ahead, since `prefetch` never sees that call. The release of dropped iterators was only read: it can keep batches too long, but cannot drop those of an iterator that the program still has.
The changed tests are as strict as before, or their subject was deleted.
