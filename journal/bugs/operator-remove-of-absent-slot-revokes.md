# `member remove` of a slot that the cluster did not have succeeded, and revoked that slot's certificate

**Status: fixed.**

**How it showed.** An operator typed the slot of a new machine that had not been added yet. The command said "Done", and the later `member add --wait` waited for ever, since the machine was locked out.

**Cause.** A removal changes the roster, and then revokes. The server could not tell a removal that had been interrupted between the two from a slot that was never there, and so finished both.

**Fix.** A slot is in the directory of locations before it leaves the roster. A slot that was added is there already, and a founding slot is now put there once the primary has said that it would accept the removal.
A slot that is in neither the roster nor the directory is refused as invalid, also in a dry run.

**Tests.** `TestRemovingASlotThatTheClusterLacksRevokesNothing` in `internal/server`, and `TestAnInterruptedRemovalOfAFoundingSlotIsFinishedByRepeatingIt` in `internal/front/api`.

**Cost.** Removing a founding slot commits one more change of settings. No format changes.

**What remains.** A slot whose `member add` was interrupted after it recorded the location counts as known, so removing that slot revokes it.
If the asked replica's cluster file lacks a founding slot, and that slot's removal is interrupted, the repeat is refused: revoke the slot with `ledgerlog certs revoke`.
