# The fixes after e27a0155 cost no speed that three runs can show

**Status: current.**

This page compares the release, e27a0155 ("old"), with 071ff431 ("new"). [An earlier comparison](cost-of-the-fixes-of-version-6.md) covered only the first of these fixes.
A cell has the median of three runs, and their range. Times are in milliseconds unless a row says otherwise. A *gap* is the longest time without an acknowledgement.

| Scenario | Figure | Old | New |
|---|---|---|---|
| `floor` | Thousand transfers a second | 119.9 (119.8–119.9) | 119.9 (119.9–120.0) |
| | Steady write p50, primary's site | 7.49 (6.53–11.0) | 6.85 (6.69–8.00) |
| | Steady write p99 there | 14.6 (10.9–29.1) | 11.5 (10.8–14.9) |
| | The same during the rebuild | 17.2 (12.2–31.5) | 17.9 (13.6–25.6) |
| | Seconds until the wiped replica votes | 21.0 (20.7–21.4) | 21.0 (20.6–21.1) |
| | Gap | 15 (6–29) | 25 (12–43) |
| | Writes refused | 0 | 0 |
| `capacity` | Million transfers a second | 1.25 (1.18–1.28) | 1.29 (1.27–1.31) |
| | p50 at 900,000 a second | 33 (29–43) | 34 (33–36) |
| | p99 at that rate | 103 (66–131) | 86 (78–105) |
| | Gap | 1,454 (94–2,568) | 82 (12–90) |
| | Writes refused, millions | 6.1 (3.0–6.5) | 5.6 (3.7–5.7) |
| `overload`: 20 s at three times its own climb's best rate | Goodput, million commits a second | 0.52 (0.47–0.58) | 0.51 (0.43–0.62) |
| | As a share of that best rate | 62% (51–75) | 58% (46–85) |
| | p50, refusals included | 0.84 (0.84–1.06) | 0.87 (0.86–1.11) |
| | p99, refusals included | 651 (475–856) | 502 (453–549) |
| | p99 of the time that a failure takes | 381 (47–643) | 15 (15–21) |
| | Gap | 1,088 (794–1,219) | 82 (53–83) |
| | Writes refused, millions | 48.9 (42.5–55.3) | 51.7 (39.1–57.7) |
| | Writes left unknown, thousands | 256 (147–300) | 0 (0–12) |

- **No new median in this table is worse than the old build's range.** The ranges are wide, so a small cost could hide in them. The gap of `floor` was longer for the new build in all three pairs, by 6 to 14 ms. We did not trace that.
- **Under overload, gaps are shorter, failures come sooner and fewer outcomes are unknown.** Those ranges do not overlap.
- **Goodput under overload has not improved,** and [is still under four fifths of capacity](bugs/stall-overload-commits-under-four-fifths.md) in two runs of three. In both builds, a run that offered more committed less.
- All 18 runs were checked against the guarantees, and passed. None lost a write or changed view.

## How it was measured

The builds ran alternately, old first, three times, each with its own lab, client, checker and work directory. There was no warm-up, so each build's first run also made its preloads.
Five replicas, the load and the link emulator shared an otherwise idle machine of 32 cores (AMD EPYC), with 128 GiB of memory and one ext4 disk that synced in 0.10 to 0.19 ms. The machine was virtual, and its host had other tenants. Go was 1.26.8.

```sh
go build -buildvcs=false -o bin/ ./cmd/ledgerlog ./cmd/ledgerlab   # in a checkout of each commit
run() { bin/ledgerlab run "$@" --binary bin/ledgerlog --work-dir "$PWD/work" --quiet; }
run scenarios/targets/floor.toml --set step.3.after=10s
run scenarios/capacity.toml --set load.rate=900000
run scenarios/overload.toml --set load.rate=500000 --set step.2.after=3s
```

The three scenarios are the same at both commits, and were shortened alike to save time. Their accounts and histories kept their full size.

- The steady phase of `floor` lasted 10 s instead of 30.
- The climb of `capacity` began at 900,000 a second instead of 300,000.
- `overload` began at 500,000 a second instead of 120,000, and its steady phase lasted 3 s instead of 10.

## Every run

Cells list the runs in order. "Withheld" is the processor-seconds for which the machine waited for its host, over all three scenarios with their set-up and checks.
The host was busiest in the old build's first run, which widens that build's ranges.

| Scenario | Figure | Old | New |
|---|---|---|---|
| All | Withheld | 349, 31, 33 | 80, 118, 13 |
| | Seconds in all | 322, 245, 252 | 311, 253, 247 |
| `floor` | The primary's site | east, east, east | west, east, east |
| | Steady p50 there | 11.0, 6.53, 7.49 | 8.00, 6.85, 6.69 |
| | Steady p99 there | 29.1, 10.9, 14.6 | 14.9, 11.5, 10.8 |
| | p99 there during the rebuild | 31.5, 12.2, 17.2 | 17.9, 25.6, 13.6 |
| | The busiest replica's cores, steady | 2.65, 2.94, 2.92 | 2.86, 2.97, 2.99 |
| | Gap | 15, 29, 6 | 25, 43, 12 |
| `capacity` | Thousand transfers a second | 1,181; 1,285; 1,250 | 1,288; 1,269; 1,312 |
| | Offered in the last step | 1,572; 1,808; 1,808 | 1,808; 1,808; 1,808 |
| | Gap | 94; 1,454; 2,568 | 12, 82, 90 |
| `overload` | The climb's best rate, thousands a second | 914, 772, 844 | 875, 937, 732 |
| | Then offered | 2,728; 2,305; 2,519 | 2,609; 2,795; 2,185 |
| | Committed | 465, 582, 521 | 506, 433, 622 |
| | Of those, first-time transfers | 409, 520, 462 | 446, 378, 555 |
| | Gap | 1,088; 794; 1,219 | 83, 82, 53 |
| | Gap in the whole run | 1,088; 794; 1,219 | 97, 261, 95 |
| | Writes left unknown, thousands | 147, 256, 300 | 0, 12, 0 |
| | The same in the whole run | 256, 278, 318 | 14, 201, 18 |

## What was not measured

- Any other scenario, these three at their full length, or commits after 071ff431.
- Each fix alone. The figures are for all the changes together, in the server, the client and the lab.
- The new build at cluster version 5, as during a rolling upgrade.
