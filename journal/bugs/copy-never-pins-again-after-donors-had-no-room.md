# After donors once lacked room, a copy never pinned again, and writes stayed slowed

**Status: fixed.** It was found by an independent check of [the rules for pinning](../pin-when-following-stalls.md), and was never released. It lost no write.

**How it showed.** A copy lost a pin beside tight donors, whose disks were then enlarged. 150 s later the replica had no vote, and writes were held at a third.

**Cause.** The receiver remembered that donors lacked room until its copy ended.

**Fix.** An inventory says how much free space the donor has gained since it was last tight. The copy may pin again once a donor that lacked room has gained more than the copy lacks.
"No longer tight" would not do: giving up the segments can end the tightness, and the copy would lose one pin after another.

**Test.** `TestACopyPinsAgainAndSlowsNoWritesOnceDonorsHaveRoom` in `internal/testing/sim`.

**Cost.** One more field in an inventory. The rule is cautious, since only a part of what the copy lacks may expire. A restarted donor counts all its free space until it is next tight, which can waste one pin.
