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
- That lock is in `forward`, but the tracer replaces `nn.Module.__call__` for the whole process, so a waiting call had entered the trace and raised. One of 100 runs of a test showed it. During an export the model has a subclass whose calls wait first.

## The attack

A second person read the code, and then ran it on real processes. These gave wrong results with no error. Each now has a test that failed before its fix.

| What broke | Why | Now |
|---|---|---|
| Under `"skip ahead"`, the example trained samples twice if its ranks or `--batch` had changed. A late day took the skip in place of the day that had crashed | `prefetch` skips the new job's batches, but the rows had seen the start of each old share. A skip in proportion is right only for a loader that deals in turn | The example saves the dense state when it opens a day, and `Days.pass_over` advances that deal. The skip also ends with its day |
| A program for 0.4 that has a `prefetch` in its state, and skips by hand, skipped twice. A second `prefetch`, of held-out data, skipped too | Every result of `prefetch` skipped | `resume(skips=)`, below |
| Files that came late to a finished day were never trained. Nor was a new day with a finished one's name, as with `--data feb/` after `--data jan/` | Only names were kept | Sizes are kept too, and a change is refused. A record of each file could train the late ones, but `prefetch` copies the place with each batch, and a compacted day would be trained twice |
| A weight that a model also keeps in a plain list kept its first values in a scorer | `load_state_dict(assign=True)` replaces the tensors | Tensors keep their identity and get new memory. A copy in place would reach forked scorers that share memory |
| A scorer lacked `get_extra_state()` that is no tensor | `publish` leaves it out | `load_version` refuses, unless `strict=False` |
| An export passed although ids depended on rows | On the example, the real rows gave the same ids as zeros | It tries two sets of large rows as well. That is still a test and no proof |
| In text, the ids `NA`, `null` and `nan` were gaps, unlike in Parquet and in `hash_ids` | pyarrow's default | Only counts have words for a gap |

Three more raised: an exported program refused a batch of one sample, since `narrow` left a guard; a model that changes its inputs could not be exported; and an empty part in a day's folder stopped the job.

| Who skips, if the program has not said | Verdict |
|---|---|
| Reading `steps_ahead` hands the skip to the program | A program that reads it only for its count of steps trains twice |
| `steps_ahead` is 0 if `prefetch` skips | A program that seeks by its saved step falls behind, and trains twice after the next restart |
| Only the program, unless it asks | The obvious new program trains twice |
| `prefetch`, and reading `steps_ahead` raises, as do several loaders and another number of ranks | Kept. It raises even at 0, so that a trial restart finds it. Such a program for 0.4 needs `skips=[]` |

**What held.** Amid 152 versions with deleted rows, `keep=3` and 58 pins that raced with pruning, each of 20,443 calls from files and `embank serve` gave exactly one version's scores, and none failed. 215 scans amid refreshes had their version's ids and rows.
With two parts, 6 kills and 8 pauses of a reader, and two pinners at once, 16,517 calls and 814 scans were right. Another 603 calls were refused because a part could not be reached.
After the fixes, six runs had up to six kills each, aimed at steps, saves, versions and the opening of a day, with 1 to 3 ranks and changing batches. A roll-back trained every sample once, and skipping ahead trained none twice. So did a kill in windows of 4 steps, with one rank in place of two afterwards.
Tied tables with different paddings, ids out of range, bfloat16, GRUs and weight norms scored as in training. Gzip and Parquet that were cut short, and bad lines, were refused by name.

**What is left.** Any string is an id, also one that a spreadsheet has made `1.2E+71`. Lazy modules must be run once before `load_version`.
It also left three wrong answers, which the last sections tell of.

**Not tried:** S3, damaged pinned files, and a GPU.

## A day that was edited

A day that was replaced by one of the very same size counted as trained. A checksum of each file's first and last 16 KiB came next, and missed an edit in between.

| Option | Verdict |
|---|---|
| Compare the times of modification | It refuses a day that was merely downloaded again, and `rsync -t` sets that time back |
| Compare whole checksums at each restart | A restart would read all finished days |
| Keep a whole checksum, and read again only if a file's time of modification or of change differs | Kept. No program can set the second back. After a copy the days are read once more, and the next save has the new times |

All ranks read a day's blocks side by side, since rank 0 alone would take about as long over a large day as training does. A write in the same tick of the clock would not change the times, so the reading waits for that tick to end.
A day of an earlier save is compared by its size and ends once, and gets a whole checksum then. An edit from before that moment is missed.

## Text that was cut inside its last cell

Such a file has all its columns, so its last sample trained a wrong id. A complete file without a last line break has the very same form.

| Option | Verdict |
|---|---|
| Warn, or leave the last line out | One kind of file still gives a wrong result |
| Accept a last id that is as long as the others | An empty last cell proves nothing, and many of Criteo's are empty. A writer that omits the break would be refused on some days only |
| Accept gzip, which has a checksum of its own | Text that was cut and then packed has a sound one |
| Refuse, and give the command that adds the break | Kept. It refuses sound files that 0.4 read |

The day that a save has open is exempt, since a break would now change it. A file that was cut exactly at a line's end still looks whole, until it grows.

## A pin amid a prune

A prune that had listed the folder before a pin appeared, and deleted after the pin's second check, left a pin on no version. The earlier pin had gone by then too.

| Option | Verdict |
|---|---|
| The prune looks once more before it deletes | That only narrows the gap |
| It deletes, looks, and puts the manifest back, as for held checkpoints | A kill in between loses a version whose pin has succeeded |
| A lasting mark, below which nothing can be pinned | A version could not be pinned again right after `--clear` |
| Each side writes a file, and then looks for the other's | Kept. A prune that drops a version takes a write, a listing and a removal more |

The notice of a prune that was killed stays until its versions have gone, and they cannot be pinned meanwhile. Readers may see a refused pin for a moment.
At first, the prune after a failed publication went on if the store refused its notice, so that a full store would get room. But a store may refuse the publisher and take the operator's pin. Now such a prune removes only the files that no version needs. If not even an empty file fits after that, its warning says which files to delete by hand.
