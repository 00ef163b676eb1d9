# A paused job woke and replaced its successor's saves

**Found by** a model that tested saves, by reading. Another reproduced it.

**How it showed.** A job was stopped at step 15. Its successor skipped ahead, trained to step 100 and saved. The first woke and saved step 20, which was then the folder's only save.

**Cause.** Only a roll-back shuts the old job out. The other resumes cannot, since an evaluator's would end a live job. And a folder took a save from anybody.

**Fix.** Each resume begins an attempt, numbered after all that have saved in the folder, and each save's first file names its attempt. A save raises `Conflict` once a later attempt has saved. It looks after it has its number, and again after it has written its rows. The trainers of one declared job are no rivals, and a program that never resumed takes nobody's place.

**Cost.** Two or three small reads for each save. Separate programs that each resume from one folder and train can no longer take turns at saving there, unless they declare one job. The woken job's steps reach the rows until its next save.

**Test.** `tests/pytorch/test_successors.py`.
