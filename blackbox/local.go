package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	slots = 8     // five members and at most three standbys, or seven members
	twin  = slots // the number of a further process, which claims a slot that another holds

	machines = 2*slots + 1 // the slots' own, the twin's, and a former one for each slot

	shortVacate = 2 * time.Second
	coldWait    = 2 * time.Second
	diskBytes   = 1 << 30 // of each tmpfs, which takes memory only for what it holds
)

// former returns the number of the process on a slot's replaced machine.
func former(slot int) int { return twin + 1 + slot }

func upTo(n int) (numbers []int) {
	for i := range n {
		numbers = append(numbers, i)
	}
	return numbers
}

// firstSites gives slot 5 a site at which it can replace only some members.
var firstSites = [slots]string{"a", "a", "b", "b", "c", "a", "d", "e"}

// The sizes are small so that a short run has many checkpoints, and a rebuild must copy them.
const settings = `
[clients]
plaintext = "never"
[log]
checkpoint_interval = %d
%s
segment_size = "128KiB"
chunk_size = "16KiB"
[storage]
memory = "4MiB"
index_memory = "64MiB"
wal_file_size = "1MiB"
[protocol]
window = "4MiB"
vacate = %q
cold_start_wait = %q
`

// A shape is what the seed fixes for a whole run.
type shape struct {
	vacate     time.Duration
	standbys   int
	watermarks bool
	coldWait   bool          // cold_start_wait is set
	tmpfs      bool          // each replica has a file system of its own, which can be filled; if not, syncs are real
	delay      time.Duration // one way, between sites
	retainAge  time.Duration
	checkpoint int // the interval, in bytes
}

func shapeOf(seed uint64) shape {
	if *drillList != "" {
		return shape{retainAge: *retain}
	}
	draw := rand.New(rand.NewPCG(seed, 1<<32))
	s := shape{
		vacate: []time.Duration{time.Minute, shortVacate}[seed%2], watermarks: seed%3 > 0, coldWait: seed%3 == 2,
		standbys: draw.IntN(3), tmpfs: draw.IntN(3) > 0, delay: time.Duration(draw.IntN(3)) * 4 * time.Millisecond,
		retainAge: []time.Duration{0, 30 * time.Second}[draw.IntN(2)], checkpoint: 256 << 10 << (3 * draw.IntN(2)),
	}
	if *every { // so that any three seeds in a row fit every episode
		s.retainAge = []time.Duration{0, 30 * time.Second}[seed/2%2]
		s.tmpfs = s.tmpfs || s.retainAge == 0
	}
	s.retainAge = cmp.Or(*retain, s.retainAge)
	return s
}

// A cluster is real processes on this machine. Its methods panic with a trouble.
type cluster struct {
	*load
	*network
	shape
	root          string
	draw          *rand.Rand
	surgers       []endpoint // the same endpoints, with another certificate
	processes     [machines]*process
	excuses       [machines]atomic.Pointer[[]string] // why each may exit by itself in this episode
	exits, bursts sync.WaitGroup

	fronts               sync.WaitGroup
	harmFront, endFronts func() // nil without fronts
	frontFaults          int    // how many the harmed front has suffered

	known             Membership // as last read
	members, standbys []int      // likewise
	pending           []int      // about to be added
	primary           int        // when the cluster last settled
	swappable         bool       // in this episode, the primary has had cause to swap a standby in
	forgetful         []int      // the slots whose disks may have forgotten since the cluster last settled
	damaged           [slots]bool
	imageDamaged      [slots]bool
	asideDamaged      [slots]bool
	lineages          [slots]lineage
	disksMade         int
	longPaid          []Op // payments from early in the run, for late retries
	squeezed          bool
	earlier           [machines]bool // which run the earlier build
}

type process struct {
	*os.Process
	ended chan struct{}
	code  int // valid once it has ended
}

// A trouble is a failure of the harness, and says nothing of the product.
type trouble struct{ error }

// A panic with stuckCluster ends the faults early, after a violation has been noted.
type stuckCluster struct{}

