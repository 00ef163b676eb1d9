# Links: TLS, tokens and strangers

**The problem.** Tables are a company's model, and clusters share networks. Every link needs secrecy and
a check of who calls, at under 15% of the speed, without making a laptop user think about any of it.

## Tokens, not client certificates

Mutual TLS would need a certificate for each trainer, and roles written into certificates. Two tokens are
one environment variable each, and every scheduler can hand out a secret. The price is that a token
cannot be revoked for one holder. Only reasoned about.

## The node speaks first

The first design had the caller open with its token. A trainer that forgot `EMBANK_TLS_CA` would then
have sent the token in the clear, and got an unreadable TLS alert for it. Now the node opens with one
frame that names its protocol version and says whether it uses TLS. A caller that disagrees gets a
sentence, and has said nothing. A caller with TLS never falls back, so forging that frame gains nothing.

**That caused a bug.** The audit reset connections for 0.9 s, and three workers stayed stuck for 9 s
more. The node's end had been reset while it sent the greeting; the caller, which sends nothing at that
point, had no way to find out, and sat out the handshake's 10 s. The obvious mends are a timeout of 1 s,
or a second attempt raced against the first. Either would have 880 workers that start together redial
120 busy servers every second. Instead the caller turns on TCP keepalive for the handshake (ba67b66). The
peer's kernel answers probes however busy its process is, so a dead path fails within 2 s and a slow node
keeps its 10.

## Strangers

A cap on pending handshakes lets idle connections lock everyone out; evicting the oldest lets honest
workers evict each other when a job starts. So the oldest is evicted only once it has had 250 ms, and
until then the listener leaves newcomers in the kernel's queue. Only this variant was built.

## What TLS costs

`python benchmarks/tls.py` at 046a21b, on an 8-core virtual machine; mean thousand samples/s of six runs:

| Workload, `f32` | Plain | TLS | Cost: median of the pairs, and range |
|---|--:|--:|---|
| `criteo` | 462 | 437 | 6% (-8% to 18%) |
| `standin`, 2 M rows filled | 233 | 210 | 14% (-21% to 23%) |
| The same with no cache | 135 | 119 | 12% (3% to 19%) |

The medians are under the 15% that we set ourselves, `standin`'s only just, and 7 of the 18 pairs are over
it. The cost follows the bytes, so the cache and `int8` should cut it; `int8` was not measured.

Our first version of this benchmark found that TLS made the cached runs 4% to 8% *faster*. It always ran
the plain arm first, and on these machines the first run of a pair pays to touch memory that the second
finds warm. The arms now take turns at going first, which is why the ranges are so wide.

Two economies went in unmeasured: AES-128 ahead of AES-256, and a 128 KiB buffer under rustls, which
otherwise reads its socket a record at a time.

## Following our own guide

On three machines, the coordinators could not reach etcd: we had built rustls with TLS 1.3 alone, and
etcd 3.5 speaks only 1.2. embank's own links still use 1.3 alone.
