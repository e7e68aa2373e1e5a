// Command blackbox checks ledgerlog's promises from outside, with none of its code. See README.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var (
	seed       = flag.Uint64("seed", rand.Uint64N(1e6), "local: fixes the faults that are drawn, though not their timing")
	binaryPath = flag.String("binary", "", "local: the server")
	// -earlier adds the episode `upgrade`.
	// Gain: the check covers an upgrade from a real earlier build. The gain was not measured.
	// Off because it needs that build.
	// Turn it on before a release, as a part of the whole check in blackbox/README.md.
	// Journal: journal/checks/verdicts-on-the-promises.md has such runs.
	earlierPath = flag.String("earlier", "", "local: an earlier build of the server, which founds the cluster and is then upgraded")
	port        = flag.Int("port", 11000, "local: the first of 60 loopback ports")
	only        = flag.String("only", "", "local: draw only these episodes, with commas between")
	skip        = flag.String("skip", "", "local: never draw these episodes, with commas between")
	// -every leaves no episode to chance.
	// Gain: four recorded runs played 65 to 67 episodes each, against 26 and 29 in two runs of an earlier checker
	// without it.
	// Off because those runs took 478 to 645 s, against 186 s.
	// Turn it on for the whole check in blackbox/README.md.
	// Journal: journal/checks/verdicts-on-the-promises.md.
	every    = flag.Bool("every", false, "local: play each episode that fits the seed once, however long that takes")
	thinnest = flag.Int("thinnest", 250_000, "local: the bytes a second of the thinnest link at which a time limit is checked")
	grace    = flag.Duration("grace", promptLimit, "local: how long the cluster has to serve all writes again, after a flood or once a link is thin")
	duration = flag.Duration("duration", 3*time.Minute, "local, watch: how long to go on")
	address  = flag.String("address", "", "watch: the client addresses, with commas between")
	certs    = flag.String("certs", "certs", "watch: a directory with ca.crt, write.crt and write.key")
	path     = flag.String("record", "record.json.gz", "watch, check: the record")
	notes    = flag.String("notes", "", "check: a file of further notes, each a line of Unix time, kind and text")
	step     = flag.Duration("timeline", 0, "print the notes, the gaps, and the latency for each step of this length")
	outDir   = flag.String("out", "", "local: a directory for report.json, the replicas' logs, and the record of a run that fails")

	drillList  = flag.String("drills", "", "local: play these drills, with commas between, in place of the episodes")
	members    = flag.Int("members", 5, "drills: 3, 5 or 7")
	rounds     = flag.Int("rounds", 1, "drills: how often each is played")
	longest    = flag.Duration("longest", 3*time.Second, "drills: each fault lasts from a tenth of this to all of it")
	rate       = flag.Int("rate", 500, "drills: the calls a second that are added to the usual load, and wait for no earlier call")
	retain     = flag.Duration("retain", 0, "local: retain_age, in place of what the seed draws; in drills nothing expires by default")
	processors = flag.Int("processors", 0, "drills: GOMAXPROCS for each replica")
	// -dated-ids makes half of the load's ids UUIDv7s.
	// Gain: expiry closes seconds under every fault, and not only in the episodes that pay with each kind of id.
	// Off because random ids cost a replica more, and each leaves a kept receipt.
	// Turn it on in a run with retention, as the whole check in blackbox/README.md does.
	// Journal: journal/checks/review-of-the-tests-for-version-5.md.
	datedIDs = flag.Bool("dated-ids", false, "make half of the load's ids UUIDv7s")
	// -archive gives the cluster an archive, and ends the load with the loss of every replica, and a restore.
	// Gain: every fault also meets uploads, and rebuilds from the archive.
	// Off because rebuilds then spare the peers, and so test less of the copy between replicas.
	// Turn it on in further runs, as the whole check in blackbox/README.md does.
	// Journal: journal/restore-by-redo.md.
	archived = flag.Bool("archive", false, "local: archive history, and at the end destroy every replica and restore")
	// -fronts sends a part of every kind of call through fronts, and harms one of them throughout.
	// Gain: every rule is held against fronts too, in every episode.
	// Off because the replicas' own ports then get fewer of the calls.
	// Turn it on in further runs, as the whole check in blackbox/README.md does.
	// Journal: journal/fronts-under-a-crowd.md.
	withFronts = flag.Bool("fronts", false, "local: also call through three fronts, one of which suffers faults")
	// -restless gives the harmed front no rests.
	// Gain: about half as many faults again at that front.
	// Off because the rule `served` judges that front only in its rests.
	// Turn it on in a further run with -fronts, as the whole check in blackbox/README.md does.
	// Journal: journal/checks/cards-parties-and-import.md.
	restless = flag.Bool("restless", false, "local: with -fronts, harm the third front without rests")
	// -move-limit changes max_accounts about once a second.
	// Gain: the rule `limit` is tested, and catches a checkpoint that forgets the limit.
	// Off because many openings are then declined, and transfers between their accounts test little.
	// Turn it on in a drill about that limit.
	// Journal: journal/one-outside-checker.md.
	movingLimit = flag.Bool("move-limit", false, "drills: change max_accounts about once a second")
)

