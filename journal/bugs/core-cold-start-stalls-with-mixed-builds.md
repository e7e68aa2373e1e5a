# A cold start with a mix of this build and e27a0155 stalled under link faults

**Status: fixed.** The stalls that could be repeated are bugs of e27a0155, and last until it is replaced.

**Found by** an independent check of cold starts, which saw two stalls of 40 s. Their links were not recorded.

**How it showed.** Five real processes, founded by e27a0155, were restarted 25 times with two to five random links refused in one direction or both. Each mix of builds got the same 25 sets of links.
Two earlier bugs' scripts were run with mixed builds too.

| Replicas on e27a0155 | Stalls of 45 s, in 25 | [Nobody at another site can dial replica 0](core-undialable-caller-blocks-cold-start.md) | [A current member boots late](core-cold-start-ignores-a-late-current-member.md) |
|---|---|---|---|
| None | 0 | Ends | Ends |
| All | 2: sets 9 and 24 | Stalls | Stalls |
| 0 and 1 | 2: sets 9 and 24 | | Stalls |
| 2, 3 and 4 | 1: set 9 | Ends | |
| Only 0, or all but 1 | | Stalls | |
| Only 1, or all but 0 | | Ends | |
| Only 4, which is far behind | | | Stalls |
| Only 3 | | | Ends |

**Cause.** No mix stalled where e27a0155 alone did not. Both earlier fixes need both ends: an answerer marks a report that took the asker's own connection, and says whether it is ready, and the caller acts on that.

**Fix.** None is needed in this build. Upgrade the remaining replicas, or mend the links.

**Test.** Those of the two earlier bugs.

**Cost.** None.
