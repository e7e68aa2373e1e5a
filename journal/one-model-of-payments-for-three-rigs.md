# One model judges payments in the simulator, the lab and the outside checker

**Status: current.**

## The problem

Transactions, holds, amendments and cuts had to be drawn under faults by three rigs. Each rig had its own model of a transfer, of about 25 lines. The new rules take over ten times that.

## The model

| Option | Verdict |
|---|---|
| A model for each rig | Three copies of the same reading of the manual, and no more independence. |
| The outside checker imports the product's module | It could then import the product too. |
| **One package that imports only the standard library, with symbolic links in `blackbox/books`** | Chosen. |

The model is told each record, and says whether the rules allow it. It does not compute the one right answer, because the documents leave some choices open: which of an amendment's
two faults is named, how many expiries an entry has, and when an ended hold is forgotten. An opening or a transfer still has exactly one allowed outcome.

It was written from the schema and the manual. Two of its first readings were wrong, and both showed within a hundred seeds:

- It checked overflow and funds account by account. The manual checks every account for overflow first.
- It put an overflow of `held` among the other overflows. The ledger checks that last, and no document says where it belongs, so the model now allows either.

## The simulator

Drawing payments in the existing seeds would have changed every run, and ended two things that those runs test: an expiry disturbs an idle cluster, and a cut forces a checkpoint.
So payments have seeds of their own. Seeds 1 to 150 kept their digests, and took 57 s of processor time before and after.

`retain_ids` was at least a day, and a run lasts seconds. That limit protects operators, and execution does not depend on it, so it moved to the API. The two rigs with real processes still can't reach `retain_ids`.

Ten bugs were planted. One, in which an open hold runs again once its id is forgotten, survived 150 seeds of random retries. Each run now ends by retrying every open hold whose record has expired.

## The lab

A recording stores no bodies, so the new kinds are derived from their numbers too. A hold's post, void, expiry and end have the hold's number plus a fixed stride. A deadline is part of a hold's body,
so it is derived from the hold's number, the rate, and the time at which the load began. That is why payments need a steady rate.

A witness records a 64-bit sum of a cut, and not its 10 million accounts. The checker's cell gave one bit of its timestamp's fingerprint to the outcome, and keeps 15.
Workloads of plain transfers keep their quicker model.

Each scenario was run once at full size, on 16 cores of a busy machine with one shared disk. All three kept every promise, and both aims for speed were missed:

| Scenario | Result |
|---|---|
| `payments` | 1.97 million writes, 5,869 reads of holds and 13 of cuts were checked. |
| `cuts` | In the 20 s from the cut, the longest gap was 387 ms and p99 was 295 ms, against 41 and 42 ms before. The cause was not isolated. |
| `holds`, for 10 s | One pacer fell 0.6 s behind. With three, in an unchecked run, 240,000 writes a second had a p99 of 86 to 114 ms by site, against 34 to 52 ms for plain transfers. |

## What the rigs found

| Finding | How |
|---|---|
| A look-up of an open hold said that its id had expired, or under `retain_ids` that it was unused. | About one payment seed in nine. Mended in c3e27c1a. |
| A look-up that began early kept the answer "expired" for an opening that had committed before the look-up's position. | Two of 150 payment seeds, minutes after early look-ups were added. Mended. |
| The simulator's oracle took a wiped disk in a repeated `init` for a replaced one. | One of 2,000 seeds. The oracle was wrong, and was mended. |

None of them found a wrong balance, outcome or cut. Two rules of the outside checker gave false alarms, and were corrected. One left the writer's name out of a page's size.
The other expected a conflict for a changed copy of an open hold in a closed second, where "id expired" comes first by design.

## The rule on status

The outside checker fails status for saying "unavailable" twice running while writes commit steadily. One run had two elections 0.5 s apart, each shorter than the 250 ms that counts as a gap, and a sample fell in each.
Demanding three samples would have let a real lie last longer. The rule now excuses a pair only if both samples show members electing, and the replicas themselves named one new primary between the samples and another just after.
