# An import reads a list

**The problem.** An import of a foreign folder judged from the files' names whether a part was missing, and which came first. Twelve entries under `bugs/checkpoints` are fixes of that judgement,
which had special cases for UUIDs, hexadecimal offsets and words such as `rank`. It still gave rows wrong ids behind a hash, and refused daily parts at a month's end. No name can show that the last part is missing.

**The rule.** An import reads one file, the files of an index, or the files that the caller lists. `numbering.rs` and `order.rs` are gone, with 369 lines.

| Option | Verdict |
|---|---|
| Wildcards in the list | Refused. They match what is there, so they hide a gap, and they sort `10` before `2` |
| A crate for the shell's braces | The one that I looked at has no limit on the result. Ranges alone take 30 lines, and can be refused before they are spelled out |
| Read a folder that has just one file | Refused too. `part-0-of-4` alone in a folder was an error in 0.4, and would have become a quarter of a table |
| Read a folder of PyTorch's shards by their headers alone | Refused. A header has the shard's offset and not the tensor's size, so a missing last shard would not show. With a list, each shard goes where its header says |
| Refuse parts with ids less strictly, since their order does not matter | No. A missing one still loses rows |

**What is left.** A file that holds the first columns of a table has the offsets 0 and 0, so nothing in it shows that it is a shard. Listed with its siblings, it is refused.

## The attack

A model that had not written it imported what PyTorch's own `HuggingFaceStorageWriter` wrote on two and three ranks. Uneven shards, an empty shard and files with further tensors gave the right rows, listed in either order.
So did consolidated folders, by their index. Shards of columns were refused, as were listed files without the tensor. Daily parts over a month's end, and parts beside the user's own `index.json`, import with a list.

Without `save_distributed=True`, the ranks overwrite one file, and PyTorch's index names it. The import then gives that one shard's rows, under their right ids. The others were lost before it began.

The deleted tests all judged names. A missing part, a stray file and S3 are tested with lists.
