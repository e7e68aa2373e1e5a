# A review of standbys and membership, of deadlines, and of stripes

**Status: current.**

An independent review read the code of [standbys and membership](../standbys-and-joint-changes-of-members.md) at 729a996, and compared it with the specification rule by rule.
It found no way to lose a write within the specification's budget of faults. The specification does not check liveness, and has neither addresses nor an entry for a removal. The stalls lay there.

| Found | Shown by | Outcome |
|---|---|---|
| The entry that removes a standby reached only that standby, and the power failed. The standby had the best log, so it called the roll. It then waited for ever for its own acknowledgement of an opening entry that gave it no seat. The members followed it, and so never called. | The script `leaver-calls-the-roll` | Fixed in ff9cd6f, by someone who found it independently: a caller waits for itself only if the entry seats it. |
| A wiped replica never rejoined if no peer was still where its cluster file said. Peers left the new addresses out of their beacons, because its last beacon before the wipe had shown that it knew them. Without the addresses it could send no newer beacon. | The script `wiped-member-finds-new-members` | Fixed: a silent peer is always sent the addresses. |
| The guarantees said that a former member's disk stops counting as forgotten once the change is stored everywhere. That is true only of a blank disk. With three members, old images of two former members and one wiped member restarted the old cluster, and lost a write. The guarantees also said "stored", where the specification shows that the change must be acknowledged with a seat. | A script that went beyond the simulator's budget, and was not kept | [The promise](../../docs/guarantees.md#the-limit) is narrowed. No rule for quorums can help, because the images know nothing of the change. |
| In a cold start, a standby with the best log and a broken link to one member keeps the members from calling the roll. | The script `standby-outdoes-the-members` | Written down as a limit. Ignoring the standby would be safe within the budget, but beyond the budget its log may be the only copy of a write. |

With both fixes, 480 generated scripts passed. They crossed six changes with every set of followers that the entry could reach, and with five kinds of power cut, crash and wipe.

## Noticed by reading, and left

- A removal of a slot that the cluster does not have succeeds, and revokes that slot's certificates. That is how an interrupted removal is finished. But it also revokes a
  certificate that was made for a `member add` that has not finished. [That has since been fixed](../bugs/operator-remove-of-absent-slot-revokes.md).
- The Go client checks the log's id on its stream, but not on calls to the admin service. So an admin call could reach another log at a learned address, if that log has the same
  cluster name and authority. The same was already true of the addresses that the client is given.

## Read, with nothing found

- **Deadlines and admission.** A gateway reports a refusal only if no attempt is in flight or in doubt, and the primary refuses a batch only while the batch is in its queue.
  A gateway's batch never changes after its first attempt, and the Go client gives each attempt a new tag. So no receipt can go to another operation.
- **Stripes.** A stripe passes the whole handshake, and can join only a connection of the same slot, by a secret of that connection's TLS session. Fragments are delivered
  in order of their numbers. A repeated number or a failed stripe ends the connection, and reading stops at the first gap.
