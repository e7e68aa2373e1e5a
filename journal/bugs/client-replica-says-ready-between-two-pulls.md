# A replica said that it was ready between two pulls, and then refused the reads that it had taken

**Status: fixed.** The simulator's script `stalest-disk` found it, when an install came a few milliseconds earlier.

**How it showed.** A replica regained its vote just as a view began, and said that it was ready. It refused a read 27 ms later.

**Cause.** A pull ends when the donors have no more entries, which only makes it likely that the primary's stream is within reach. Here it was not, and the next heartbeat began another pull.

**Fix.** If the primary's latest Prepare was out of reach, the replica counts as behind after its pull, until a Prepare is within reach. No message or vote changes, so the specification needs no change.

**Test.** The script `stalest-disk`, which is unchanged.

**Cost.** After a pull, a replica takes clients up to one heartbeat later.
