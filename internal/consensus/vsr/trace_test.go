package vsr

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

// TestTraces runs the scripts in testdata/traces, whose README describes them. After
// a change to the protocol, run it with -rewrite and read the difference.
func TestTraces(t *testing.T) {
	datadriven.Walk(t, "testdata/traces", func(t *testing.T, path string) {
		if strings.HasSuffix(path, ".md") {
			return
		}
		var c *cluster
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			switch d.Cmd {
			case "cluster":
				c = startCluster(t, d)
			case "do":
				c.runBlock(d)
			case "quietly":
				c.printer.quiet = true
				c.runBlock(d)
				c.printer.quiet = false
				c.printer.printed = c.now
				c.step("status", nil)
			default:
				d.Fatalf(t, "unknown directive %q", d.Cmd)
			}
			defer c.printer.out.Reset()
			return cmp.Or(c.printer.out.String(), "nothing happens")
		})
	})
}

// startCluster starts a cluster, founds it unless it is to be blank, and prints its status.
func startCluster(t *testing.T, d *datadriven.TestData) *cluster {
	slots, tuning := 3, Tuning{Vacate: 3 * time.Second}
	d.MaybeScanArgs(t, "slots", &slots)
	d.MaybeScanArgs(t, "window-bytes", &tuning.WindowBytes)
	tuning.BareQuorum = d.MaybeScanArgs(t, "cold-start-wait", &tuning.ColdStart)
	var standbys int
	d.MaybeScanArgs(t, "standbys", &standbys)
	founding := Membership{Members: FirstSlots(slots), Standbys: FirstSlots(slots+standbys) &^ FirstSlots(slots)}
	slots += standbys
	c := newCluster(t, slots, founding, tuning, d.HasArg("watermarks"), &printer{slots: slots, names: map[Incarnation]string{}})
	if !d.HasArg("blank") {
		c.step("init", []string{"A"})
		c.step("run", []string{"20ms"})
	}
	c.printer.out.Reset()
	c.step("status", nil)
	return c
}

// runBlock runs one step for each line of a block's input.
func (c *cluster) runBlock(d *datadriven.TestData) {
	c.printer.shown, c.printer.probes, c.printer.printed = nil, nil, c.now
	for _, arg := range d.CmdArgs {
		if arg.Key != "show" {
			d.Fatalf(c.t, "unknown argument %q", arg.Key)
		}
		for _, shown := range arg.Vals {
			c.printer.shown = append(c.printer.shown, parsePattern(strings.Fields(shown)))
		}
	}
	for line := range strings.Lines(d.Input) {
		fields := strings.Fields(line)
		c.step(fields[0], fields[1:])
		c.settle()
	}
}

// step runs a step that concerns the clock or the network, or passes it to nodeStep.
func (c *cluster) step(verb string, args []string) {
	switch verb {
	case "run":
		for end := c.now + c.duration(args[0]); c.now < end; {
			c.tick(tickInterval, c.nodes)
		}
	case "tick":
		c.tick(c.duration(args[0]), c.named(args[1:]))
	case "until":
		c.runUntil(strings.Join(args, " "))
	case "hold", "drop", "duplicate":
		c.rules = append(c.rules, rule{verb, parsePattern(args)})
	case "isolate":
		c.step("drop", []string{args[0] + ">*"})
		c.step("drop", []string{"*>" + args[0]})
	case "release":
		c.rules = slices.DeleteFunc(c.rules, func(r rule) bool { return r.action == "hold" && r.pattern == parsePattern(args) })
	case "heal":
		c.rules = slices.DeleteFunc(c.rules, func(r rule) bool { return r.action == "drop" })
	case "status":
		for _, n := range c.nodes {
			c.printer.status(c.now, n)
		}
	case "crash":
		for _, n := range c.named(args) {
			c.stop(n)
		}
	case "upgrade", "roll-back":
		for _, n := range c.named(args) {
			n.newest = traceVersion
			if verb == "upgrade" {
				n.newest++
			}
			c.start(n)
		}
	case "restart":
		for _, n := range c.named(args) {
			c.start(n)
		}
	default:
		c.nodeStep(verb, c.named(args[:1])[0], args[1:])
	}
}

