# `prefetch` after a loop has stopped early

A loop takes batches a, b and c, and stops. `prefetch` has taken d and e too. The next loop's `__iter__` gives f.

## No wrapper that reads ahead can always go on rightly

A stream a, b, c, d, e, f answers those calls in that way, and its second loop should begin with d. So does a shuffled loader whose first pass is a, b, c, d, e and whose second begins with f, and there f is right.
The wrapper has seen the same calls and answers, so it is wrong for one of them. It can only raise, be told, or not read ahead, and it cannot know in advance that a loop will stop.

| Option | Verdict |
|---|---|
| Hand the held batches over first | Right for streams. A shuffled epoch gets two batches twice |
| Look for an iterator that both generators' frames hold | Misses `next(self.stream)`, a queue and a plain counter |
| Raise after every early stop | Ends `next(iter(loader))` and Lightning's `limit_train_batches` on every `DataLoader` |
| Raise unless something shows a new pass | Built, and undone |

## The fix that was undone

The commit "Have prefetch drop its read-ahead only when something shows a new pass" raised unless the loader had a length, had workers, or gave its first batch again.
A model that tested it showed that Lightning's `limit_train_batches` on a shuffled `IterableDataset` then ended in the second epoch. The documents promise that this works, and Lightning makes the loops, so the error's advice could not be followed.
Equal first batches with sparse or jagged tensors were refused too, and a stream with a length still lost its read-ahead.

Those programs are far commoner than a hidden stream, which skips two batches at each early stop.

## What the proof leaves open

The proof is about a wrapper that sees only calls and answers, and that reads ahead. Every option above also decides after the early stop, where a wrong guess gives an error or a wrong batch.
Not reading ahead is right for every loader. So a guess that is made before reading ahead can cost only time, and may look inside the loader.

`prefetch` now follows the attributes that `__iter__` names, through methods, wrapped loaders, and the dataset or sampler of a `DataLoader` without workers. If one is an open file, an iterator or a queue, it takes each batch only when the loop asks.

| Option | Verdict |
|---|---|
| Never read ahead of a generator | Always right, but every `IterableDataset` without workers, and every Accelerate loader, would lose its prefetch |
| Look up every name of the code on every object that is reached | Built. It took 1.9 s on a loader with a data frame, and took `tqdm` for a stream |
| Follow only paths like `self.reader.file` | Kept. It took none of 17 loaders for a stream, among them those of Accelerate, Lightning, torchdata, webdataset and Hugging Face's datasets. A first look took at most 51 ms |

The proof still holds for a loader that keeps a counter, calls a consumer's `poll()`, or has its streams in a list. Nothing tells those from a loader that counts its batches or draws random numbers, so that part stays open.

In 0.5 all of these guesses were [replaced by an argument](prefetch-is-told.md).
