# An import takes a total of rows for a count of parts

**Open. Found by** a model that tested imports.

**How it shows.** A whole set of parts named like `rows-0-1000-of-4000` is refused as incomplete, before any change.

**Cause.** `find_gap` takes any number after `of` for the count of parts.

**Tried.** Nothing. Renaming the parts avoids it.

**Test.** `tests/known_issues/cases/cluster/import_takes_a_total_of_rows_for_one_of_parts.py`, which is expected to fail.
