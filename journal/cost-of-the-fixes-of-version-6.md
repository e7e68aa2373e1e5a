# The fixes of version 6 cost no capacity that we can measure, and a busy host hid their cost in latency

**Status: current.**

We keep a fix even if it costs speed. This page compares the release, e27a0155 ("old", cluster version 5), with 79fff4e3 ("new", cluster version 6). Nothing was tuned.
A cell has the median of three runs, and their range. Latency is that of writes in the primary's site, in milliseconds.

| Scenario | Figure | Old | New |
|---|---|---|---|
| `capacity` | Million transfers a second | 1.25 (1.25–1.28) | **1.05** (1.03–1.14) |
| `floor` | Steady p50 | 7.68 (7.58–31.7) | 11.8 (6.56–12.5) |
| | Steady p99 | 21.0 (20.7–122) | 25.2 (10.8–29.3) |
| | p99 during the rebuild | 22.5 (16.8–48.9) | 34.8 (16.9–48.1) |
| | Seconds until the wiped replica votes | 20.96 (20.95–22.07) | 21.40 (20.94–22.16) |

- **Capacity seemed to have fallen by 16%,** but the host was busier for the new build in two pairs of three. [Profiles and further runs](#the-loss-of-capacity-did-not-repeat) show no loss.
- **These runs neither show nor rule out a cost in latency.** The new medians are higher, but the ranges overlap, and the slowest runs are those with the busiest host. The new build's quietest run had the lowest steady p50 and p99 of all six.
- A rebuild takes about as long as it did.
- All twelve runs were checked against the guarantees, and passed. None lost a write, left an outcome unknown or changed view. Every run of `floor`, old and new, missed four of its targets for speed.

## The loss of capacity did not repeat

e27a0155 and ac8362ae ran `capacity` alternately, five more times, unchecked. Capacity followed the time that the host withheld, and not the build.

| | Old | New |
|---|---|---|
| Million transfers a second | 0.92, 0.93, 1.02, 1.03, 1.21 | 0.85, 1.01, 0.94, 1.16, 1.24 |
| The median | 1.02 | 1.01 |
| Processor-seconds withheld | 107, 138, 95, 88, 13 | 148, 108, 92, 98, 7 |

Both builds were also profiled at 300,000 transfers a second, on a million accounts and seven cores. That machine cannot count instructions. These are the processor-seconds of five replicas, in two runs of 10 s.

| | Old | New |
|---|---|---|
| All | 45.2, 45.4 | 45.4, 45.4 |
| Execution, which binds capacity | 6.6, 6.9 | 6.3, 5.9 |
| Posting lists, which wait at the peak | 6.1, 6.2 | 6.5, 6.7 |

## How it was measured

The builds ran alternately, old first, three times, each with its own lab, client, checker and work directory. There was no warm-up, so each build's first run also made its preloads.
Five replicas, the load and the link emulator shared a virtual machine that ran nothing else: 32 AMD EPYC cores, 128 GiB of memory, and one ext4 disk that synced in 0.10 to 0.19 ms. Its host had other tenants. Go was 1.26.8.

```sh
go build -buildvcs=false -o bin/ ./cmd/ledgerlog ./cmd/ledgerlab   # in a checkout of each commit
run() { bin/ledgerlab run "$@" --binary bin/ledgerlog --work-dir "$PWD/work" --json --quiet; }
run scenarios/targets/floor.toml --set step.3.after=10s
run scenarios/capacity.toml --set load.rate=900000
```

The two scenarios are the same at both commits. To save time, the steady phase of `floor` lasted 10 s instead of 30, and the climb of `capacity` began at 900,000 a second instead of 300,000.

## Every run

Cells list the runs in order. "Withheld" is the processor-seconds for which the machine waited for its host.
The first table covers both scenarios together, with their set-up and checks, so it does not say which scenario the host disturbed.

| Both scenarios | Old | New |
|---|---|---|
| Withheld | 553, 33, 56 | 343, 260, 102 |
| Seconds in all | 203, 151, 143 | 179, 151, 138 |

| `floor`, in ms | Old | New |
|---|---|---|
| The primary's site | east, east, east | east, west, east |
| Steady p50: the primary's site | 31.7, 7.58, 7.68 | 12.5, 11.8, 6.56 |
| the near site | 33.5, 8.51, 8.77 | 14.0, 13.7, 7.20 |
| the far site | 42.5, 19.3, 19.5 | 23.6, 23.2, 18.1 |
| Steady p99: the primary's site | 122, 21.0, 20.7 | 29.3, 25.2, 10.8 |
| the near site | 131, 22.7, 22.9 | 31.5, 27.9, 11.8 |
| the far site | 156, 28.0, 27.8 | 37.4, 32.1, 22.4 |
| p50 in the rebuild: the primary's site | 25.7, 7.17, 7.81 | 16.2, 15.2, 7.14 |
| p99 in the rebuild: the primary's site | 48.9, 16.8, 22.5 | 48.1, 34.8, 16.9 |
| the near site | 54.8, 20.4, 26.2 | 55.0, 40.7, 21.5 |
| the far site | 59.9, 25.6, 29.4 | 62.5, 46.3, 26.5 |
| Votes after, s (19.0 is ideal) | 22.07, 20.95, 20.96 | 22.16, 21.40, 20.94 |
| The busiest replica's cores, steady | 2.40, 2.82, 2.82 | 2.54, 2.54, 2.92 |
| Longest gap | 30, 11, 12 | 14, 37, 30 |
| Writes refused | 0, 0, 0 | 0, 0, 0 |

`capacity` raises the rate by 15% every 3 s, until two steps in a row fall 10% short. Each numbered column is an offered rate, and its cells are what was acknowledged. Rates are in thousands a second.
A step counts the calls that were due in it, whereas capacity counts the receipts that arrived in the best step, so the two differ a little.

| Run | Capacity | 900 | 1,035 | 1,190 | 1,369 | 1,574 | 1,810 | Refused, millions | Longest gap, ms |
|---|---|---|---|---|---|---|---|---|---|
| Old 1 | 1,250 | 902 | 1,026 | 1,180 | 1,237 | 759 | 364 | 6.99 | 1,193 |
| New 1 | 1,031 | 903 | 980 | 1,012 | 1,021 | | | 1.50 | 33 |
| Old 2 | 1,276 | 905 | 1,034 | 1,176 | 1,262 | 801 | 593 | 6.17 | 1,149 |
| New 2 | 1,141 | 903 | 1,026 | 1,129 | 1,120 | 891 | | 2.74 | 84 |
| Old 3 | 1,254 | 899 | 1,034 | 1,163 | 1,242 | 832 | 309 | 6.76 | 1,785 |
| New 3 | 1,052 | 905 | 1,005 | 1,036 | 1,042 | | | 1.29 | 16 |

The new build's shorter gaps and fewer refusals are no evidence of a gain: its climbs ended sooner, and never reached the highest rate.

## What was not measured

- `overload`, or any other scenario.
- Commits after 79fff4e3, which include further fixes.
- Each fix alone. The figures are for all the changes together, in the server and the client.
- The new build at cluster version 5, as during a rolling upgrade.
