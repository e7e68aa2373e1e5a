# A check of the release: installing, deploying and upgrading

**Status: current.**

An independent check installed the release, deployed it, and upgraded to it, on real processes that shared two cores.
It began at 88c03a82, and repeated the reproductions, the old programs and the rolling upgrade at 3915bf5d. No record was lost, changed or paid twice. It found five small faults, which are mended. **The image has been built, but never run.**

## Faults

| Fault | Seen | Mended in |
|---|---|---|
| `systemctl reload` failed on a minimal Debian, because the package did not depend on `procps` for `/bin/kill`. | Under systemd | 824f54e7 |
| Neither the package nor the image brought the public authorities, which an archive in S3 needs. | By reading | 824f54e7 |
| The image had no `/tmp`. `archive verify` fails without a temporary directory. | Outside a container | 824f54e7 |
| A purge would leave the units enabled. | By reading | 824f54e7 |
| The cluster file took a host name with a leading or zero-width space. | With `ledgerlog certs` | e5ff1f4a |

The first four have no automatic test, since CI builds neither the package nor the image.

Three things remain. The image's version is `(devel)`, because its build has no `.git`, so `status` cannot tell two images apart.
`"east"`, `"East"` and `"east "` count as three sites, with no warning. And for the first second of `ledgerlog dev`, `status` says that 0 or 1 more may fail, where 21020fdc's tutorial shows 2.

## Installing and deploying

| What ran | Result |
|---|---|
| `scripts/release`, on a commit and on a tag | Three archives and two packages, named for the version. The Linux binaries print it. The macOS binary was not run. |
| The README's session, from the package on a minimal Debian 12, and after `go install` from a local git URL | As the README shows |
| Five instances of the unit, with systemd 252 as the first process of a container | It refuses to start without its mount. Disks are `vouched`. Reload, a restart after SIGKILL, no restart after a removal, and a backup to a directory all work. `LimitNOFILE` was lowered to the machine's limit of 20,000. |
| An upgrade and a purge of the package | The upgrade restarts no replica. The purge keeps the data. |
| The Dockerfile under buildah, with a local base image of Debian and Go in place of `golang:1.26` | crun failed, since it does not support the host's hybrid cgroups. With runc the image builds, and holds the expected files. |
| The image under podman | **Not run.** The kernel refused to set the container's limit on processes. |
| arm64 under qemu-user: the README's session, and then three arm64 and two amd64 replicas under load | The session works. Both kinds serve the same log, and each verifies the other's directory. Emulation does not test arm64's weaker memory order. |
| arm64 under qemu-user: the short tests of `ledger`, `statemachine`, `idindex` and `segment`, which use the assembly, and of `wal`, `checkpoint`, `vfs` and `migrate` | All pass. At idle priority, `statemachine`, `idindex` and `wal` first ran past Go's limit of ten minutes. At a higher priority each ended within it. |

## Stored data

Five replicas each of cf594d3, bb8dd179, 32fc97dd, d7561361 and 21020fdc wrote about 62,000 records for 2,003 accounts, in small segments, with declines and an amount above 2^53.
They used their own `deploy/cluster.toml`. All five were then stopped or killed, and started on 824f54e7: cf594d3's data through `ledgerlog migrate`.

Every record and balance was the same as the old release had printed. That held again through each replica after finalising and a wipe.
Every id was looked up, a retry got its first receipt, and `verify` passed on every directory. No history had expired in these runs.

## A rolling upgrade from 21020fdc

One program, built once with 21020fdc's client and once with today's, sent batches, retried a third of them, and followed the log. Half of its ids were UUIDv7.
The old command said when each replica was safe to stop. One replica was rolled back on the way, and one was wiped after `upgrade finalize`.

| Build | Retention | Acknowledged | Lost, or in the log twice | Failed writes | Slowest write |
|---|---|---|---|---|---|
| 88c03a82 | 15 s | 196,700 | 0 | 0 | 249 ms |
| 824f54e7 | 3 MB | 222,940 | 0 | 0 | 74 ms |
| 3915bf5d | 15 s | 213,550 | 0 | 0 | 487 ms |

Every balance matched a replay of the log. Retries of ids that expired after the finalising moved no money. Ids that had expired before it were not retried, since that is [a known issue](../../README.md#known-issues).

## Programs written for 21020fdc

- Its Go, curl and TypeScript examples work unchanged. Its tutorial works with either command, and so do its commands for settings, certificates and benchmarks.
- No command or flag is gone. All 92 metrics remain, with their types and labels, so its alerts still have their inputs.
- `apidiff` finds one incompatible change in the Go client: `Upgrade` can no longer be compared with `==`. The changelog now says so.
- The other differences were already upgrade steps: numbers as strings in `--json`, the writer in `tail`, `--yes` for finalising, and the answer for an expired id.

## What operators of other systems have run into

All eleven reproductions now pass: a blocked log, a rounded balance in JavaScript, an expiring intermediate, a missed revocation, invisible characters, a decimal amount,
a large header, a name that resolves to loopback, a quiet `Tail` behind HAProxy, gRPC's codes, and the documented version of TLS.

| Earlier finding | How it was checked | Result |
|---|---|---|
| A session ticket locks out a client. | A chain of four RSA-4096 certificates, and a restart | 21020fdc locks the client out. This build does not. |
| The mount guard does nothing. | The unit without its mount | It refuses to start. |
| An alert misses a restored disk. | An old copy of a directory, put back | The metric keeps the time after the replica votes again. |
| ZFS gets no ballast and no warning. | strace made `fallocate` do nothing. | One warning |
| `EINTR` stops a replica. | strace failed 206 calls of `fdatasync`, `fsync` and `statfs`. | No restart and no warning |
| A restart forgets a failed sync. Free space has the wrong unit. | **Only their unit tests** | They pass. |
| The status page gives donors the wrong sites. | A move from slot 2 to 5, a wipe, and the page's script under jsdom | "replica 3 in west", "replica 5 in west" |
| A rebuild's time is overestimated. | A million transfers in batches, 3,000 singly, and a wipe | "4s left" after 2 s; it voted by 6 s. |
| A warning names an empty site. | Three replicas, one with a site | No warning |
| A salvaged log keeps old addresses. | A move, and a salvage to new addresses | It still does, but the plan and the runbook say so, and give the remedy. |

grpcurl lists, describes and calls the services by reflection. `Health/Watch` said `NOT_SERVING` 0.9 s after three replicas froze, and `SERVING` 0.2 s after they woke.
The Python example paid once over TLS with its first replica frozen and its second dead.
