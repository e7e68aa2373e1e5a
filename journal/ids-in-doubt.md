# A log that has forgotten ids runs only those that are proven new

**Status: current.**

Under `retain-ids`, and for ids that expired before cluster version 5, a late retry without `after` paid again. We had
[proved](bugs/client-late-single-call-pays-twice.md) that a log of bounded size must either do that or refuse some new payment, and had chosen the wrong side. A refusal is safe.

## How we knew

Three marked tests failed, and an id that expired under 21020fdc paid again on real processes. An independent check then found that the fix for look-ups had given "id expired"
[two meanings](bugs/client-of-e27a0155-is-told-a-new-id-will-never-run.md).

## The options

Only the chosen ones were built. The others were rejected by argument.

| For the rule | Result |
|---|---|
| Delete `retain-ids` | At 120,000 random ids a second, receipts take 373 GB a day for ever. Ids from version 4 would still pay twice. |
| Count a missing `after` as zero, at the primary | It refuses whole batches, with their UUIDv7 ids and the retries whose receipts are still held. Only execution knows whether an id is found. |
| Exempt openings, since account names are rarely UUIDv7 | An opening could take a forgotten payment's id. That payment's retry would then get a conflict, whose advice is to pay with a new id. |
| **Decide for each operation in execution** | Chosen. A retry that is still remembered gets its receipt with no `after`, and a peer confirms each refusal. |

| To bring `after` to execution | Result |
|---|---|
| The gateway writes it into its request | A gateway learns of an upgrade after the primary. Its requests would lose their proof for a moment, and be refused for good. |
| One value for a batch | A batch mixes callers, and the pre-check sets a bound that is no proof. Separate batches would be tiny under a mixed load. |
| **The forward lists runs beside the body, and the primary puts them before the entry** | Chosen. The primary knows the entry's version, and 862f73da passes over the field. An entry without `after` is unchanged. |

The primary still refuses an `after` that is too old before it reaches the log, because version 6 needs that, and so does the pre-check.

| To tell that a UUIDv7 is new | Result |
|---|---|
| By the time of the oldest record, as look-ups did | That needs the disk, and its answer depends on how entries are grouped. |
| An exact set of every forgotten date | One raw hash in 64 looks like a UUIDv7, with a date among 8,900 years, so the set grows for ever. |
| One range for the dates over a year ahead | Two stray ids would put all the years between them in doubt. |
| **The latest punctual date, the exact seconds up to a year ahead, and 64 ranges beyond** | Chosen. It adds under a kilobyte to a manifest. With raw hashes the ranges fill up, and after a year UUIDv7 ids need `after` too, as those hashes always do. |

| For the answer | Result |
|---|---|
| `STALE` with no flag | The Go client of 862f73da prints "refused, not committed", and that of e27a0155 may print "will never run". |
| A new reason | A stock caller was told that any other reason commits nothing, which is false of a batch. |
| **An outcome for callers that understand version 7, and otherwise `OUTCOME_UNKNOWN` with a flag** | Chosen. An old caller retries in vain, which is safe. |

The stream never sends the flag, because the checksum of an earlier client would leave it out. An earlier client's look-up fails as `INVALID`: with `EXPIRED` it would drop the message.

The command gets exit code 5, although [we once rejected a new code](answers-for-expired-ids.md). Code 3 tells a script to repeat the command, which cannot help here.

## No client fills in `after`

`after` is a claim about an id's past, and only whoever chose the id knows that past. A UUIDv4 that the Go client sees for the first time may be the retry of a process that died
three months ago. An option that says "my ids are new" would be a setting under which an id pays twice. The ids that the client and the command make are UUIDv7, and need no `after`.
So the client only offers `Client.After`, and the command prints a position for its user to add. A fixed position is safe in a script that is repeated, and `--after now` would not be.

## An earlier client's `after` covers only one operation

The Go clients of e27a0155 and 862f73da send one `after` for a whole call, even if some of its operations have none. We first left that to a line in the changelog.
An independent check then [made a forgotten id pay twice](bugs/client-earlier-after-covers-a-forgotten-retry.md) in that way.

| Option | Result |
|---|---|
| Believe the request | A program that follows the manual of 862f73da can pay twice. |
| Count the request's `after` as zero | The whole batch is stale, with its UUIDv7 ids and the retries that are still remembered. |
| **Let it refuse the write, but prove no id new** | Chosen, for a stream's write of several operations from a caller below version 7. Correct batches of such a caller are in doubt too, since the replica receives the same bytes. |

## Before finalising

Version 6 is frozen, so it still runs a forgotten id. A gateway could refuse such writes, but a rolling upgrade would then stop payments before anyone had been asked.
Look-ups change no state, so they give the new answer at once. `upgrade finalize` asks for confirmation if the log forgets ids, and names `after`.

**On real processes.** Five replicas that had forgotten ids under 21020fdc went from 862f73da to this build one at a time, and were finalised. One was then wiped. Meanwhile JSON clients made 34,076 transfers,
half with UUIDv7 ids and half with UUIDv4 ids and `after`. None was put in doubt, and the balance matched. At version 7 the commands of e27a0155, of 862f73da and of this build each retried a forgotten id, and none paid or was told "never".

A second check used a build whose least `retain-ids` was lowered, and set it to 15 s. Five processes took 20 kills, about half of them with a wipe, under new and repeated ids of eight kinds, with and without `after`.
A reader saw 153,012 payments, no id among them twice, and the balance matched. No look-up called a paid id absent. One kind came from clocks up to 40 s ahead, whose forgotten ids put the present second in doubt,
and so 30,834 new UUIDv7 ids without `after` were refused. With leads of up to 12 s none was. At the real minimum, that takes a clock which is a day ahead.

## Wrong guesses

- We took `after` for a property of the call. But one operation's value covered every operation of its batch, also a forgotten retry that had none. A missing value now counts as zero there.
- We meant to refuse an id before looking for its copies in the same group of entries. A copy without `after` that follows one with it would then be refused in one grouping, and be a duplicate in another.
  `TestNoIDRunsTwiceUnderRetainIDs` executes each log in both ways.
- We meant to begin the bound on dates at the upgrade's entry. A restore raises the version without that entry, so the first checkpoint at version 7 does it.
- We gave `after` to the simulator's random load alone. Seed 1000000428 then failed, because the writes that should fill the disks were all in doubt, and made no record. The scripted writes now have `after` too.
