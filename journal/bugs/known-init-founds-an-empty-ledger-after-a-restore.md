# After a restore to a mistyped path, plain `init` founded an empty ledger

**Status: partly fixed.**

**Found by** [a check of copies](../checks/check-of-copies-and-names.md), and shown again by an independent check of the known issues.

**How it showed.** Every machine and the certificates were lost. The ledger was restored to `data_0`, the replica started on `data-0`, and `init` was run without the `--log-id` that `restore` prints. It founded an empty ledger, and exited with 0.

**Cause.** `certs` gives every new authority a permit for one empty ledger, and blank replicas cannot tell a new cluster from a lost one.

**Fix.** Both sides now look for the ledger that was meant:

- `restore`, `salvage`, `migrate` and `import` spend a permit that the cluster file leads them to.
- A blank replica looks in the directories beside its own for a ledger of its cluster that was never founded, and reports it in its status. `init` then refuses, unless it is given `--new-ledger`. That works if the permit is made later, or is on another machine.

Refusing to *start* beside such a directory was rejected: a forgotten one would keep a wiped replica from rejoining.

**Test.** The script `mistyped-path`. The script `mistyped-path-far-away` shows what remains.

**Cost.** A blank replica lists one directory at its start, and waits up to 5 s if that hangs. After a trial `import`, an empty ledger needs `--new-ledger`.

**What remains.** The ledger is under another parent directory, or on a machine that runs no replica, and the command did not see the permit. The replicas and `init` then see exactly what they see on a cluster's first day. Only demanding `--new-ledger` always would end that, which would break every script that follows the manual. The restored directory and the archive are unharmed.
