# A link that was put in at the right moment led a server out of its `--checkpoint-root`

## How it showed

One process swapped a checkpoint's `rows` folder with a symbolic link, again and again, while another took checkpoints there.
At the fourth, a server wrote a row file outside its root. Reads for a restore could be led out in the same way.

## The cause

A server checked where each path led once, when the request came, and then opened it by name. A restore opens its files for minutes.

## The fix

Each time that a server opens or creates such a file, it resolves the path, checks it against its roots, and then walks the resolved path one folder at a time,
following no link. It removes an unfinished file in the same way. Links that stay under a root work as before.

## What it cost

A few system calls for each folder of the path, for each block that a server reads. It was not measured.

## The test

`a_link_that_comes_after_the_check_leads_nowhere` in `crates/checkpoint/src/location/roots.rs`, and `no_link_is_followed` beside it in `no_links.rs`.
