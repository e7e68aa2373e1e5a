# `salvage` dropped backed-up payments without mentioning the archive

**Status: fixed.**

**Found by** an independent check of the operator's tools.

**How it showed.** A replica was down while ten payments were made and backed up. The other disks were lost. A salvage of that replica began a log without the payments.

**Cause.** The command compared the disk only with running replicas.

**Fix.** It also reads the archive that the disk names, or the one that `--archive` names, since a lagging disk may not know. It refuses if the archive has an operation or a change of settings that the disk lacks, or a related log that ran later.
It compares entries and not positions, because a deposed primary's log may be longer than the archive, and yet lack what the archive holds.
`--behind-archive` overrides the refusal, and the new log then still gets the archive's revocations.

A bucket that cannot be read is reported in the plan, and stops nothing: it may have been lost with the disks, and a copy of set-aside data must not reach it.

**Test.** The script `salvage-archive`, and `TestEntriesThatMayNotHaveCommittedStandForNoOthers`.

**Cost.** The command needs the bucket's credentials, and waits for the bucket's answer.
