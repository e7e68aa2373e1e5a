# The package, the manual and the changelog for version 7

**Status: current.**

An independent check followed the manual as a new user, at e3f153ca and again at 0ad37440. It found [one wrong answer and several stumbles](../bugs/client-as-is-ignored-beside-address.md), all in the command and all fixed.

| What was run | Result |
|---|---|
| `go install` and `scripts/release`, in a fresh clone with shared caches of Go | Three archives and two packages |
| `apt install` of the package, and the README's session as the user `ledgerlog`, outside the checkout | It pays, also through a front. A purge leaves only the user. |
| `import` as root, `chown`, and five replicas as that user | The imported balance is served |
| About 150 commands for parties, fronts, adjustments, guards and lists, with bad input | The finds above |
| About 35 CSV files and 20 cluster files, as spreadsheets and editors save them, and with typos | Each was read rightly or refused, except as below |
| A rolling upgrade from 862f73da, without load, and 14 commands before and after | The same output, but for the CSV's new column `party`. The old command works with the new replicas until it meets a new kind of record. |
| Flags, keys of the cluster file, JSON keys, metrics and their labels, against 862f73da | None is gone |
| `apidiff` of `client`, and 862f73da's Go examples | Only internal types have moved, and the examples compile |
| Three replicas and a front for arm64 under qemu-user, beside two for amd64, under load and with a wipe | No call failed, and each build verifies the other's directory |
| `scripts/known-bugs` at 0ad37440 | Every marked test still fails |

**Left as it is.** `import` reads `1,000` as an amount of 1 and a memo of `000`, if that row also omits its last column. Any complete row with such an amount is refused for its number of fields.
`--legs` refuses the ambiguous row too. In an export of millions of rows, that rule would refuse every small amount that a numeric reference follows. The column `balance` exposes the mistake.

**Not run:** systemd, Docker, Kubernetes, S3, macOS, and the clients for Python and Java.
