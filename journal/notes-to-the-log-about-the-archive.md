# An uploader tells the log what it will write, and what may expire

**Status: current.**

## The problem

The log had one fact about its archive: how far it had once been verified. So [history expired that the bucket had since lost](bugs/archive-history-expires-before-a-loss-is-noticed.md),
and [another branch's segments passed for an unfinished batch](bugs/archive-another-branch-is-served-and-verified.md).

## The decision

From cluster version 6, an uploader ends with a *note*, which the primary commits. The note releases the old segments that the uploader has just read back, and announces the new ones by their hashes.
The verifier waits until it has executed the note. A note does not raise the progress's serial, so the batch goes on, and a late or repeated note is harmless.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is checked before expiry | The descriptor and every byte | Only that the objects exist: this is the last moment at which changed bytes can be mended. |
| What is released | Only what is due, until the next checkpoint | A lease on all that is archived: each renewal would read years of history. A release ahead of time: on a quiet log it could be months old. |
| When released history expires | At the next checkpoint, which an idle primary asks for at once | At the release: a busy log would have up to five times the checkpoints. |
| What is announced | A hash of each segment | The range: another branch may write there first. The last hash alone: an interrupted batch has written only a prefix. |
| An unannounced segment | Stops archiving | A dispute in the bucket: a replica that lags could then lock its own branch out. |
| How a copy of the bucket that ends early shows its branch | A signature for each view | A hash of every segment in the log: unbounded. Refusing every such copy: a mirror that lags is then useless. |
| Who remembers an archive that is left | Execution | The request that leaves it, as before: a batch may commit between that request and its entry. |

The extra download was not measured under full load.
