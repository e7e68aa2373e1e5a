# A cluster version in the log decides how entries run, and peers share one codec of numbered fields

**Status: current.**

## The problem

An independent review found that no rolling upgrade across a change of protocol was possible. The handshake agreed on a version and threw it away.
Every codec between replicas was positional, and rejected one more field. Nothing kept a new build from executing an entry differently from an old build beside it.

## The codec

Messages are now records of numbered fields, in `wire.Codec` (874e297). Each message has one function that lists its fields, for both directions. Before, only the protocol's
messages had that, and the gateway, the beacons and the rebuild each listed their fields twice.

| Option | |
|---|---|
| Generated Protocol Buffers | Not tried. It needs a second set of types and a conversion for each message, and the protocol's package would depend on a large library. |
| Positional fields, with new ones appended and missing ones read as zero | Not tried. It is the smallest change, but a field could never be dropped, and nested records would need lengths anyway. |
| Tags as in Protocol Buffers, with nested records that end in a zero byte | Built. An encoder never goes back to fill in a length, and a decoder makes one pass. |

`BenchmarkCommitFrames` encodes and decodes the four frames of one commit. It made 25 allocations before, and makes 23. On a busy machine its best time rose from 2.3 µs to 4.3 µs.
That is for a batch, not for an operation. The first draft made 43 allocations: where another package inlined a function that called the generic field functions, its arguments moved to the heap.

We had hoped to delete more code than we added. The messages did get a little shorter, but the codec itself is 240 lines, so the total grew.

## The version

The design is CockroachDB's: an explicit step raises the version, and until then a build can go back. etcd raises its version by itself, which leaves no time to change one's mind.
TigerBeetle bundles several releases in one program and restarts all replicas together, which would cost us a roll call.

An upgrade travels as one more kind of membership change, so it shares the request, the dry run, the refusals and the retries. [The protocol](../docs/protocol.md#the-cluster-version) has the rules.

- The review asked that a primary check a build before it gives a seat. We wrote that check, and then could write no test that needed it. A process is seated only once it knows the latest roster,
  and it stops rather than take in a roster that it does not support. So the check went.
- The review asked that a roll call treat a build that is too old as silent. It does, except that `cold_start_wait` does not give up on such a process while it keeps answering. The machine is
  there, and an operator can start the right build on it.
- A version reaches a disk by three paths, not one: the log, a copied checkpoint, and execution, which can run ahead of the log's write. Each waits for the label.

## How it is tested

`internal/testing/nextversion` is a release with one more version, which changes an outcome, the manifest and a kind of entry. It uses the same table of rules that a real version will use.
A quarter of the simulator's seeds move machines between the two releases under all other faults. The scenario `rolling-upgrade` does so on real processes. The lab's checker does not know
versions, and its load opens no account after the upgrade, so only the simulator checks the changed outcome.
