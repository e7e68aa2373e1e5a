# Peers must run 21020fdc or later, and every release's data still opens

**Status: current.**

## The problem

Fixes had added fields to the messages between replicas, each with a fallback for peers that lacked it. No test ran those fallbacks against a real old build, and the manual needed a caveat for each.

## The decision

A replica drops the frames of a peer whose build supports no version above 3, and says so in its log and in status. `--safe-to-stop` refuses beside such a build, so an operator learns of the step before stopping anything.
The handshake would be a better place, since the old peer would log the reason too. But every release has the same handshake, and 21020fdc must still connect.

| Deleted | Kept, and why |
|---|---|
| The beacon's repeated time, and echoes that name no incarnation | Two flags in the beacon, which 21020fdc reads (`health/beacon_v4.go`) |
| Peers that send no large pings, confirm no answers, or name no eras | Confirmation by beacons, which also covers lost requests |
| The command's look-up at each voter of the first release, and the refusal `WouldMiss` | That refusal's number, which is never used again |
| Reports without contacts, and donors that name no view | `idFromEarlierBuild`, and the readers of old files |
| The client's distrust of the position in a write's response | The rules of versions 1 to 3 |

To delete those rules too was considered. But a log ends with entries that no checkpoint covers, and a cluster that is restarted on this build runs at its old version until it is finalised.

## The check

Each of the four releases wrote three small directories, and was killed. `TestTheDataOfEveryReleaseOpensWhole` starts one replica alone, and requires the state hash that its own release reached.
It then restarts the cluster, reads every record, retries a payment, and finalises up to the newest version.
