# A second notice of pre-emption ended the close

**Found by** a model that tested changes of members.

**How it showed.** A scheduler signalled every process, and `torchrun` passed its signal on. The second `SystemExit` ended the flush, and 858,174 of 1.6 million updates were lost.

**Cause.** Whatever a handler raised ended any wait. The agent took an interrupted close for a finished one, and exited without delivering.

**Fix.** Handlers still run during a close, but what they raise is held until it is over. Only Ctrl-C ends it, and the agent then delivers as for a trainer that died. A close that is interrupted before its flush begins is made again at once.

Python can still run a handler on entering `__exit__`, before any of its code. The exit handler or the agent then delivers. A lone trainer that goes on to `os._exit` has neither.

**Cost.** Signals other than Ctrl-C wait for the close, at most for the timeout.

**Test.** `tests/jobs/test_kept_losses.py`: `test_a_second_notice_does_not_cut_a_close_short`, and the two after it.