func must(err error) {
	if err != nil {
		panic(trouble{err})
	}
}

func run(name string, args ...string) {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		must(fmt.Errorf("%s %v: %w: %s", name, args, err, out))
	}
}

func local(ctx context.Context) (r *Record, v verdict, err error) {
	c := &cluster{draw: rand.New(rand.NewPCG(*seed, 0)), shape: shapeOf(*seed)}
	defer func() {
		c.stopFronts()
		c.end(upTo(machines)...)
		if p := recover(); p != nil {
			t, ok := p.(trouble)
			if err = t.error; !ok {
				panic(p)
			}
		}
	}()
	names := drillNames()
	c.found()
	if *archived {
		c.archive()
	}
	var played bool
	if len(names) > 0 {
		c.drill(ctx, names)
	} else {
		played = c.nemesis(ctx)
	}
	c.stopFronts()
	if *archived && ctx.Err() == nil {
		c.destroyAndRestore()
	}
	c.finish(3 * resumeLimit)
	if played && ctx.Err() == nil && wanted(salvageEpisode) {
		c.salvage()
	}
	var sequels []*Record
	if played && ctx.Err() == nil && wanted(lostBranchEpisode) {
		sequels = c.lostBranches()
	}
	c.end(upTo(machines)...)
	c.exits.Wait()
	for _, slot := range c.all() {
		c.verify(slot)
	}
	for p := range c.processes {
		log, _ := os.ReadFile(c.log(p)) // it may never have run
		line := regexp.MustCompile(`(?m)^(panic|fatal error): .*|^.*msg=diverged.*`).Find(log)
		c.observe("crash", "", string(line), "a panic or a divergence in the log of process %d", p)
		if c.tmpfs {
			must(syscall.Unmount(c.file("disk", p), 0))
		}
	}
	v = check(c.Record)
	for _, sequel := range sequels {
		v.include(check(sequel))
	}
	if len(v.violations) == 0 {
		return c.Record, v, os.RemoveAll(c.root)
	}
	fmt.Println("The record and the logs are kept in", c.evidence())
	for i, sequel := range sequels {
		must(sequel.save(filepath.Join(c.evidence(), fmt.Sprintf("%s-%d.json.gz", lostBranchEpisode, i+1))))
	}
	return c.Record, v, c.save(filepath.Join(c.evidence(), "record.json.gz"))
}

func (c *cluster) file(kind string, process int) string {
	return filepath.Join(c.root, fmt.Sprint(kind, process))
}

// evidence returns the directory for the replicas' logs and the record.
func (c *cluster) evidence() string { return cmp.Or(*outDir, c.root) }

func (c *cluster) log(process int) string {
	return filepath.Join(c.evidence(), fmt.Sprint("log", process))
}
func (c *cluster) certs() string           { return filepath.Join(c.root, "certs") }
func (c *cluster) data(process int) string { return filepath.Join(c.file("disk", process), "data") }
func (c *cluster) config() string          { return filepath.Join(c.root, "cluster.toml") }
func (c *cluster) all() []int              { return slices.Concat(c.members, c.standbys) }

