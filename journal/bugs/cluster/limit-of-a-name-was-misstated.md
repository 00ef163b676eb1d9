# The limit of a table's name was stated in letters

**Found by** a model that checked each promise.

**How it showed.** A name of 50 Chinese characters was refused, and was told to have 1 to 128 letters.

**Cause and fix.** The limit is 128 bytes. The error and the reference now say so.

**Test.** `test_a_name_that_is_too_long_is_told_that_the_limit_is_in_bytes` in `tests/client/test_tables.py`.
