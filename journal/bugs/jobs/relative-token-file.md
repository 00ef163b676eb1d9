# After a change of folder, a client could not join its agent

**Found by** a model that tested 0.5.

**How it showed.** With a relative `token_file`, reads went on after `os.chdir`, but declaring a job with a shared cache raised that the token could not be read.

**Cause.** The client kept the path as it was given, and the agent read it later.

**Fix.** The client makes both of its paths absolute. A relative path in the environment is still read anew by each process.

**Test.** `test_a_relative_token_file_still_reaches_an_agent_after_a_change_of_folder` in `tests/cluster/test_security.py`.
