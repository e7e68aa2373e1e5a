# `init` at a replica that the others' cluster files lack failed for ever, with the advice to run it again

**Status: fixed.**

**How it showed.** In seed 600586, the simulator's operator kept sending `init` to machines that only their own cluster files listed. Each attempt ran until its deadline, and the cluster was not founded in time.

**The cause.** The other replicas answer a poll on the connection that it came by, so the founder saw a complete poll. But they must dial to answer a roll call, and had no address.

**The fix.** A report already lists the slots for which its sender has an address. If the founder is not among them, it refuses at once, and names the file to correct.

**The test** is the script `init-at-an-unlisted-replica`.

**The cost.** None.

**Review.** It held in an independent review, by reading.
