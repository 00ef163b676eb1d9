# An export on S3 could not be opened if one part took over 30 s

## How it showed

`Reader` raised `FileError` after 30 s on every attempt, although the download never paused. Uploads failed in the same way when a
part of 8 MB took that long.

## The cause

The library's default limit is for a whole request, with its body.

## The fix

A download fails only after 30 s without a byte. The library does not tell how far an upload has come, so one goes on while S3
answers a probe every 10 s, for up to 30 s and a second for each 16 KB.

The caller also tells each shard every 2 s that it is still there, or a server would end its job during an upload of over a minute.

## What it cost

`AWS_TIMEOUT` now bounds silence, and not a whole request. An upload that S3 swallows while it answers other requests fails after
about nine minutes, and not after 30 s.

## The test

`test_a_download_may_take_any_time_while_it_flows` and the two tests after it in
`tests/checkpoints/test_s3_faults.py`.
