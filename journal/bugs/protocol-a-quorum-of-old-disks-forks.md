# A majority of an earlier membership, with at least one undetected image among them, can still start a second cluster

**Status: open.** No rule inside the replicas can fix the cases with an image.

**How it shows.** With `cold_start_wait`, three machines are cut off from a healthy quorum, and restart their old log. At most two of them are members. They are:

- snapshots of whole machines, from before a machine was added and swapped in; or
- such snapshots from before the cluster shrank; or
- two such snapshots, and a machine that was replaced and runs again in its old slot.

Without `cold_start_wait` every old member must answer, so the real quorum must be on other machines altogether. That takes at least three swaps or replacements, or two and a shrinking, and still an image that no watermark exposes.

**Cause.** The three hold exactly what they would hold after a power cut in which the other two died, and they get the same messages. In that case they must go on.
The specification's runs `forks-added-later` and `forks-shrunk` show the first two cases with every rule in place.

**What was done.** Everything outside the data disks [is used](../old-machines.md): the answerers' cluster files, the watermarks of blank disks, and the Go client's memory of what it has seen.
The primary refuses to add a replica or to shrink while a member is down, or with `cold_start_wait`, unless it is given `--allow-old-disks`.

**Test.** `TestAQuorumOfOldDisksStartsNoSecondCluster`, which is expected to fail.

**What remains.** A fix needs a witness that no snapshot includes, such as a counter in another system. Until then: restore no machine from a snapshot, erase every machine that leaves, and leave `cold_start_wait` off
if you cannot be sure of both.

**Review.** An independent review confirmed that the cases above cannot be told from a power cut. It mended three things, which the scripts `changes-that-old-disks-miss` and `old-images-hear-of-a-primary` show:

- With `cold_start_wait`, a healthy cluster shrank, or added to five or seven members, without asking. One faulty member of three then lost writes. Those changes now need the override.
- For one election timeout a new primary took dead members for alive, and so skipped the refusal. It must now have heard from every member.
- The old disks went on although a peer with a working primary told them of a commit that they lacked. They now wait.

Nothing asks for the override before a replaced machine returns, in the case without `cold_start_wait`, or if that setting is turned on after the change.

The review also found a case with no image, under the default settings. Two seats are vacant, the power fails, and two seated machines are replaced. The roll call's entry then rests on one disk that the old roster names.
Later that disk is wiped, and meets the two replaced machines and an earlier machine of a vacant seat. A vacant seat names no disk, so that machine counts, and they restart the old log.
The wiped disk's watermark stops this, if it has one. Unlike the others, this case can be fixed, by keeping the last disk's id in a vacant seat. But that changes the encoding of a roster, by which every build reads the cluster version.
Counting no disk without a seat would fix it too, but would break P5 for an ordinary wipe during a power cut.
