# Failures under load that had not been traced

**Status: current.**

Their runs left no logs. So each scenario ran again, in a build that counted every refusal by its reason, in the replicas and in the clients.

| Failure | Verdict |
|---|---|
| [`calm-after-overload` had 15 s without a write.](../figures-against-0286c766.md) | Reproduced. The generator was starved, and the cluster was hardly asked. |
| [`overload-then-failure` had a false "available".](../figures-against-0286c766.md) | Not reproduced. The same cause is likely. |
| [A failover in `sale` refused up to 47,692 writes.](../elect-a-replica-that-has-executed.md) | Reproduced at e27a0155. Probably a real overload. |
| `hostile/crowd` failed 7,715 writes. | [A bug, and fixed.](../bugs/client-crowd-wastes-handshakes.md) |
| The rebuild of 2 TB refused 1.4 million writes. | [Probably a stalled disk. Partly fixed.](../bugs/stall-of-the-disks-refuses-patient-writes.md) |

## Starved processors

On two cores each replica had about 0.3 cores, as in the failed runs. `calm-after-overload` then failed in the same way, with 17.5 s without a write.

The lab counts a call's deadline from the time at which the call was due. The generator was up to 5.6 s late, and the deadline is 2 s. So 14.0 million calls ended in the client, with "deadline exceeded", while the replicas refused about a thousand.
Writes resumed once the generator had caught up. On seven cores the scenario passed. The checker counts such calls as demand, so a starved run can still fail for no fault of the product.

`overload-then-failure` passed on two cores. Its generator too was over a deadline late at p99 in every phase, so under 2,000 of 400,000 writes a second were acknowledged, with a gap of 4.1 s. A longer such gap would look like a false "available".
On seven cores that scenario broke no promise, but could not run its power cut: the primary had left the thin links for the site that has no second replica.

## The failover in `sale`

Each build ran twice on 32 cores, unchecked, with 1 GB of history.

| Build | p50 in the second before the kill, ms | The gap, ms | Writes refused in the failover |
|---|---|---|---|
| e27a0155 | 148; 254 | 38; 108 | 99,612; 187,898 |
| With the counters | 25; 50 | 133; 162 | 0; 0 |

Refusals came only where a queue already stood before the kill, and both those runs had refused writes during the rebuild too. So the load is near that machine's capacity, and a failover adds to the queue.
Nearly all refusals that the counters saw in other phases were for a full share of the admission limit, or the client's own that follow from those. The runs with refusals in the failover had no counters, so their reason is inferred.

After the scenario's last phase, the killed replica returns under the full load. The primary then [slowed writes](../../docs/rebuild.md#under-overload), and over a million more were refused in each run with counters.
