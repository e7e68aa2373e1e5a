# A replica's identity comes from its certificate, and not from its disk

**Status: partly superseded.** A second process with the same certificate no longer gives up after a fixed five seconds:
[the wait now also depends on the election timeout](checks/code-reviews.md#a-third-review).

A replica with a formatted disk must rejoin with no manual step. So nothing on the disk identifies it: its certificate proves its
slot, and only the log can give it a vote.

## The problem

An operator formats a disk and starts the replica with the same command as always. The others must
decide what to let it do, and it has nothing to show.

## Options

| Option | Verdict |
|---|---|
| A member id on the data disk | It is the one thing that is gone. Systems that do this need "remove, then add". |
| The network address | Proves nothing, and changes when the machine is replaced. |
| A one-time join token | A manual step at 3 a.m., and an old image would not ask for one. |
| **Three facts from three places** | Chosen. |

- The **certificate**, kept off the data disk, proves the cluster and the slot. It earns the right to
  read the log and to ask for a seat, nothing more.
- The **incarnation**, drawn at each start and never stored, tells this life from earlier ones.
- The **committed seat** grants the vote.

So the disk proves nothing, and needn't.

## What remained

**Two processes with one certificate.** The primary won't unseat a holder that still answers, and
tells the second that the slot is taken. If the slot is the primary's own, its followers say so. The
second process is usually at an address that nobody dials, so that reply goes back on the connection
that the poll came in on. It exits only after being told so for five seconds on end, because just
after a restart its own dead predecessor still looks alive.

**A disk from an earlier founding, with the same certificates.** Every message carries the log id. A
blank replica takes the id from the quorum of voters that answers its first poll, and copies nothing
before that, so a stray peer can't seed it. A replica that hears a quorum of voters with another id
exits and leaves its directory alone. The exception is a disk that holds only an uncommitted founding
entry: that is what an interrupted `init` leaves, so it counts as having no history, and is overwritten.

**A disk in the wrong machine.** The directory records its cluster and slot. That is a guard against
mistakes, not a proof of anything.
