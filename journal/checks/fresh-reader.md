# Following the manual from a fresh start

**Status: current.**

An independent check read the README, the changelog and the manual, except the page on performance. It followed them on a build of 07c9139a, before reading the code behind those commands.
The clusters were real processes on one machine, with up to 220,000 operations. No step lost a write that the manual promises to keep, or gave a wrong answer. One runbook made a false promise, and is mended.

## What was followed

| Page | Steps |
|---|---|
| README, tutorial, payments, statements | Every command. The longer rebuild ran for 14 s, and not for three minutes. |
| Audit | A Python program, written from the page and the schema's numbers, computed a cut's digest from saved JSON. It matched on the first run, with every kind of record but a declined cut. |
| API and examples | The calls by curl, in plain text and with TLS; conflicts, `after`, `understands` and expired ids; the four short examples. |
| Monitoring | Status, the page and the HTTP health checks. Every metric and alert that the manual names exists. |
| Runbooks | Maintenance, a dead disk, a lost site with new addresses, a power cut with and without `resume`, `cold_start_wait`, an old image, a wrong slot, a corrupt file, low and full disks, and a salvage. |
| Two branches | Three restored snapshots and `resume` lost a payment on purpose. `set-aside`, and a salvage of the copy, found that payment again. |
| Certificates | Revoking a client, an admin and a replica; undoing a revocation; replacing the authority. |
| Membership | An automatic swap, moving a replica, growing to seven members and shrinking to five. |
| Backup | A directory as the archive: backup, verify, restore to a time, an outage, repair, skip and prune, and old reads before and after pruning. |
| Upgrades | From 21020fdc, with a rollback of one replica. An old client's 118 transfers all succeeded, once each. Also a migration from cf594d3. |
| Testing | One simulator seed, the small amnesia scenario, and a recorded benchmark with a wipe. |

The check did not run the package, systemd, Docker, S3, Prometheus, an authority of one's own, or the clearing example. It did not provoke a divergence, a wrong clock or a slow link.
[The check of the release](release-check.md) covers the package and systemd.

## What was mended

- The runbook for full disks said that reads go on. With three disks of five completely full, no replica voted and reads were refused, until space was freed.
- No page showed `ledgerlog start` in full, although the runbooks called it "the usual command".
- One step of deploying could be read as copying the keys to the data disk.
- The runbook for a lost site started the new replicas before their addresses and certificates were right.
- A replica that is not serving can report a position before its last acknowledged write. In the fork, the disk with the lost payment at position 122 showed 121. The runbooks now warn of that.
- No page said what to do with the watermarks after a dead disk, a restore or a salvage. They can stay.
- The check itself forgot that a restore undoes later changes of settings, and ran without retention. Repeating those changes is now a step.
- The page on pruning did not say what is lost: old statements, and the look-up that settles an expired id. After pruning, `archive verify` does not execute the records before the oldest snapshot.
- `backup` waits for ever on a failing bucket unless it has `--wait`, whatever `--timeout` says.
- The API's page did not say where JSON carries a `Failure`, that responses use camel case, or that plain JSON cannot call `Tail`.

## The safety argument

The argument in `docs/protocol.md` was compared with the code for quorums, view changes, seats, recovery, reads, the roll call, short calls, incumbents, old machines and generations.
Of the specification, the README and the rule for branches that meet were read, and no model was run. The reading found no hole. The page left out four conditions of the code, and now has them.

- A process that gives up its vote becomes a new incarnation. Step 2 of the roll call depends on that.
- A read counts its quorum by the roster that has committed when the read is answered.
- A short call counts only the members that a roster seats.
- A branch does not stop for another that is not serving and lacks a quorum of disks.

The code and the model differ in one rule. If two branches left at the same entry, the model stops both, but the code lets a branch go on if it alone has taken writes.
By inspection, at least one side still stops in each of the four cases. The specification's README now says that this exception is not modelled.

## Left as it is

With three full disks and no kept receipts, status said that less history would not help "because its kept receipts are about as large". The advice to add space was right, but the reason was not.