func (c *cluster) found() {
	var err error
	c.root, err = os.MkdirTemp("", fmt.Sprint("blackbox-", *seed, "-"))
	must(err)
	c.network, err = newNetwork(c.delay)
	must(err)
	c.members, c.standbys = upTo(5), []int{5, 6}[2-c.shape.standbys:]
	if *drillList != "" {
		c.members = drillMembers[*members]
		fmt.Printf("Seed %d: drills on %d members, retain_age %v.\n", *seed, *members, c.retainAge)
	} else {
		fmt.Printf("Seed %d: vacate %v, %d standbys, watermarks %v, cold_start_wait %v, tmpfs %v, %v between sites, retain_age %v, checkpoints every %d KiB.\n",
			*seed, c.vacate, c.shape.standbys, c.watermarks, c.coldWait, c.tmpfs, c.delay, c.retainAge, c.checkpoint>>10)
	}

	var addresses []string
	for p := range c.processes {
		addresses = append(addresses, clientAddress(p))
		must(os.Mkdir(c.file("disk", p), 0o700))
		if c.tmpfs {
			must(syscall.Mount("disk", c.file("disk", p), "tmpfs", 0, fmt.Sprint("size=", diskBytes)))
		}
	}
	for _, at := range frontEndpoints() {
		addresses = append(addresses, clientAddress(at))
	}
	for _, slot := range c.all() {
		c.earlier[slot] = *earlierPath != ""
		c.renew(slot)
	}
	c.writeConfig()
	run(c.binary(0), "certs", "--config", c.config())
	run(*binaryPath, "certs", "--config", c.config(), "client", "surge", "--role", "write")
	endpoints, err := dial(addresses, c.certs(), "write")
	must(err)
	c.surgers, err = dial(addresses, c.certs(), "surge")
	must(err)
	admins, err := dial(addresses, c.certs(), adminName)
	must(err)
	record := &Record{Began: time.Now(), Retention: c.retainAge}
	if *earlierPath != "" {
		record.EarlierBuild = []Spell{{0, never}}
	}
	c.load = &load{Record: record}
	c.start(c.all()...)
	run(c.binary(0), "init", "--config", c.config())
	record.Versions = []VersionSpell{{foundingVersion(endpoints[c.members[0]]), 0, never}}
	l, err := startLoad(record, endpoints, admins, c.all(), true)
	must(err)
	c.load = l
	record.Archived = *archived
	if *withFronts {
		c.startFronts()
		defer c.harmFront() // once a certificate has been revoked at all of them
	}
	c.surge(c.surgers, 2, 8, 200*time.Millisecond, false) // so that there are checkpoints to make, and segments to copy
	c.running.Go(c.pollStatus)
	c.running.Go(c.commandLineClient)
	intruders, leaked := c.intruders(addresses), c.leak(addresses)
	parties := c.dialBanks(addresses)
	l.running.Go(func() { l.payAsBanks(parties) })
	l.running.Go(func() { l.intrude(intruder, intruders...) })
	l.running.Go(func() { l.intrude(revoked, leaked) })
	if *drillList != "" {
		l.running.Go(func() { l.callAtRate(*rate) })
	}
	if *movingLimit {
		record.Limits = []Limit{{Accounts: firstLimit}}
		l.running.Go(c.moveLimit)
	}
}

// writeConfig brings the one cluster file up to date, with any standby that is about to be added.
func (c *cluster) writeConfig() {
	must(os.WriteFile(c.config()+".new", c.describe(slices.Compact(slices.Sorted(slices.Values(append(c.all(), c.pending...))))), 0o600))
	must(os.Rename(c.config()+".new", c.config()))
}

// describe returns a cluster file with the given replicas.
func (c *cluster) describe(replicas []int) []byte {
	text := []byte("cluster = \"blackbox\"\ncerts = \"certs\"\n")
	for _, slot := range replicas {
		text = fmt.Appendf(text, "[[replica]]\nslot = %d\nsite = %q\nclient = %q\npeer = %q\nstandby = %v\n",
			slot, c.siteOf(slot), clientAddress(slot), peerAddress(slot, c.moved[slot]), !slices.Contains(c.members, slot))
	}
	wait, log := "forever", ""
	if c.retainAge > 0 {
		log = fmt.Sprintf("retain_age = %q\n", c.retainAge)
	}
	if *movingLimit {
		log += fmt.Sprintln("max_accounts =", firstLimit)
	}
	if *drillList != "" {
		return append(text, drillSettings+log...)
	}
	if c.coldWait {
		wait = coldWait.String()
	}
	return fmt.Appendf(text, settings, c.checkpoint, log, c.vacate, wait)
}

func (c *cluster) siteOf(slot int) string {
	l, _ := c.known.find(slot)
	return cmp.Or(l.Site, firstSites[slot])
}

// cut stops what the first slots send to the second.
func (c *cluster) cut(from, to []int) {
	c.note(fault, "cut %v to %v", from, to)
	c.alter(from, to, func(l *link) { l.cut = true })
}

