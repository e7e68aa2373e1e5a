# On full disks, the hold on expiry could last for ever, and no lower limit brought writes back

**Status: fixed.** No release had this bug.

**How it showed.** An independent check of [the hold](client-lengthened-window-pays-twice.md) found it. The disks were full, and the cluster had been down for longer than `retain_age`.
`set retention --size 100MB --age 0` lifted the limit on age, and so began a hold. After that, neither `--size 5MB` nor `--age 1s` freed anything.

**Cause.** The hold lasts until a recorded position expires, and that position was the end of history. So expiry needed a new write, and a new write needed expiry.
Our test lowered a limit only in the change that began the hold.

**Fix.** A change that lowers a limit deletes what is past that limit, whatever the hold says. The dry run reports the same. What the change keeps stays held.

**Tests.** `TestLoweringALimitFreesHeldHistory` and `TestWhatALowerLimitKeepsIsStillHeld`.

**Cost.** A retry that is in flight at such a change [can pay twice](client-lengthened-window-pays-twice.md). History may still grow to twice the lower limit before the hold ends.
