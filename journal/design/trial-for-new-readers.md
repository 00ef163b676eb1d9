# A trial for new readers

## The problem

A server learns that a reader is slow only a second after it has given it room for its reply. So a new trainer's first large lookup drew lots with every slow reader that was as new.
With 96 other jobs behind one link of 50 Mbit/s, a first lookup of 1.5 MB on a sound link waited for over 4 s.

## The options

| Option | Against | Chosen |
|---|---|---|
| Rank readers by their address | It cures the case, whose slow readers share one address, and not many hosts behind one link | No |
| The smallest reply first, or the newest | It does nothing for readers that come together and ask for as much | No |
| The kernel's round trip | A guess, which a far and quick host fails | No |
| **Send filler, which takes no room** | It takes bytes from a link that may be full | **Yes** |

While slow replies hold part of the pool, an untried reader that finds no room is sent frames that hold nothing. If it takes half of its reply's size within a second, it ranks as quick.
That is the test that a real reply would have been. A connection that fails gets no second trial, and a job that is known to be slow gets none.

## The result

In the same case the first of 16 lookups took 1.2 s, which is the time until any reader shows itself slow, and the others at most 0.11 s. That is one run on busy cores.
A slow connection is sent what it takes in a second and what its kernel buffers hold.
That cost the slow jobs nothing that two runs could show: 32 lookups of 8 MB through 100 Mbit/s took 30.8 and 32.9 s, against 33.3 and 30.4 before. The new build had assertions on, and the old one did not.

Our first filler was a struct with an empty list and some zeros. The encoder wrapped it in the field that holds the replies, so hosts took it for a broken reply and hung up. Only the case on real trainers showed that.

## The attack

Someone else had 32 jobs look up 4 MB each through 50 Mbit/s, in three runs: with TLS, with TLS and the slow readers paused for over 3 s soon after they began, and paused without TLS.
Every lookup ended with the right values, and no first lookup on the sound link took a second. The slow link carried 1.24 to 1.36 times the rows' bytes, against 1.24 in one run of the earlier build. These runs did not count the trials.