func main() {
	modes := map[string]func(context.Context) (*Record, verdict, error){"local": local, "watch": watch, "check": recheck}
	if len(os.Args) < 2 || modes[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: blackbox local|watch|check [flags]")
		flag.PrintDefaults()
		os.Exit(2)
	}
	_ = flag.CommandLine.Parse(os.Args[2:]) // it exits on an error
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	r, v, err := modes[os.Args[1]](ctx)
	stop()
	if err == nil && *outDir != "" {
		err = v.writeReport(filepath.Join(*outDir, "report.json"))
	}
	if err != nil {
		fmt.Println("blackbox: ERROR:", err)
		os.Exit(2)
	}
	if *step > 0 {
		timeline(r, *step)
	}
	var tested []string
	for _, name := range slices.Sorted(maps.Keys(v.tested)) {
		tested = append(tested, fmt.Sprint(name, " ", v.tested[name]))
	}
	fmt.Println("Tested:", strings.Join(tested, "; "))
	if unplayed := slices.DeleteFunc(episodeNames(), func(name string) bool { return v.tested["episode "+name] > 0 }); v.tested["episodes"] > 0 && *only+*drillList == "" {
		fmt.Println("Not played:", cmp.Or(strings.Join(unplayed, ","), "none"))
	}
	result, checks := "PASS", slices.Sorted(maps.Keys(v.violations))
	for _, name := range checks {
		result = "FAIL (" + strings.Join(checks, ", ") + ")"
		for i, text := range v.violations[name][:min(len(v.violations[name]), examples)] {
			fmt.Printf("%s (%d of %d): %s\n", name, i+1, len(v.violations[name]), text)
		}
	}
	fmt.Printf("blackbox: %s: %d writes acknowledged, %d reads, %d groups in Porcupine (%d undecided), %d episodes, %d faults, slowest resumption %.2f s\n",
		result, v.acknowledged, v.reads, v.groups, v.undecided, v.tested["episodes"], v.tested["faults"], v.slowestResume.Seconds())
	if len(checks) > 0 {
		os.Exit(1)
	}
}

// watch loads a cluster to which someone else does the harm. A signal ends the load early.
func watch(ctx context.Context) (*Record, verdict, error) {
	addresses := strings.Split(*address, ",")
	if len(addresses) < 3 {
		return nil, verdict{}, errors.New("give the address of every replica")
	}
	endpoints, err := dial(addresses, *certs, "write")
	if err != nil {
		return nil, verdict{}, err
	}
	r := &Record{Began: time.Now()}
	l, err := startLoad(r, endpoints, nil, rand.Perm(len(endpoints)), false)
	if err != nil {
		return nil, verdict{}, err
	}
	select {
	case <-ctx.Done():
	case <-time.After(*duration):
	}
	l.finish(5 * time.Minute)
	return r, check(r), r.save(*path)
}

func recheck(context.Context) (*Record, verdict, error) {
	r, err := readRecord(*path)
	var text []byte
	if err == nil && *notes != "" {
		text, err = os.ReadFile(*notes)
	}
	if err != nil {
		return nil, verdict{}, err
	}
	for line := range strings.Lines(string(text)) {
		unix, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		kind, what, _ := strings.Cut(rest, " ")
		seconds, err := strconv.ParseFloat(unix, 64)
		if err != nil {
			return nil, verdict{}, err
		}
		r.Notes = append(r.Notes, Note{time.UnixMicro(int64(seconds * 1e6)).Sub(r.Began), kind, what})
	}
	return r, check(r), nil
}

// timeline needs a record that has been checked, and so is sorted.
func timeline(r *Record, step time.Duration) {
	lines := slices.Clone(r.Notes)
	latencies := map[time.Duration][]time.Duration{}
	var previous time.Duration
	for _, c := range r.Calls {
		if c.Kind == write && c.Answer == answered && !c.Duplicate {
			if gap := c.End - previous; gap > 300*time.Millisecond {
				lines = append(lines, Note{previous, "GAP", fmt.Sprintf("no write for %.2f s", gap.Seconds())})
			}
			previous = c.End
			latencies[c.End.Truncate(step)] = append(latencies[c.End.Truncate(step)], c.End-c.Start)
		}
	}
	said := ""
	for _, s := range r.Statuses {
		if says := fmt.Sprintf("available %v, no space %v, %d more may fail", s.Available, s.NoSpace, s.Spare); says != said {
			lines, said = append(lines, Note{s.End, "status", says}), says
		}
	}
	for _, e := range r.Exits {
		lines = append(lines, Note{e.At, "exit", fmt.Sprintf("process %d, with %d: %s", e.Process, e.Code, e.LastWords)})
	}
	for at, l := range latencies {
		slices.Sort(l)
		lines = append(lines, Note{at, "", fmt.Sprintf("%d writes, p50 %.1f ms, p99 %.1f ms", len(l), l[len(l)/2].Seconds()*1e3, l[len(l)*99/100].Seconds()*1e3)})
	}
	slices.SortStableFunc(lines, func(a, b Note) int { return int(a.At - b.At) })
	fmt.Printf("The record began at %.3f.\n", float64(r.Began.UnixMilli())/1e3)
	for _, n := range lines {
		fmt.Printf("%7.2f %-7s %s\n", n.At.Seconds(), n.Kind, n.Text)
	}
}