func (c *cluster) nodeStep(verb string, n *node, args []string) {
	peer := func() *node { return c.named(args[len(args)-1:])[0] }
	switch verb {
	case "init":
		done := func(err error) {
			c.printer.note(c.now, n.slot, "init %s", when(err == nil, "succeeds")+when(err != nil, "fails: %v", err))
		}
		c.input(n, func(r *Replica) { r.Found(func(Base) ([]byte, bool) { return nil, true }, true, done) })
	case "propose":
		c.input(n, func(r *Replica) {
			if !r.Accepting() {
				c.printer.note(c.now, n.slot, "is not accepting proposals")
				return
			}
			r.Propose(KindOperations, []byte(args[0]))
		})
	case "read":
		c.input(n, func(r *Replica) {
			ticket := r.BeginRead()
			c.safety.noteRead(r, ticket)
			c.printer.note(c.now, n.slot, "begins read %d", ticket)
		})
	case "change":
		c.input(n, func(r *Replica) {
			r.ChangeMembership(c.parseChange(r.log.committed.Roster.Epoch, args), func(err error) {
				c.printer.note(c.now, n.slot, "change %s", when(err == nil, "succeeds")+when(err != nil, "fails: %v", err))
			})
		})
	case "finalize":
		c.input(n, func(r *Replica) {
			r.ChangeMembership(Change{Version: traceVersion + 1, AllowAbsent: slices.Contains(args, "allow-absent")}, func(err error) {
				c.printer.note(c.now, n.slot, "finalize %s", when(err == nil, "succeeds")+when(err != nil, "fails: %v", err))
			})
		})
	case "hand-over":
		c.input(n, func(r *Replica) { r.HandOver(peer().slot, "asked to") })
	case "peer-down":
		c.input(n, func(r *Replica) { r.PeerDown(peer().slot) })
	case "retire":
		c.input(n, (*Replica).Retire)
	case "rank":
		rank, err := strconv.Atoi(args[0])
		if err != nil {
			c.t.Fatal(err)
		}
		c.input(n, func(r *Replica) { r.hints.Rank = rank })
	case "full", "not-full":
		c.input(n, func(r *Replica) { r.SetDiskFull(verb == "full") })
	case "ready", "not-ready":
		n.notReady = verb == "not-ready"
		c.input(n, func(*Replica) {})
	case "pull":
		c.pull(n, peer())
	case "install":
		c.install(n, peer())
	case "save-image":
		n.image = n.disk
	case "wipe", "restore-image":
		n.disk = disk{}
		if verb == "restore-image" {
			n.disk = n.image
		}
		c.safety.forgotten[n.slot] = true
		c.start(n)
	default:
		c.t.Fatalf("unknown step %q", verb)
	}
}

// parseChange reads words such as "promote D E" and "promote D demote B". No trace keeps watermarks.
func (c *cluster) parseChange(epoch uint64, args []string) Change {
	change := Change{Epoch: epoch, AllowUnvouched: true, AllowOldDisks: true}
	sets := map[string]*SlotSet{"add": &change.Add, "remove": &change.Remove, "promote": &change.Promote, "demote": &change.Demote}
	var set *SlotSet
	for _, arg := range args {
		if sets[arg] != nil {
			set = sets[arg]
		} else {
			*set |= SetOf(c.named([]string{arg})[0].slot)
		}
	}
	return change
}

// runUntil runs the cluster to the end of the tick in which a probe fires.
func (c *cluster) runUntil(probe string) {
	c.printer.fired = nil
	for end := c.now + 10*time.Second; !slices.Contains(c.printer.fired, probe); {
		if c.now >= end {
			c.t.Fatalf("%q did not happen within 10 s:\n%s", probe, &c.printer.out)
		}
		c.tick(tickInterval, c.nodes)
	}
}

func (c *cluster) named(names []string) []*node {
	var nodes []*node
	for _, name := range names {
		i := slices.IndexFunc(c.nodes, func(n *node) bool { return slotName(n.slot) == name })
		if i < 0 {
			c.t.Fatalf("no replica is named %q", name)
		}
		nodes = append(nodes, c.nodes[i])
	}
	return nodes
}

func (c *cluster) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		c.t.Fatal(err)
	}
	return d
}

// A pattern selects messages or disk writes. An empty field matches anything.
type pattern struct{ from, to, either, kind string }

// parsePattern reads words such as "A>B Prepare", "*>C", "B disk", "Poll" and "all".
func parsePattern(fields []string) (p pattern) {
	for _, field := range fields {
		from, to, isLink := strings.Cut(field, ">")
		switch {
		case isLink:
			p.from, p.to = strings.Trim(from, "*"), strings.Trim(to, "*")
		case len(field) == 1:
			p.either = field
		case field != "all":
			p.kind = field
		}
	}
	return p
}

func (p pattern) matches(e event) bool {
	is := func(want, got string) bool { return want == "" || want == got }
	if e.write != nil && p.from+p.to != "" {
		return false // a link carries no disk writes
	}
	from, to := slotName(e.From.Slot), slotName(e.To)
	return is(p.from, from) && is(p.to, to) && is(p.kind, e.kind()) && (is(p.either, from) || is(p.either, to))
}
