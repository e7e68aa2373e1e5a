# Revocations are kept in the log, and nowhere else

**Status: current.**

`SetRebuildCeiling` is now `SetRebuildMaxRate`.

## The problem

Revocations were a file, `revoked.txt`, that an operator copied to every replica. The guide to replacing a machine did not copy it.
An independent review followed that guide, and a revoked key moved money through the new machine.

The tests missed it because all their replicas shared one directory of certificates, so the file was always everywhere.

## The options

| Option | Verdict |
|---|---|
| Keep the file, and mend the guide | One forgotten copy still fails open, silently. |
| The log, and a file for use without a quorum | Two lists that can disagree. Without a quorum a leaked client key can neither read nor write, and the authority can be replaced without one. |
| A new kind of entry, with its own state | It would need its own place in checkpoints, and its own defence against late copies. |
| A field of the settings | Chosen. Settings are already in every checkpoint, and change by compare-and-set. |

The price is that each change of settings repeats the list and brings a checkpoint. The list is bounded at 64 KiB, which is 2,978 names of 16 bytes.
Nothing drops off it by itself, since only a clock could say when. Go clients used to be able to read the file and refuse a revoked replica. They now [hear the list from the replicas](revocations-by-witness.md).

## Being in the log was not enough

A replica enforces what it has executed, and there were three ways to take calls without having executed the list.

- A replica voted, and served, with up to 128 entries unexecuted. It now serves only once it has executed its own seat.
- A rebuild executes nothing for hours, but answers admin calls. It now enforces the list in the manifest that it is copying, and a
  blank replica refuses `SetRebuildCeiling`.
- A follower relays writes and their receipts without executing them. With its execution hung, it served a revoked writer for as long as
  the hang lasted. Peers now tell each other which list they have, and a replica that stays behind for an election timeout stops serving.
  Stopping at once would refuse writes on followers at every revocation. Stopping for any change of settings would let a change of
  retention drive clients off every lagging replica.

That wait first ended only at the version that the peer had shown. An independent review saw that one corrupt version would then stop every healthy replica until
it was restarted. The wait now also ends at the entry that the peer had executed, since no real revocation that it knew of can lie beyond.
We did not end it when the peer withdraws its claim: a peer that restarts withdraws true claims too, and a corrupt one may never withdraw.

[The guarantees](../docs/guarantees.md#revocation) list the windows that remain.

## The cutoff, with other authorities

`ledgerlog certs` backdates by a day, for slow clocks, so the cutoff was put a day back too. An independent check then revoked a name whose certificate
a company's authority had renewed an hour before. The command reported success, and that certificate went on paying. `member remove` had the same gap.

One function now dates both new certificates and cutoffs (`internal/server/pki/cutoff.go`). It backdates only if ledgerlog made every trusted authority, and the holder's
known certificate. Nothing that is stored or sent changes, so replicas of earlier builds enforce the new cutoffs.

| Option not taken | Why |
|---|---|
| Never backdate | Renewals would fail on slow clocks, and an earlier build's `certs replica` would make revoked certificates for a day. |
| Put the time of issue in an extension | An earlier build's `certs revoke` would miss such certificates. |
| Replicas date other authorities' certificates a day earlier | A stored `--keep-latest` would then revoke the certificate that it spared. |

## No date can do it

That still missed a certificate that was dated in the future, by a fast clock or by an authority that issues renewals ahead, and one that a second tool signed with the same `ca.key`.
A certificate that was issued before a revocation and dated after it is byte for byte what its replacement could be. So no rule about dates can tell them apart.

From cluster version 5, a revocation makes up a random token, and refuses every certificate of the name that lacks it (`internal/server/pki/token.go`). `--keep-latest` spares one fingerprint.
The price is one more URI for those who use their own authority, and a list of 1,200 to 2,100 names in place of 3,000.

| Option not taken | Why |
|---|---|
| A cutoff further ahead | Any margin can be exceeded, and the replacement is refused for as long. |
| Each replacement is enrolled by fingerprint | Every later renewal would need a quorum, also a replica's that the quorum waits for. |
| Exempt an authority that the replica did not trust yet, so that a new authority needs no tokens | We built this first. An independent check revoked a name in the middle of a rotation, when only some replicas trusted the new authority. Its certificate went on paying. |
| A new field in `Revoke` | An old server would ignore it, and report success. So `RevokeAll` is a method of its own. |

## Locking yourself out

A certificate can't revoke itself, so an admin always remains. A replica is not revoked if the quorum needs it. A cutoff can't be
in the future, where it would refuse the replacement too. These guard against slips, and not against a hostile admin.
Whoever holds `ca.key` can always make an admin of a new name.
