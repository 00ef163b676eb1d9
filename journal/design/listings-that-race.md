# A listing keeps a file that has gone

## The problem

A manifest, a pin or a lock is removed once its successor is there. A listing read the names, then asked for each file's size, and passed over any that had gone.
So it could have neither file. With 40 ms for each `stat`, `resume` found no save, and a prune took a lock that was held.

## The rule

A listing has every name that it has seen. A file that has gone passes for empty and new, and whoever reads it gets `FileMissing` and lists again.

- The names are read until a pass adds none, at most four times, since a large folder takes several system calls. On S3 a listing that may have several pages is taken twice.
- Manifests and saves are found by their names alone. A listing with a `stat` for each file can take longer than a save lasts, and its caller would list for ever.
- A restore takes all its checkpoints from one listing. With two, a table could fall between them.
- A reader lists once more before it takes a pin for cleared.

We did not repeat a listing in which a file has gone. On a slow mount the renewals of a lock would spoil every try.
Folders of row files still leave such a file out, since their callers compare sizes, and no row file replaces another.

## The cost

A folder's names are read twice. A client of NFS that serves both passes from its cache has an old listing, but one with the old file in it.
