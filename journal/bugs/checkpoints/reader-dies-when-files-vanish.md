# A reader died of SIGBUS when its export was deleted on a network file system

## How it showed

The guide says to delete old files once readers are past them. Where another machine does that, the next lookup of a page that was not in memory killed the process.
It was seen on a small FUSE file system that answers `ESTALE` for a deleted file, as NFS does, and not on NFS itself.

## The cause

A full export in any folder was mapped. Only a local file outlives its name.

## The fix

A file is mapped only on a file system that is known to be local, and is otherwise read into memory, as from S3.

## What it cost

On NFS, FUSE and the like each reader needs memory for the whole export, and shares it only with its forks. Copy the export to a local disk to share it.

## The test

The last two tests in `tests/checkpoints/test_reader_processes.py`. A truncation stands in for the deletion.
