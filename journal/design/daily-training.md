# Training day after day, and scoring with the same model

## The problem

A team that trained on daily files had to find its place in the data by hand, and to write its forward pass again for scoring. The example's ranks all scanned the same file, and dropped the batches that did not go round. A bad version could only be replaced by publishing another.

## The place in the data

[`prefetch` already kept the position](prefetch-is-told.md). What was missing was the skip after `"skip ahead"`.

| Option | Verdict |
|---|---|
| Skip inside `resume`, and load the new position back | Not built. It runs before the program's `set_epoch`. At the end of a pass it must either forget the rest, or begin a pass that a job of one epoch would then train whole |
| Owe the skip to the next loops | Kept. It carries over the end of a pass, and a save stores what is still owed |
| Skip in any iterable of the state | Not built. That may be a sampler or a validation set, and programs that skip by hand would do so twice |

If the ranks have become fewer, the skip grows in proportion. It never shrinks, since too many costs some samples and too few trains them twice. What is owed is saved as rank 0 has it.

## The example's reader

| Option | Verdict |
|---|---|
| Deal batches in turn from several streams, as before | The place is one number. But with fewer files than ranks, or after a change from 500 ranks to 499, each rank scans all the others' data |
| Each rank keeps its own offset | The ranks' states differ, so no other number of ranks can resume, and they need a collective to agree on the end |
| Count the day, and deal equal stretches | Kept. The place is two numbers for each change of the ranks, and a pass has no collective. Text is read twice, and one rank counts a gzipped file |

A pass is one day, since a loader that waited for the next would block `prefetch` with the day's last batches untrained. The version is published before the day's save, so a kill between them repeats a version and does not lose one.

Strings go through XXH64, which every language has. Criteo's hexadecimal ids used to be parsed. They are now hashed too, because "cafe" cannot be told from a number.

## Scoring

`load_version` changes the model in place, and calls share a lock that a change of version takes alone. A copy of the model for each version needs no lock, but the object that the user holds would then be stale or untrained, with no error.

`export` gives two programs, where a table of "this input goes to that table" was the first idea. Models slice, shift and hash their ids, and a graph describes that with no guess. ONNX turns `embedding_bag` into a loop over the bags, so an exported bag pools by `scatter_reduce`. The two were not timed against each other.

## Pins

A flag alone needs a restart of every reader, and the publisher soon prunes the version. So a pin is a file beside the versions, which readers see in the listing that they take anyway. The flag exists too, through the same code.
Going back reloads the version even if it is still held. That is slow for a large model, but it is the path that readers already had.

## Figures

`python benchmarks daily`, with a development build, on four cores of a machine whose load was 20 to 160. Each is one run, and the same file varied by a third between runs. Tuning used seed 0. The last columns have seed 7 and other sizes.

| The reader, in thousands of samples for a second of CPU (aim: 50) | 300,000, at first | Tuned | 20,000 | 2,000,000 |
|---|--:|--:|--:|--:|
| Parquet with integers | 443 | 461 | 286 | 410 |
| Parquet with strings | 171 | 170 | 157 | 166 |
| Text | 89 | 111 | 58 | 86 |
| Gzipped text | 57 | 75 | 76 | 67 |

The tuning was pyarrow's stream in place of Python's `gzip`, and passing over two checks of a column that is plainly sound. They were not timed apart. Reading lines in Python, twice, is still 40% of the time for gzip.

| Rows of 64 values, as `int8` | 20,000 rows | 10,000,000 rows |
|---|--:|--:|
| `load_version` from files | 0.01 s | 3.5 s, and 6.8 s on three cores |
| `Reader.scan`, in millions of rows a second | 2.2 to 2.4 | 4.1 to 5.2 |
| A call with 26 ids: files; `embank serve` | 0.09; 1.1 ms | 0.06; 1.1 ms |
| A call with 512 samples | 1.9; 4.3 ms | 4.8; 9.5 ms |
| 26 lookups of one id from `embank serve`: at first; now | 37.6; 4.1 ms | 36.5; 3.1 ms |

The last line was the worst, since each lookup took its own round trip. It now uses training's guesser, and takes rows that were fetched ahead only for the very same ids.
Running the model once on zeros to collect its ids would find computed ones too. It was not built, since a model that caches a lookup would keep the zeros.

## What was wrong at first

- A pinned reader took a call for the bad version as one for a version that may yet come, and held it for 2 s. A test found that.
- A call that was repeated on the next version saw inputs which its first attempt had changed in place. A model that follows now copies them first. This and the next were found by reading.
- Tracing swaps a model's weights for fakes, under other threads' calls. An export now takes the lock alone.
