# A restarted primary with a slow clock, cut off from one site, posted expired holds

**Status: fixed.** That holds from cluster version 6. [Version 5 still shows it.](core-version-5-judges-a-post-only-on-arrival.md)

**How it showed.** An independent check of the clocks restarted one replica ten minutes slow, cut its links to two members, and had it elected. All five ran. Posts that were sent up to 1.5 s late were applied, and receipts were dated up to 9.5 s before their requests.
[The check at the primary](core-outdated-bound-on-the-time-posts-an-expired-hold.md) stopped the posts, but the script still got a receipt that was 1.8 s early.

**Cause.** A new process sets its holdover clock by a time that three clocks have reached. This one heard only three, and its own slow clock was among them. Its two peers knew better, and could not say so.

**Fix.** A beacon to a peer whose clock is known to be slow carries a time that f+1 wall clocks have shown (`Clock.ReachedFor`). The peer raises its holdover clock to that time.

| Option | Why not |
|---|---|
| Adopt the two peers' holdover clocks | Two fast monotonic clocks could move the log's time ahead for good. The time in the beacon has no elapsed time added to it. |
| Send the gateway's time with each forward | It would miss the primary's own clients. |

**Test.** `TestAHalfCutPrimaryWithASlowClockDatesEntriesRightly` in `internal/replica`. The script now gets a current receipt, and then `HOLD_EXPIRED`.

**Cost.** Ten bytes in each beacon to a replica with a slow clock.
