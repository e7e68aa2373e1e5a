# A change of settings is a compare-and-set, and shortening retention needs confirmation

**Status: current.**

## The problem

An independent review found two faults in `ledgerlog set`.

A settings entry had no id, and simply replaced what was in force. Replicas send an unanswered entry again after a view
change, and the client sends it again to another replica. So a copy of "keep 2 GB" could commit after the operator had
corrected it to "keep 2 TB", and delete history. A command that timed out also exited with 1, "nothing was committed", when it might have been.

And `set retention --size 2`, a slip for `2TB`, meant two bytes. It deleted nearly all history at once, and a retried transfer then ran again.

## Why the tests missed it

The simulator did change settings, and its replicas did resend them. But it threw the answers away, and its model took
whatever entry committed as the truth. It had no idea of what the operator had asked for.

## The options

| Option | Verdict |
|---|---|
| An id, looked up in history as for a transfer | It stops a second copy, but not a first copy that is late. And the change may itself expire the history that holds its id. |
| The primary checks the version before it proposes | It would have to know the effect of every entry not yet executed, also across a view change. |
| Compare-and-set when the entry is executed | Chosen. It is one comparison, and every replica decides alike. |

The entry holds the whole of the next version. That also removed the rule by which a change of the account limit and a change of retention were merged.

A version alone can't tell a retry whether its own first copy won or a rival did. So the settings remember the ids of the last 16 changes.
The id is a hash of what the request asks for, so callers need not make one. Two operators who ask for the same change to the same
version are both told that it was made, which is true. Beyond 16 the answer is "unknown", and never a guess.

The API requires the version. If the server filled it in, a request that had waited in a frozen replica's socket would be given the newest one, and undo it.

## What needs confirmation

To ask at every change teaches operators to write `--yes` everywhere. To ask only when something is deleted at once misses `2GB` for `2TB`
while 1 GB is held. So the server asks when a limit is lowered, or when a first limit is set that history already exceeds.
A first limit that is too small, on a cluster too young to exceed it, still passes. The confirmation is tied to the version that was shown.

An independent review found that a first limit on age deleted an idle cluster's history without asking. The estimate read the log's present age from a field
that nothing wrote, and so judged by the age of the last entry. The field is now written at each tick, and a test sets a limit after an idle time.

Only retention's size must have a unit. Other sizes delete nothing, and bare numbers go on working there.

## What checks it now

The simulator's operators make changes close together, and send copies to any replica later. The oracle knows which settings each
operator edited, and checks every committed entry and every answer against that. Four mutants break the comparison or the answer.
