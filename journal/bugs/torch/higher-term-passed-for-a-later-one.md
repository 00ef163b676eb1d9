# A woken host's higher term passed for a later one

**Found by** a model that tested the fixes of saves.

**How it showed.** A host in term 70 replaced the save of a successor in term 30, if it had never saved, or had resumed in its term.

**Cause.** The order of two terms was inferred from the terms of the saves that each program had found, and otherwise from their numbers.

**Fix.** A program that began after the host had entered its term is a successor, and so is one on another cluster. [The cluster's logs give that order](../../design/who-owns-a-folder-of-saves.md).

**Cost.** In a program that has imported `embank.torch`, entering a term of its own job asks the coordinator and every server once. It waits up to 3 s for a silent one, or a quarter of `host_timeout` if that is less. Without an answer, the numbers decide.

**Test.** `test_a_program_that_began_amid_a_hosts_term_succeeds_it_in_a_lower_one`, in `tests/pytorch/test_successors.py`.
