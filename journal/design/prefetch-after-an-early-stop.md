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
| **Raise unless something shows a new pass** | Taken. Only this one was built |

Three things count. A length is the loader's word that each pass is whole. A `DataLoader`'s workers drop a read-ahead of their own. And a first batch that comes again shows a rewind.

## What is left

A loader that has a length and still draws on one stream, and is left before that length, skips the read-ahead. By the argument above, nothing tells it from a shuffled `DataLoader`. Whole passes over it lose nothing.
