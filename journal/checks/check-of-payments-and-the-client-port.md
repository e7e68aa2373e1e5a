# A check of payments, the client port, and the fixes since d13fc58e

**Status: current.**

An independent check used real, unchanged processes as a user would. Its author wrote none of the product. It ran at e26de015, 62ebde7e, 5e661187 and 544b0fec, on two cores of a busy machine.
Its scripts are not in the repository.

**At cluster version 5 nothing was lost or paid twice, and no replica crashed.** The check found two wrong answers, which are fixed. A loss at version 4 and a stall of Python clients remain.

## Findings

| Finding | State |
|---|---|
| During a change of authority, `certs revoke` reported success, and a certificate of the new authority went on paying. The replica that served the command did not trust that authority yet. | Fixed in a507dbb5, and checked again. |
| An account could be opened with the id of an open hold, once that id's second was closed. A look-up then gave the hold, and not the acknowledged opening. No money moved. | Fixed in 5cdcd7a5, and checked again. |
| At version 4, two blank members whose file named a running copy served that copy, although the real cluster dialled them. They lost 413 acknowledged writes in 12 s. | **Not fixed.** 68288482 states it in [the guarantees](../../docs/guarantees.md#when-two-branches-meet). |
| Python's grpcio 1.51, with nine TLS channels, did not reconnect after all replicas restarted. All five runs gave up, after 74 or 104 s, and two of those were on 21020fdc. One channel took 14 s. | **Not fixed.** With `wait_for_ready=True` it took 2 to 3 s. |

The stall's cause is inferred: with no call pending, the library polls only every 5 s, and so its handshake outlasts one side's time limit.

Lesser points, all seen at e26de015:

- Once an ended hold's record has expired, a repeat of `hold place --expires 1h` exits with 3, although the receipt is kept. The command can no longer learn the first deadline.
- A replica of 21020fdc ignores the `account` of `ReadLog`, and returns `next` as 0. The command reports that as an error, but a stock client must notice by itself.
- `tail --through N` exits with 0 when the log ends before N. `--if-version 010` means 8.
- Directly after `init`, status said that the network between all replicas was down or too slow.

## Payments under faults

Three writers, two readers and a tail used stock gRPC on five replicas, and recorded their calls. They drew every kind of operation, up to 256 legs, amounts up to 2^63 - 1, binary memos, retries and changed retries.
A model in Python replayed the log. Its author had read the ledger's rules in the code, but wrote the digest from [the manual](../../docs/payments.md#audit) alone.

| Promise | Rule |
|---|---|
| P1, exactly once | Every receipt matches the log. No id runs twice. A changed body gets a conflict, and only an expired id is called expired. |
| P2 | Balances, look-ups and holds match the model at their position, which is not before any earlier receipt. A filtered page has exactly the account's records. |
| P5 | All five replicas vote again within 90 s of each fault. |
| Payments | Each outcome, declined account, writer and ending matches the model. No hold expires early. |
| Cuts | The contents and the digest match the model, whichever replicas serve the pages. |

Seven runs covered 387,625 records, 1,153 reads of cuts and 121 faults: one or two wipes, two kills, two pauses, or a kill of all five. Six had retention, and four began with a rolling upgrade from 21020fdc.
`verify` passed on two disks after each. In the last three, the digest was also computed from `tail --json` and `cut show --json`, and matched.

Besides the old build's filter, three runs raised alarms:

- Two ended with 257 and 7 receipts beyond the recorded log, so those receipts are unchecked. The Python stall explains the second, and probably the first. The tail now uses `wait_for_ready`.
- One reported three losses and a wrong look-up, because the model took a name and its spelling as a UUID for two ids. The answers that it printed were right.

Both seeds passed with the mended recorder and the same rules. Threads draw from one generator, so a seed does not repeat a history.

## The rest

| Subject | What ran | Result |
|---|---|---|
| Commands and JSON | The manual's page, about 80 further calls with bad input, wrong roles or the command of 21020fdc, and 1,500 random page tokens | Clear errors. Old readers stop at the first new kind. |
| The Go client | Two runs of 60 callers on one client, for 50 s, through an upgrade and wipes | The balance matched the receipts. Denied amendments failed no other call. |
| Stored state | 70,000 accounts and 50,000 holds, through `salvage`, retention, a flipped bit in each large blob of one replica, and a wipe | The same cut on all replicas. `verify` found the damage. Each hold posted once. |
| Copies | Members with data at versions 4 and 5, and blank members at version 5 that the real cluster dials | None served the copy. The blank ones were left on its branch, awaiting `set-aside`. |
| Retries after an upgrade | 2,206 answered retries from four kinds of client, at a replica that was wiped 12 times | None was stale, or paid again. |
| Revocation | Future-dated and expiring certificates, cached chains, resumed sessions, open connections, a wipe and a restart | All refused when they should be. |
| Spares | Six patterns of thin or cut links on an idle cluster, and then one choice of as many kills as status allowed | Status never counted too many. A write took at most 0.2 s. |
| The client port | 16 kinds of bad client, which stop reading, half-close, reset, drip, or send huge requests | No call of another certificate failed. In the second run the slowest took 0.64 s. |

A new connection waited 5 s behind 4,800 stalled handshakes from its own address. Unread `BatchLookup` calls for large transactions took a replica to 1.1 GB.

## Not covered

- Power cuts that lose unsynced writes: killing a process keeps the page cache.
- `retain_ids`, whose least value is a day. Wrong clocks, full disks, and changes of membership with open holds.
- Partitions under the load of payments, and so P3 and P4. Shapers with bursts, and spares under load.
- Files of legs in CSV, ledgers of millions of accounts, and any figure of speed.
