# The scrubber reads from the newest segment to the oldest, in a set period

**Status: current.** Built in 64a8c24.

## The problem

The scrubber read at a fixed rate, from the oldest segment towards the newest. An independent review found that a round over 2 TB would take six days, while history lasts three.
With large memos the log grew faster than the scrubber read. It then stayed in the oldest 3% of history, checked only what was about to be deleted, and never reached the
index or the log. A restart sent it back to the start, a rebuild stopped it on every replica, and no metric showed any of this.

## Options

- **Fix the round's last position when it begins,** as the review proposed. The round then ends. But it starts on the segments that expire next, and a slow scrubber still reads little else.
- **Read backwards.** The end is then fixed without being stored, the place is one position, and expiry shortens the round. We chose this.

The test makes the log grow at up to five times the scrubber's rate. The old code ended no round once the two rates were equal.

## The rate

The rate is the size of history, with an upper bound for its index, divided by `scrub_period`. A day is about 30 MB/s at 2 TB, and lets every segment be read at least once in
the 35 to 80 hours that it lives. `scrub_rate` is now the least rate, so a small history is still read every few minutes. A rebuild lifts only that least rate. So a rebuild of a small
history has the disks to itself as before, and a long one no longer stops the checks of the copies that remain.

The old scrubber read 10.9 MB/s when set to 8 MiB/s, because a step could end a whole chunk past its budget. The excess is now carried to the next step.

## Since then

The stored place at first covered the segments only. It now [covers the index too](bugs/known-restarts-keep-the-index-unscrubbed.md).