// split cuts every link between different sides.
func (c *cluster) split(sides ...[]int) {
	c.note(fault, "split %v", sides)
	for i, side := range sides {
		c.alter(side, slices.Concat(slices.Concat(sides[:i]...), slices.Concat(sides[i+1:]...)), func(l *link) { l.cut = true })
	}
}

func (c *cluster) throttle(from, to []int, rate int) {
	c.note(fault, "throttle %v to %v at %d kB/s", from, to, rate/1000)
	c.alter(from, to, func(l *link) { l.rate = rate })
}

// restore mends the network and the disks, and starts or wakes every replica.
func (c *cluster) restore() {
	c.note(light, "")
	c.end(upTo(machines)[twin:]...)
	if c.draw.IntN(3) == 0 {
		c.reset()
	}
	c.mend()
	c.relieve()
	c.use(c.all()...)
	c.start(c.all()...)
}

// heal restores everything, and expects writes and then every replica to come back.
func (c *cluster) heal() {
	c.restore()
	c.expect(able)
	c.settle()
}

// settle restarts what exits, as a supervisor would, until every member votes and every standby has its seat.
func (c *cluster) settle() {
	const limit = 30 * time.Second
	all := map[int]standing{}
	for began := time.Now(); time.Since(began) < limit; time.Sleep(100 * time.Millisecond) {
		c.start(c.all()...)
		clear(all)
		leader := standing{}
		for _, slot := range c.all() {
			all[slot] = c.endpoints[slot].standing()
			if all[slot].Role == "primary" {
				c.primary, leader = slot, all[slot]
			}
		}
		// One whose seat a twin has taken still calls itself a follower for a moment, so ask the primary too.
		unsettled := slices.ContainsFunc(slices.Collect(maps.Values(all)), func(s standing) bool {
			return !s.seated() || !slices.Contains(leader.Roster, s.Incarnation) ||
				s.Epoch != leader.Epoch || s.ChangePending || c.watermarks && s.ColdStart.Trust != "vouched"
		})
		if !unsettled && c.learn(patience) && c.known.Epoch == uint64(leader.Epoch) && slices.Contains(c.members, c.primary) {
			for _, slot := range c.forgetful {
				must(os.RemoveAll(c.data(slot) + ".aside"))
				c.asideDamaged[slot], c.lineages[slot].aside = false, 0
			}
			c.forgetful = nil
			for _, slot := range c.all() {
				l := &c.lineages[slot]
				if l.restored { // a replaced disk is seated as a new one, so its image stays replaced
					c.renew(slot)
				}
				l.seated, l.restored = l.present, false
			}
			c.writeConfig()
			return
		}
	}
	c.note(unseated, "")
	c.stuck("%v after everything was mended, the replicas are %+v", limit, all)
}

func (c *cluster) stuck(format string, args ...any) {
	_, text := c.command(context.Background(), "status", "--timeout", "1s")
	c.note(broken, "%s\n%s", fmt.Sprintf(format, args...), text)
	panic(stuckCluster{})
}

// expect notes that writes must resume, and waits until they do, or for longer than any rule allows.
func (c *cluster) expect(kind string) {
	c.note(kind, "")
	for since := c.now(); c.fresh.Load() < int64(since) && c.now() < since+resumeLimit; time.Sleep(pause) {
		mayWait := (kind == able || kind == unaided) && c.now() > since+3*time.Second
		if mayWait && c.endWait() {
			since = c.now()
		}
	}
}

// expectSilence sometimes waits long enough for status to have noticed too.
func (c *cluster) expectSilence() {
	c.note(dark, "")
	time.Sleep(coldWait + 500*time.Millisecond)
	if c.draw.IntN(2) == 0 {
		time.Sleep(2500 * time.Millisecond)
		for _, slot := range c.all() {
			c.observe("readyz", false, c.endpoints[slot].ready(), "replica %d is ready, after five seconds without a quorum", slot)
		}
	}
}
