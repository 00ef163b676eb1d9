# A third holder was copied without end

**Found by** a model that tested the third holder. It was a known issue of 0.5.

**How it showed.** The log that a copy has to keep outgrew the new holder's disk. Its files were deleted, and it was chosen again at once: 16 times in 50 s at worst.

**The cause.** Once the files had gone the disk had room again, and nothing remembered that it was too little.

**The fix.** If a full disk has room as soon as a learner's files are deleted, that copy filled it. After the second time the server gets no planned copy for a minute, and then for longer and longer (`placement/src/overflows.rs`).
Our first version counted every disk that filled during a copy, which would have kept a server waiting for another program's fault.

**The test.** `a_copy_that_keeps_filling_its_disk_is_tried_more_and_more_seldom`. On real servers the copy now began twice in a minute.

**What it cost.** Room that is added meanwhile is used only after the wait, or a restart.
