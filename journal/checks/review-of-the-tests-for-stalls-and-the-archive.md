# A review of the tests that changed with the work on stalls and the archive

**Status: current.** An independent review read every change to an existing test, script, oracle, checker rule and mutant from 0286c766 to b783b4bb.

## Weaker, and the system failed the earlier limit

| Test | What was eased | Now |
|---|---|---|
| `TestANewPrimaryWhoseQuorumLagsBeginsWithASmallWindow` | 5 s to reach 16 KiB, in place of 1 s | The window was 470 KB after 1 s. 3ab0f15a fixed that, and restored the limit. |
| `TestWholeTrainsThatAllowForJitterBackOff` | Its successor halves commits, where there were none | With the earlier load there were [39 trials in two minutes](../bugs/known-trials-do-not-back-off-in-a-stall.md), where 6 are allowed. c5b66911 fixed that. |
| The score of hedging clients | 8c9ca2c1 allowed 7 misses and 1 stall, in place of 4 and 0 | The earlier limits are back, **and the last whole run fails them:** 4 runs missed, and 3 stalled. |

## Weaker, and passing once tightened

| Test | What was eased | Now |
|---|---|---|
| `TestLittleIsSentTwiceWhenMovingWouldNotHelp` | Any 50 copies, in place of none | The client's own replica gets no copy. The spares get at most 32 in a pause of the cluster, and 7 in a pause of the network. |
| The simulator's test of its margin | It ran only at version 4 | It runs at both versions. |
| Scripts `corrupt-donor`, `corrupt-bare-quorum` | The fault `money` was replaced | Two more scripts have that fault, and each needs one changed line. In a bare quorum the repair ends before the script looks for it. The donor refuses a read in the instant of its repair, so the script waits for one election timeout. |
| `TestAGatewayThatForwardedNothingMustStillProveItsShare` | It checked a stored rate, and not the trial | It also counts the bytes that the trial sends. |
| The tests of a starved follower, and of an overtaken batch | The cases at 500 ms and 100 ms were moved | Both are back, and expect the handover and the resend that the new rules make. |
| The lab's preload | Any preload that filled its retention ended with an idle hour | Only one whose openings alone exceed its retention does. |

## Deleted

| Test or mutant | Replaced by |
|---|---|
| `TestNothingIsSentTwiceWhenMovingWouldNotHelp` | `TestLittleIsSentTwiceWhenMovingWouldNotHelp`. A hedge is a second copy. |
| `TestTheWindowSettlesAtWhatExecutesInItsSpan` | `TestTheWindowSettlesAtWhatIsConfirmedInItsSpan`, with the same band. |
| `TestATrialOnAFullLinkEndsWithItsPilot` | `TestATrialOnAFullLinkEndsEarly`, with the same limits. |
| `TestWholeTrainsThatAllowForJitterBackOff` | `TestTrialsAllowForJitterOnlyJustAfterCommitsHaveSlowed`, and the test above. |
| The balancer's `TestWhenABusyClientLeavesAFaultyReplica` | The same cases and times with a real client. |
| `log-outruns-every-follower`, `slow-witness-gets-a-whole-window`, `useless-witness-window-lasts` | The one window's mutants. The tests that killed those three are unchanged. |
| `read-ahead-reuses-old-balances`, `trial-has-no-pilot` | `loader-reuses-old-rows`, `trial-has-no-slow-start`. |

## Accepted

- The oracle lets a roll call close on a quorum of incumbents. The model checks that rule, and the oracle goes by the real senders.
- The oracle's compare-and-set of settings ignores the archive's progress, and checks that progress separately.
- The outside checker's rules for epochs and expiry differ only with `-archive`.
- The window's cap is 16 MiB, and the disk forecast counts posting lists. Their tests follow the product.
- The lab dates its ids within the past year. That lightens thinning, but a stale date had made the load other than its scenarios say. Scenarios with random ids keep the heavy case.
- Tests of old reads record their gaps, and a new test has the unrecorded gap.
- A simulated request to a dead process ends at once, as one does whose process dies later.
- An old read may be refused before the archive's first upload. The simulator accepts that refusal only then.
- Random seeds wait for a spare however slow it is, as at 0286c766. So only directed tests and the score meet the server's least pace.
- The lab's checker allows for larger memos, and samples the log, only in a generated history.
- Tests that lost their marks as known bugs kept their limits.
- A new lane and a deleted threshold change what every simulator seed draws. So a seed that failed before and passes now shows no fix.

## Not independently reviewed

The review itself changed two of the archive's tests and one mutant, for the new markers. A lost marker need not be named, but no restore may need one. A deleted snapshot must now be named.
