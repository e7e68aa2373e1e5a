# Each replica dials its own connections, and liveness is measured beneath TLS

**Status: partly superseded.** There are now [three connections](keepalives-bypass-the-backlog.md) each way, and not two. The rule
for unfinished handshakes was replaced by [limits for each address](limits-before-authentication.md).

This entry gives the first design of the connections between replicas: who dials, how a dead path is told from a slow one, and how
bulk data is paced.

**An older word on this page:** a *twin* means a second process with the same replica's certificate.

---

The protocol tolerates lost frames, so the transport's job is to be quick, to be sure who is
speaking, and to notice a dead path soon without mistaking a slow one for it. The code and
benchmarks are those of `1cc616c`; figures are from `go test ./internal/server/transport -bench .`, one
run over loopback on a 32-core machine that was compiling other things.

A third connection, for urgent messages, came later ([keepalives-bypass-the-backlog.md](keepalives-bypass-the-backlog.md)), and so did writing
small frames on the sender's goroutine ([fewer-thread-wake-ups.md](fewer-thread-wake-ups.md)).

**Each side dials its own connections.** One shared connection for each pair would need a rule for
which one wins, and a twin process with the same certificate could win it. Here frames for a slot go
only to the slot's address, and a reply goes back the way its request came.

**Silence is measured in bytes, beneath TLS.** A deadline for each frame, or for a ping's answer,
would tear down a link that is only slow, or a peer whose reader is held back, and at the worst
moment: under load. Both ends send heartbeats, and a connection ends when one socket read has
waited through six ticks of 250 ms. The tests keep a link of 2,000 bytes a second, and a reader that
is stuck for a minute, and drop a black hole in either direction within two seconds. They run on a
fake clock.

**Writes are gathered twice**, with no timer: frames into full 16 KiB records, and records into
writes of 128 KiB. Go's TLS makes one system call for each record otherwise.

| Frames | In flight | Result |
|---|---|---|
| 100 bytes | 1 | 61 µs a round trip |
| 16 KiB | 1 | 132 µs a round trip |
| 100 bytes | 1,000 | 1.7 million a second, each with a reply |
| 16 KiB to 1 MiB | 8 to 64 | 0.9 to 1.0 GB/s |

**Bulk data is paced at the socket**, in slices of half a millisecond's worth, from 2 to 32 KiB.
Short waits use nanosleep, since an idle Go runtime rounds them up to a millisecond. Asked for 10,
110 and 500 MB/s, it gave 9.97, 109.95 and 499.82.

**Identity is a URI in the certificate, not a host name.** So a replica can move or sit behind a
proxy, and a client's certificate can't pass for a replica's whatever names it lists. After TLS the
listener answers the dialler's hello with its reason for refusing, so a wrong slot, size or version
is logged in the same words at both ends.

A full table of unfinished handshakes closes its oldest. Refusing the newest would let 256 idle
connections lock the real peers out.
