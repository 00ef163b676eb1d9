# Finding a trainer's path that loses large packets

A trainer tells the coordinators only of a server [to which it cannot connect](../bugs/cluster/trainers-cannot-reach-a-server.md). With a wrong MTU it connects, and its calls time out.
One fix was rejected, since it moves shards under plain load. The one that stayed gives no verdict, and uses smaller packets.

## A verdict on the server, which failed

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

## Smaller packets

| Option | For | Against | Chosen |
|---|---|---|---|
| Send as many bytes in small packets beside each probe | The verdict would be sounder | It still moves shards for one host's fault, and the backup may lie behind the same path | No, and not built |
| Dial with a small `TCP_MAXSEG` after any timeout | No new message | Each pause or cut would leave connections small, with no way back but another stall | No |
| **The same, only if a large frame is not echoed** | A wrong guess costs only headers. The size is in the SYN, so it holds both ways | One field in the hello | **Yes** |

After a timeout, a host's next connection has 10,000 bytes sent back to it. If the server has greeted it and that takes over 3 s, it dials again with segments of 536 bytes.
It tries full packets on another connection every 30 s, and then changes back. Only a caller that has been let in gets an echo.

The case that showed the bug now passes. With large packets dropped towards the trainer or both ways, the tests take 10 to 13 s with their set-up, and no shard moves.
They turn the kernel's batching of packets off, since a filter otherwise takes a batch of small packets for a large one.
In one run with TLS, a push got through after 8.9 s. The connection stayed small for the next 32 s, and had full packets again within 32 s of the path's repair.

**What stays.** The first connection must time out, which takes 4 s and one more for each 250 kB that it was sending. We expected a first push of 14 MB to outlast a `timeout` of 28 s, but pushes of 14 and 52 MB got through, in runs of 18 to 39 s. We did not trace why.
An operator's and a reader's connections, and those to coordinators, do not fall back. The status does not warn. We did not measure what small packets cost, nor repeat the table above.

## The attack

Someone else dropped large packets under a job of four ranks in windows, and mended the path, twice in each of three runs. The runs dropped them both ways with TLS, from all servers to all hosts, and towards one server with TLS while that was paused for 3.5 s.
The job got through 20 more batches within 10 to 18 s, and had full packets again within 28 s of the repair. No rank saw an error, and every update was there once. The one run that was compared had a calm run's bits. Congested links and PyTorch's own connections were not tried.
