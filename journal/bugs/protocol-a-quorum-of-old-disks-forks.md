# A majority of an earlier membership, with at least one undetected image among them, can still start a second cluster

**Status: partly fixed.** [A copy of a directory now has no history](../a-copy-has-no-history.md), and cannot cause this. What remains needs a disk that has gone back unseen, and is [a stated limit](../../docs/guarantees.md#the-limit). The case with no image is fixed. So is the case in which the log shows that a machine was replaced: [that machine no longer answers for its slot](../generations.md). All but one of the other cases need an operator's consent.

**How it shows.** Old machines are cut off from a healthy quorum, and restart their old log. At most two of them are members.
`blackbox/run -every -seed 9110 -only images-before-shrink` loses receipts in that way, after it has given the consent.

| Case | Now | Shown by |
|---|---|---|
| No image: replaced machines, one of them in a vacant seat, beside a wiped member | **Fixed,** from cluster version 2 | the script `replaced-machine-in-a-vacant-seat`; the runs `forks-vacant-*` |
| Images from before an addition | Refused without `--allow-old-disks`, whatever the settings | `limit-wait-and-addition`, `limit-addition` |
| Images from before a shrinking, with or without swaps | Likewise | `limit-wait-and-shrinking`; for the default settings, only the simulator |
| With `cold_start_wait`: snapshots and a replaced machine, or the setting turned on after a change | The setting is ignored without `start --allow-old-disks` | `limit-wait-and-new-machine` |
| With the default settings: an image, and other machines that answer in the healthy members' slots | **The limit,** and nobody is asked | `limit-new-machines` |

**The case with no image.** Two seats are vacant, the power fails, and two seated machines are replaced. The roll call's entry then rests on the disks in the vacant seats. A vacant seat named no disk,
so in a later call an earlier machine of that slot counted too. Now a vacant seat names its last disk. A roster's layout is unchanged: such a seat is written with a reserved incarnation.
An earlier build would take it for a filled seat, and count its disk as a witness, so the rule needs a new cluster version.

**Cause of the others.** The old machines hold exactly what they would hold after a power cut, and they get the same messages. In that case they must go on. The [specification's runs](../../spec/README.md#old-machines)
`limit-*` close a call only on answers that a power cut could give, and still lose a write. Everything outside the data disks [is used](../old-machines.md): cluster files, watermarks, and the Go client's memory of what it has seen.

**Why every addition and shrinking asks.** The primary used to ask only with `cold_start_wait`, or while a member was down. But one addition and a swap are enough under the default settings,
if the images are from a moment when two seats were vacant. The primary cannot know which images exist.

**Tests.** The scripts above and `changes-that-old-disks-miss`, `TestTheColdStartWaitTakesEffectOnlyOnceItsRiskIsAccepted`, and the command's script `old-disks`.
`TestOldDisksStartASecondClusterOnlyIfNothingExposesThem` plays each case twice: with copies, which lose nothing, and with images, which do.
`TestTheLimitOfAColdStartFromBothSides` tries 35 fates of three disks, and loses a write exactly where the limit says.
[When the two sides meet](../../docs/guarantees.md#when-two-branches-meet), both keep their data. Writes that the second one has taken meanwhile are on another branch.

**Cost.** `member add` and `member demote` always need the flag, and a replica that is upgraded loses its `cold_start_wait` until it is given the flag. There is a new cluster version, and up to 18 bytes in a roster for each vacant seat.
An old image in a vacant seat no longer counts toward a restart, if it is from before that slot's last wipe.

**What remains.** The last case has no command at which to ask. It needs two machines with one slot's certificate, each reached by some of the others. The only steps on the way are the seating of a blank disk and a restart after a power cut,
and P5 promises both without an operator. A fix needs a witness that no snapshot includes, such as a counter in another system. Until then: restore no machine from a snapshot, and erase every machine that leaves.
A cluster at version 1 keeps the case with no image until `ledgerlog upgrade finalize`.

**Review.** An independent review found the case with no image, and mended three things, which the scripts `changes-that-old-disks-miss` and `old-images-hear-of-a-primary` show. Two were gaps in when the primary asked.
The third was that old disks went on although a peer with a working primary told them of a commit that they lacked.

A second review agreed that no rule can close the last case. It added the plainest form to the marked test: three disks that are exactly those of one earlier moment, and two blank ones, which P5 obliges to restart.
It made `status` name the replicas that ignore `cold_start_wait` (the command's script `ignored-wait`), since only their logs said so. And a quarter of the seeds run at version 1 again, as every cluster does until its upgrade is finalised.

**Still open.** [The last attempt](../a-name-outlasts-a-restore.md#snapshots-of-machines) failed too. `TestSnapshotsOfMachinesStartNoSecondCluster` is expected to fail.
