# Finding a trainer's path that loses large packets

A trainer tells the coordinators only of a server [to which it cannot connect](../bugs/cluster/trainers-cannot-reach-a-server.md). With a wrong MTU it connects, and its calls time out.
One fix was built and rejected, since it moves shards under plain load. The bug is open.

## What was tried

When a connection stood still, its host opened another, waited for the server's small greeting, sent one full packet and waited for one in return.
It waited 4 s and twenty round trips. After three such failures in a row, it told the coordinators.
The code is commit `e3a24944`, on the branch `probe-with-full-packets`.

That found the fault in either direction, and training went on after about 20 s. But sound, full links got the same verdict.
Each row is one run of two minutes, with three servers and separate clients that pushed and read 3,000 rows at a time. The figures count the samples of the status that warned of an unreachable server.

| The clients' shared uplink | Clients | With the probe | Without it |
|---|---|---|---|
| `tbf rate 20mbit burst 32k latency 5ms` | 60 | **8 of 26** | 0 of 23 |
| `tbf rate 2mbit burst 16k latency 20ms` | 40 | **22 of 27** | 0 of 23 |
| `tbf rate 1mbit burst 16k latency 1000ms` | 24 | 0 of 26 | Not run |
| No cap, and half of the large packets to one server dropped at random | 6 | 0 of 26 | Not run |

## Why it failed

The guess was that a full link loses packets at random, so that twenty losses in a row would be proof. The likely truth is that a short queue with a limit in bytes, which others keep full,
nearly always has room for a small packet and seldom for a large one. To the starved host that looks like a wrong MTU.

## What is left to try

- Send as many bytes in small packets beside each probe, and count a try only if those arrive at once. A node would have to send more than one packet to a caller without a token.
- Give no verdict, and have the trainer dial again with a small `TCP_MAXSEG`. Linux's `net.ipv4.tcp_mtu_probing` does much the same.
