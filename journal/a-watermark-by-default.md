# Every replica keeps a watermark, and the default one does not vouch

**Status: current.**

## The problem

Three guards rest on the watermark: a wiped or restored replica [joins no copy](bugs/protocol-copy-with-real-certificates-takes-a-member.md), `init` [founds no empty ledger](bugs/operator-init-founds-over-history.md) where there has been one,
and [another log's directory](bugs/operator-wrong-directory-is-changed.md) is refused unchanged. A plain `start` kept no watermark. Nor did the packaged unit on a machine with one device.

The reason was that one file did two jobs. *Falling short* of a watermark proves that something is wrong, wherever the file lies. *Reaching* it vouches for the disk only if no image can hold both.
Only the second job needs another device, so the two are now separate.

## The options

Only the last was built. The others were judged by reading.

| Where | Verdict |
|---|---|
| In the data directory | It goes with every wipe and every restore. |
| Beside the cluster file or the certificates | The documented container mounts those read-only, and operators copy them between machines. |
| In the user's state directory | It would more often outlive the data's device. But a service user or a container may have no home, `set-aside` may run with another, and a hidden file would refuse `init` after a trial's whole folder had been deleted. |
| Demand `--watermark` | Every existing command line would fail. |
| Beside the directory, and vouching | An image of the device would be vouched for, and a short cold start could lose writes. |
| **Beside the directory, never vouching** | Chosen. The protocol already had this state, for a watermark that is out of date. |

The name includes the cluster and the slot, so an emptied directory can still be given to another replica. `set-aside` moves the file, since an operator who never asked for a watermark would skip that step.

The check for another log's directory relied on the disk being vouched for. A mere difference of logs will not do: a replica that crashes just after the founding of a restored log has one too.
So the directory notes, in `WATERMARKED`, the log that its watermark has durably named. Earlier releases ignore both files.

## The cost

Each busy replica makes two 4 KiB writes and a sync a second, off the commit path. That was not measured again. To discard a ledger, or to put every directory back on purpose, the watermarks must go too.

## What it does not cover

The default file dies with the device, unless the data directory is itself the mount point. If the replica cannot write beside its directory, it warns and runs without: refusing would stop replicas that start today.
