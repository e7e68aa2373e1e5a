# Where the time goes in the main job

**Status: current.**

## The question for separate machines

On one machine the slowest 1% of the writes spend 20 to 27 ms in a sync, on a disk that five replicas share, and the threads wait for a processor as long as they run.
The brief's 20 GB and 40,000 sessions do not fit there at all. So: **with a disk and processors for each replica, at the largest size that fits, which phase makes the tail, and what bounds the time until the vote?**
That needs five machines for the replicas and one in each site for its clients.
