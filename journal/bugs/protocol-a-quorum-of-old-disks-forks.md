# A majority of an earlier membership, with at least one undetected image among them, can still start a second cluster

**Status: open.** No rule inside the replicas can fix it.

**How it shows.** With `cold_start_wait`, three machines are cut off from a healthy quorum, and restart their old log. At most two of them are members. They are:

- snapshots of whole machines, from before a machine was added and swapped in; or
- such snapshots from before the cluster shrank; or
- two such snapshots, and a machine that was replaced and runs again in its old slot.

Without `cold_start_wait` every old member must answer, so the real quorum must be on other machines altogether. That takes at least three swaps or replacements, or two and a shrinking, and still an image that no watermark exposes.

**Cause.** The three hold exactly what they would hold after a power cut in which the other two died, and they get the same messages. In that case they must go on.
The specification's runs `forks-added-later` and `forks-shrunk` show the first two cases with every rule in place.

**What was done.** Everything outside the data disks [is used](../old-machines.md): the answerers' cluster files, the watermarks of blank disks, and the Go client's memory of what it has seen.
The primary refuses the changes that are sure to leave such a disk behind, unless it is given `--allow-old-disks`.

**Test.** `TestAQuorumOfOldDisksStartsNoSecondCluster`, which is expected to fail.

**What remains.** A fix needs a witness that no snapshot includes, such as a counter in another system. Until then: restore no machine from a snapshot, erase every machine that leaves, and leave `cold_start_wait` off
if you cannot be sure of both.
