# Votes belong to incarnations, which the log seats in a roster

**Status: current.**

A replica that has lost its disk must not be counted as if it remembered its votes. So each start of a process is a new
*incarnation*, which votes only after an entry in the log has given it a seat in the *roster*.
[A later entry](reseating-an-unaware-voter.md) adds one condition on seating.

## The problem

A wiped replica has forgotten what it acknowledged and whom it voted for. The recovery protocol of
*Viewstamped Replication Revisited* covers the first and not the second: a vote sent before the wipe
can arrive after the recovery (Michael et al., 2017).

We knew the size of it from a small randomised model of the voting rules, made before this code. Of
20 million schedules, 189,192 lost a confirmed write when a blank replica voted, and 1,195 when it
recovered properly but votes were counted by slot. With votes counted by incarnation, none of 100
million did.

## Options

| Option | Why not, or why |
|---|---|
| Trust the disk; have a flag or verb for "this one was wiped" | An old image looks like a restart, and an operator can forget the flag. |
| Crash vectors on every message (Michael et al.) | Sound, and needs no log entries. But every quorum needs a consistency check and retries, and it says nothing of a cold start. Not built. |
| Remove the member and add a new one, as etcd does | Sound, but manual, and the quorum size moves meanwhile. |
| **Seat incarnations through the log, with a fixed quorum** | Chosen (`c5f4edc`). It is membership change, done automatically at every process start. |

The price is that an ordinary restart costs two roster entries and some 400 ms of waiting for the old
incarnation to count as silent, and that losing a quorum of *processes* needs a roll call
([cold-start-by-roll-call.md](cold-start-by-roll-call.md)).

## Where the code departs from the first design, and why

**Only the holder of the best log takes the lead.** The design had the new primary, and a roll call's
caller, adopt the best log among the answers. That log may be a checkpoint and 2 TB ahead, so
"adopt" would have meant a rebuild inside an election. The pre-vote already shows who has the best
log, so that replica stands, and a vote that shows a better log is set aside. Every election that we
allow is one that the design allowed.

**Last-normal view is derived, not stored.** The design stored it, and so needed a second copy of the
log during a switch, an atomic swap, and a rule for when a torn tail invalidates it. We open each view
with an entry, and take the view of the last entry. It then can't rise early, a torn tail lowers it by
itself, and any valid prefix is as good as an old image. What is left of "keep the old log until its
replacement is durable" is that entries are dropped only by the write that contradicts them.

**A slot is vacated, then filled; never replaced in one entry.** Quorums of two rosters that differ
by a replacement need not overlap in any one incarnation. It can be argued safe, because the newcomer
doesn't vote until its seat has committed, but two steps need no argument, and the vacancy commits
while the newcomer is still catching up.

**A lagging voter keeps its vote while it copies a checkpoint.** Our first thought was that it should
resign, to take "the same path" as a wiped one. But with three voters left, one of them far behind,
that turns a slow cluster into one that waits for every listed machine. It has forgotten nothing, so
it stays.

**A primary that must change view resigns and goes through the pre-vote.** Rule: a primary that is
polled with a higher stored view moves above it. If it campaigned at once, a deposed primary waking
from a pause could unseat a healthy one.

**Silence is measured by echo.** A follower counts as heard at the time when the message that it
answers was *sent*. Otherwise a frozen primary would wake, read a queue of old acknowledgements, and
believe that it had a quorum; and a dead process's delayed messages would keep its successor out.

What the simulator and the reviews then found is in [simulator-checks-invariants.md](simulator-checks-invariants.md).
