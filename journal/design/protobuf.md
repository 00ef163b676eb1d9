# A format that can gain a field

**The problem.** Messages, log entries and the map were in postcard, which writes the values and nothing else. Any new field
changed the protocol, so any new feature meant stopping a cluster, and a week-long run with it.

## The options

A frame with one read and one push, of which everything but the rows' own bytes is counted. The times are the best of 30
rounds, on a busy machine. A job of 110 hosts and 480 shards at 9 M samples a second sends about a million such pairs a second,
and each is followed by two replies and a log entry.

| Format | Bytes | Encode, ns | Decode, ns | Can gain a field | Leaves rows uncopied |
|---|--:|--:|--:|---|---|
| postcard 1.2, as before | 63 | 160 | 300 | No | Yes |
| MessagePack with names (rmp-serde 1.3) | 359 | 720 | 1,160 | Yes | Yes |
| CBOR (minicbor-serde 0.7) | 353 | 1,070 | 1,240 | Yes | Yes |
| serde-brief 0.2, with indices | 191 | 570 | 700 | Yes | Yes |
| postbag 1.1, slim | 83 | 1,480 | 2,440 to 6,280 | Yes | No: it buffers each struct |
| **Protobuf through serde** | 95 | 250 | 470 | Yes | Yes |

At that size a request carries some 80 rows in 3 KB. So the self-describing formats would add up to a tenth to the traffic, and postbag
about ten cores.

**prost** was the first plan, and was not built. Its derive takes only its own types: no newtypes for ids, no struct variants, and an
`Option` around every nested struct and enum. Each of about a hundred types would have needed a twin and two conversions, while
keeping its serde derive for JSON. It also drops unknown fields without a word, which is the one thing that a log entry cannot allow.

So we wrote protobuf's wire format as a serde back end, against our habit of taking a library. It is 700 lines, mostly
serde's boilerplate, and no message changed. prost is the reference in its tests, which demand the same bytes.

## Choices

- **Unknown fields are skipped in messages, and refused in what is stored or obeyed.** Keeping and relaying them, as protobuf's libraries
  do, would save the map from an old coordinator. But an old backup would still apply an entry by the old rule, and diverge. Since a zero is not
  written, refusing costs nothing until a feature is used, and needs no negotiation of versions. [upgrades.md](../../docs/internals/formats.md) has the rule.
- **Messages are delimited, not prefixed with their length.** A length needs either a second pass or moving the rows that follow it.
- **A field's number is its place.** Explicit numbers would survive a careless edit, but serde has no attribute for them.

## What it disturbed

Log entries changed in size, and so did the simulator's random draws. One seed of a staged scenario then failed: it cuts a link
20 ms after a server returns, to make it slow, and in that seed the server had caught up after 6 ms. The scenario now slows the server's disk until the cut,
and asserts that the cut came in time.
