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

Those programs are far commoner than a hidden stream, which skips two batches at each early stop. So the bug stays open.
