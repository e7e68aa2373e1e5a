# A standby that only the primary cannot reach gets no seat for as long as that primary leads

**Status: open.**

**How it showed.** In the simulator, with a `vacate` of one second, a member restarted just as the primary's link to it broke. It was swapped out before the primary had handed over,
and then stayed without a seat. All five members voted, and writes went on. The cluster only lacked a standby that it could swap in.

**The cause.** Only the primary seats a replica. It hands over if another replica reaches *members* that it cannot, and links to standbys are not tested.

**What to try.** Report the links to standbys in beacons too, and hand over for them. That would spend an election on a replica that no commit needs. It has not been tried.

**The test** is `TestAStandbyThatOnlyThePrimaryCannotReachGetsItsSeat`, which is expected to fail. The seeds excuse a standby without a seat while the primary is faulty and every healthy member is seated
(`strandedAsStandby`), except when this bug is selected with `LEDGERLOG_KNOWN_BUG`.
