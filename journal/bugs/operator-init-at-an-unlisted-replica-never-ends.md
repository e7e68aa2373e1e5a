# `init` at a replica that the others' cluster files lack failed for ever, with the advice to run it again

**Status: fixed.**

**How it showed.** In seed 600586, the simulator's operator kept sending `init` to machines that only their own cluster files listed. Each attempt ran until its deadline, and the cluster was not founded in time.

**The cause.** The other replicas answer a poll on the connection that it came by, so the founder saw a complete poll. But they must dial to answer a roll call, and had no address.

**The fix.** A report already lists the slots for which its sender has an address. If the founder is not among them, it refuses at once, and names the file to correct.

**The test** is the script `init-at-an-unlisted-replica`.

**The cost.** None.

**Review.** An independent review tried the command. The API reported the refusal as an unknown outcome, so `init` still tried until its deadline, and exited with 3.
The refusal is now `INVALID`, and the command exits with 1 at once. The test is `init-unlisted.txtar` in `cmd/ledgerlog/testdata`.
