# The function that asks for a checkpoint refuses while another is under way

**Status: current.**

Landed in e0efdf3.

Execution stops on every replica while two checkpoints are unwritten. Three callers could ask for one: a donor on behalf of a
rebuild, the rule that bounds replay time, and the log's scrubber. Only the donor checked first. An independent review
found that by reading. Our tests missed it because a slow checkpoint and slow execution were never combined for long, and
a pause breaks no promise of safety.

The check is now in `askForCheckpoint`. A checkpoint is under way if this replica is writing one, or knows of a request
for one, or of a change of settings, that has not been executed. Every caller already asks again if it still needs one.
In the simulator, with checkpoints held up and slow execution, 830 of 1,432 writes failed before, and none does now.

Two sources of checkpoints are not held back:

- **A change of settings.** It must not be dropped, and to delay it could keep `set retention` from freeing a full disk.
  If it meets an unwritten checkpoint, execution waits until that one is written.
- **The checkpoint interval.** It is part of deterministic execution. We also considered refusing requests shortly before
  the interval ends. An idle log never gets there, so a replica that needs a checkpoint would wait for ever.

A follower judges by its own state. So its scrubber can still ask in the moment before it learns of another's request.
