# A salvage overlooked a revocation that was only in the write-ahead log

**Status: fixed.** A reading of [the earlier fix](operator-salvage-at-version-5-still-takes-an-older-token.md) found it.

**How it showed.** A replica logged a revocation, and died before it wrote that revocation's checkpoint. Another branch of the log had archived another token for the same name.
After `salvage --behind-archive`, the new log had the archive's token, and so admitted certificates that the disk had revoked. A test showed this; it was not tried on a running cluster.

**Cause.** The plan took the settings from the newest checkpoint, but the salvage executes the whole log. So the comparison with the archive used one list, and the merge another.
For the same reason, the plan overlooked an archive that had just been set or moved, and a replica that had just been added or moved.

**Fix.** The plan applies the log's changes of settings. It takes the revocations from the log's end. It takes the addresses and the archive from the last committed entry, because the old cluster may never have seen a later change. If that entry knows no archive, a later one counts.

**Test.** `TestASalvageComparesARevocationThatIsOnlyInTheLog`, in `internal/replica/archiver`, and `TestThePlanHasTheSettingsThatAreOnlyInTheLog`, in `internal/archive/salvage`.

**Cost.** A plan reads the entries after the checkpoint once more. At cluster version 5, a name needs new certificates if the log alone has its latest token, and an archive that is ahead has another.
