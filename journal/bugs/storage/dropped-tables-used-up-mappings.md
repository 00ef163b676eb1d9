# Dropping many small tables killed both holders of a shard

**How it showed.** Every other one of 1,600 tables on 64 shards was dropped. Both servers reached `vm.max_map_count` and died, and did so again when they replayed the drops.

**The cause.** Each table's rows and index are mappings of their own. The kernel merges neighbours, so each one that was unmapped split a mapping in two.

**The fix.** On Linux a chunk that is dropped gives its pages back and stays mapped, for the next table that needs one (`crates/store/src/memory/pages.rs`).

**What it cost.** A server keeps the address space of its largest size, and on older kernels the page tables for it: at most a five-hundredth of that size.

**The test.** `test_dropped_tables_do_not_use_up_the_kernels_mappings` in `tests/cluster/test_bounded_tables.py`.
