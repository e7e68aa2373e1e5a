# A replica that was far behind freed no space until it had caught up, so a slow rebuild could fill its disk and begin again

**Status: fixed.**

**Who found it.** It was known that a slow rebuild with random ids needed disk space for twice the log that grew meanwhile. The first run with a finite disk showed that it needed more.

**How it showed.** In the simulator, a rebuild whose peers held 18 MB peaked at 28 MB, not counting its staged log. On a smaller disk it installed its checkpoint, and then either
stopped for want of space, or gave up the staged log and copied again, for ever.

**Cause.** Four rules each assumed a short lag.

- Peers reported only their latest checkpoints. So no checkpoint of a lagging replica was confirmed, and it kept all the log and all the expired segments of its lag.
- The staged log was one file, which was deleted only at its end.
- The write-ahead log took the staged log as fast as it could be written, whether or not there was space to execute it.
- A disk that was full for one tick made the replica delete the history that a peer's checkpoint had expired. It could then no longer execute its log.

The simulated disk did not count files without a name, so no test saw the staged log at all.

**Fix.** A beacon to a lagging peer confirms that peer's latest checkpoint, among the sender's last 4,096. The staged log is a series of files, each a sixteenth of the whole.
A replica takes only as many pulled entries as it has the space to execute. A full replica waits two seconds for its own checkpoints before it follows a peer's.

**Tests.** `TestASlowRebuildNeedsNoMoreDiskThanItsPeers` in the simulator, `TestALaggingPeerHasItsSamplesConfirmed` and `TestTheStagedLogFreesItsSpaceAsItIsTaken`.

**Cost.** Beacons to a lagging peer grow by about 30 bytes. An older build ignores that field and sends none, and a restarted peer knows no earlier checkpoints.
A pinned copy still needs room for the log that grows meanwhile, once.
