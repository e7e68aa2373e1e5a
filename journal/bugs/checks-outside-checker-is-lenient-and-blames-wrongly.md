# The outside checker was more lenient than three promises, and blamed the product for three acts of its own

**Status: fixed.** A review of the checks found the lenient rules, and runs of the checker showed the false alarms.

| Rule | What was wrong | Now |
|---|---|---|
| `served` | A tenth of the writes could fail, and every replica could be unready for most of the spell. | No write may fail, and some replica must serve throughout. |
| `revoked` | It began 3 s after the revocation, and tried only writes. | It begins when the command ends, and also tries balances, look-ups and pages. |
| `time` | A write could be dated any time too early. | It may be dated at most 0.1 s before it was sent. |
| `served` | Healing could reset connections under the last writes of `stutter`, and under padded writes. | Every calm spell waits for its writes to end. |
| `short-page` | Every earlier build was taken for version 4, so JSON readers left out `understands`. Against version 5, all 76 reports were JSON pages that rightly ended before a new kind of record. | The checker asks at which version the cluster was founded. From version 5, every rule and the archive apply from the start. |
| `gap` | The final logs had 30 s in all. With an archive they have any length: seven readers on busy processors each got a third to a half of 274,000 records. | A reader fails once 30 s bring it nothing. |

**Test.** `TestEachPlantedViolationIsFound` has records with one failed write in a hundred, with no steady replica, and with early dates.

**What remains.** The links between replicas run through the checker's own process. If that process is starved, every link falls silent, and a rule with a time limit can fail.

**Cost.** Each calm spell takes two or three seconds longer.
