package vsr

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// branch returns count entries of one view that follow a point.
func branch(after Point, view View, count int) (entries []*Entry) {
	for range count {
		e := Entry{Point: Point{Index: after.Index + 1, View: view}, Parent: after.Hash, Kind: KindOperations}.Seal(nil)
		entries, after = append(entries, e), e.Point
	}
	return entries
}

const earlierView, ownView, laterView View = MaxSlots, 2 * MaxSlots, 3 * MaxSlots

var (
	sharedEntries = branch(Point{}, earlierView, 2)
	ownEntries    = branch(sharedEntries[1].Point, ownView, 5) // 3 to 7, of which 6 is the last that is committed
	newerEntries  = branch(sharedEntries[1].Point, laterView, 6)
	olderEntries  = branch(sharedEntries[1].Point, earlierView, 6)
)

// A forkedReplica holds ownEntries, and follows slot 0 in laterView.
type forkedReplica struct {
	*Replica
	primary Sender
}

func newForkedReplica() *forkedReplica {
	disk := Disk{Base: Base{Point: ownEntries[1].Point}, Tail: ownEntries[2:]}
	r := New(Config{Slot: 1, Founding: Membership{Members: FirstSlots(3)}, Rand: rand.New(rand.NewPCG(1, 1))}, disk, 0)
	r.recovery.knowsView = true
	r.log.commit(6)
	return &forkedReplica{r, Sender{Slot: 0, Incarnation: 1, Voter: true}}
}

// hear repeats a Prepare, once a heartbeat, for some election timeouts.
func (r *forkedReplica) hear(m Prepare, timeouts time.Duration) {
	for end := r.now + timeouts*r.tuning.Election; r.now < end; {
		r.now += r.tuning.Heartbeat
		m.View, m.Sent = laterView, r.now
		r.onPrepare(r.primary, m)
	}
}

// hearSkewed repeats a Prepare for one election timeout, which each of the two clocks multiplies by its own rate.
func (r *forkedReplica) hearSkewed(m Prepare, ownRate, primaryRate time.Duration) {
	for passed := time.Duration(0); passed <= r.tuning.Election; passed += r.tuning.Heartbeat {
		r.now = ownRate * passed
		m.View, m.Sent = laterView, primaryRate*passed
		r.onPrepare(r.primary, m)
	}
}

// pull gives the replica a donor's entries while the primary is too far ahead to compare with.
func (r *forkedReplica) pull(donor Slot, entries []*Entry) {
	farAhead := Prepare{Previous: newerEntries[5].Point, Commit: 8}
	r.hear(farAhead, 1)
	if err := r.Learn(entries); err != nil {
		r.Contradicted(donor, err)
	}
	r.hear(farAhead, 5)
}

func TestAReplicaStopsOnlyForACommittedFork(t *testing.T) {
	shared, own, newer, older := sharedEntries, ownEntries, newerEntries, olderEntries
	prepare := func(m Prepare) func(*forkedReplica) { return func(r *forkedReplica) { r.hear(m, 5) } }
	pull := func(donor Slot, entries []*Entry) func(*forkedReplica) {
		return func(r *forkedReplica) { r.pull(donor, entries) }
	}
	forked, joined := Prepare{Previous: newer[0].Point, Commit: 3}, Prepare{Previous: own[4].Point, Commit: 6}
	for name, c := range map[string]struct {
		input func(*forkedReplica)
		want  error
	}{
		"the primary's commit is before the tail":       {prepare(forked), ErrReplaced},
		"the primary's commit is in the tail":           {prepare(Prepare{Previous: older[3].Point, Commit: 6}), ErrReplaced},
		"the primary sends committed entries":           {prepare(Prepare{Previous: shared[1].Point, Entries: newer, Commit: 8}), ErrReplaced},
		"the primary sends uncommitted entries":         {prepare(Prepare{Previous: shared[1].Point, Entries: newer, Commit: 2}), nil},
		"the primary replaces an uncommitted tail":      {prepare(Prepare{Previous: own[3].Point, Entries: branch(own[3].Point, laterView, 2), Commit: 8}), nil},
		"the primary's entries do not follow":           {pull(0, newer[4:]), ErrReplaced},
		"the primary's entries are all at lower places": {pull(0, newer[:3]), ErrReplaced},
		"the primary's branch has the earlier view":     {pull(0, older), ErrReplaced},
		"the primary repeats known entries":             {pull(0, append(shared[:2:2], own[:4]...)), nil},
		"a peer's branch has the earlier view":          {pull(2, older), nil},
		"a peer's branch has the later view":            {pull(2, newer[4:]), nil},
		"a primary without a quorum has yet to resign":  {func(r *forkedReplica) { r.hear(forked, 2) }, nil},
		"that primary was frozen for a while":           {func(r *forkedReplica) { r.hear(forked, 1); r.now += time.Minute; r.hear(forked, 1) }, nil},
		"the primary's roll call has not committed":     {func(r *forkedReplica) { r.primary.Voter = false; r.hear(forked, 5) }, nil},
		"the primary's contrary entry is uncommitted":   {prepare(Prepare{Previous: newer[0].Point, Commit: 2}), nil},
		"this replica's clock runs fast":                {func(r *forkedReplica) { r.hearSkewed(forked, 5, 1) }, nil},
		"the primary's clock runs fast":                 {func(r *forkedReplica) { r.hearSkewed(forked, 1, 5) }, nil},
		"the primary's slot differed before it led":     {func(r *forkedReplica) { r.enterView(laterView); r.Contradicted(0, ErrReplaced); r.pull(2, nil) }, nil},
		"only some messages are corrupt":                {func(r *forkedReplica) { r.hear(forked, 1); r.hear(joined, 5) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := newForkedReplica()
			c.input(r)
			if !errors.Is(r.Err(), c.want) || !r.log.has(own[3].Point) {
				t.Errorf("the replica ends at %v with the error %v, want %v", r.log.head(), r.Err(), c.want)
			}
		})
	}
}

func TestNoCheckpointReplacesALogThatIsContradicted(t *testing.T) {
	r := newForkedReplica()
	within, beyond := Base{Point: newerEntries[2].Point}, Base{Point: newerEntries[5].Point}
	if r.CheckInstall(within) == nil || r.CheckInstall(Base{Point: ownEntries[2].Point}) != nil {
		t.Error("a checkpoint within the committed log is not compared with it")
	}
	r.hear(Prepare{Previous: within.Point, Commit: 8}, 1)
	if r.CheckInstall(beyond) == nil {
		t.Error("a checkpoint may be installed before the replica has set its data aside")
	}
}

// The followers must withhold their support, or the primary would outlast the contradiction, and all would give way.
func TestAFlippedBitInThePrimarysLogStopsNoFollower(t *testing.T) {
	c := newCluster(t, 3, Membership{Members: FirstSlots(3)}, Tuning{}, false, FirstVersion, &printer{slots: 3, names: map[Incarnation]string{}})
	c.step("init", []string{"A"})
	c.step("run", []string{"1s"})
	primary := c.nodes[0]
	view := primary.replica.State().View
	for end := c.now + 10*primary.replica.tuning.Election; c.now < end; {
		c.now += tickInterval
		for _, n := range c.nodes {
			c.input(n, tickAgain)
		}
		for i, e := range c.queue {
			if m, ok := e.Message.(Prepare); ok && m.View == view {
				m.Previous.Hash[0] ^= 1
				c.queue[i].Message = m
			}
		}
		c.settle()
	}
	for _, n := range c.nodes {
		if n.replica == nil || !n.replica.State().InTouch || n.replica.State().View == view {
			t.Errorf("replica %d has stopped, or has no new primary", n.slot)
		}
	}
}

// No entry on a disk records the commit of the last entry, so the last acknowledged write looks uncommitted after a restart.
func TestOnlyALaterEraHasTheHostKeepTheWritesThatItReplaces(t *testing.T) {
	committed, last := ownEntries[3], ownEntries[4]
	for view, want := range map[View][]*Entry{laterView: nil, Era(1).Start(): {last}} {
		r := newForkedReplica()
		replacing := branch(committed.Point, view, 2)
		if dropped := r.DroppedBy(Base{Point: replacing[1].Point}); !slices.Equal(dropped, want) {
			t.Errorf("a checkpoint of view %d has the host keep %d entries, want %d", view, len(dropped), len(want))
		}
		r.onPrepare(r.primary, Prepare{View: view, Previous: committed.Point, Entries: replacing})
		if _, write := r.Drain(); !slices.Equal(write.Dropped, want) {
			t.Errorf("a Prepare of view %d has the host keep %d entries, want %d", view, len(write.Dropped), len(want))
		}
	}
}

func TestOnlyAPlausibleStartOfAnEraExcludesAReplica(t *testing.T) {
	commit := Point{Index: 100, View: Era(2).Start()}
	for start, want := range map[EraStart]Era{
		{Era: 2, AfterIndex: 5, AfterView: ownView}:     2,
		{Era: 2, AfterIndex: 6, AfterView: ownView}:     0,
		{Era: 2, AfterIndex: 9, AfterView: earlierView}: 2,
		{Era: 4, AfterIndex: 5, AfterView: ownView}:     0,
		{Era: 2}: 0,
	} {
		r := newForkedReplica()
		r.compareEraStarts(peerReport{from: r.primary, Report: Report{Commit: commit, Eras: EraStarts{start}}})
		if got := r.State().ExcludedFrom; got != want {
			t.Errorf("%+v excludes the replica from era %d, want %d", start, got, want)
		}
	}
}

func TestAPrimaryThatHoldsEveryCommitEndsAnExclusion(t *testing.T) {
	r := newForkedReplica()
	r.excludedFrom = 2
	r.hear(Prepare{Previous: ownEntries[4].Point, Commit: 6}, 1)
	if era := r.State().ExcludedFrom; era != 0 {
		t.Errorf("the replica would still refuse the checkpoints of era %d", era)
	}
}

func TestALaterEraDoesNotHideALongerBranchWithAWorkingPrimary(t *testing.T) {
	r := newForkedReplica()
	r.log.resetTo(Base{Point: Point{Index: 6, View: Era(1).Start()}})
	r.recordAttendance(peerReport{from: r.primary, Report: Report{InTouch: true, Commit: Point{Index: 9, View: laterView}}})
	if !r.hearsOfLaterPrimary() {
		t.Error("the replica may call the roll")
	}
}

// A resume goes on from entry 2. The power fails once a disk has stored the era's start, but before any entry shows the
// commit. So the next roll call undoes the resume, and goes on from entry 7.
func TestTheStartOfAnEraThatWasUndoneExcludesNobody(t *testing.T) {
	var state HardState
	var peer *Replica
	for _, tail := range [][]*Entry{
		branch(sharedEntries[1].Point, Era(1).Start(), 1),
		slices.Concat(ownEntries, branch(ownEntries[4].Point, Era(2).Start(), 1)),
	} {
		disk := Disk{HardState: state, Base: Base{Point: sharedEntries[1].Point}, Tail: tail}
		peer = New(Config{Founding: Membership{Members: FirstSlots(3)}, Rand: rand.New(rand.NewPCG(1, 1))}, disk, 0)
		peer.commit(peer.log.head().Index)
		state = peer.hardState
	}
	r := newForkedReplica()
	r.compareEraStarts(peerReport{from: r.primary, Report: Report{Commit: peer.log.committed.Point, Eras: state.Eras}})
	if era := r.State().ExcludedFrom; era != 0 {
		t.Errorf("the replica holds a prefix of its peer's log, and is excluded from era %d", era)
	}
}

func TestAFlippedBitInTheStartOfAnEraMakesNoRival(t *testing.T) {
	last := ownEntries[4].Point
	era := branch(last, Era(1<<20).Start(), 2)
	sound, head := newEraStart(last, era[0].Point), era[1].Point
	for bit := range 64 {
		flips := [...]EraStart{sound, sound, sound, sound}
		flips[0].Era ^= 1 << bit
		flips[1].AfterIndex ^= 1 << bit
		flips[2].AfterView ^= 1 << bit
		flips[3].Fingerprint ^= 1 << (bit % 32)
		for _, flipped := range flips {
			starts := EraStarts{flipped}
			if eraPathOf(LogID{}, head, head, starts).rivals(eraPathOf(LogID{}, head, head, EraStarts{sound})) {
				t.Fatalf("%+v makes a rival of %+v", flipped, sound)
			}
			starts.add(sound)
			if starts != (EraStarts{sound}) {
				t.Fatalf("a peer's start leaves the list as %+v", starts)
			}
		}
	}
}

// A primary's timeout may grow to three times its followers'. It proposes between its ticks, and so also just after that has run out.
func TestAFlippedBitStopsNoFollowerOfAPrimaryWithTheLongestTimeout(t *testing.T) {
	c := newCluster(t, 3, Membership{Members: FirstSlots(3)}, Tuning{}, false, FirstVersion, &printer{slots: 3, names: map[Incarnation]string{}})
	c.step("init", []string{"A"})
	c.step("run", []string{"1s"})
	primary := c.nodes[0]
	view, election := primary.replica.State().View, primary.replica.tuning.Election
	primary.replica.takeHints(Hints{ElectionTimeout: 3 * election})
	flipped := primary.replica.log.committed.Point
	flipped.Hash[0] ^= 1
	flippedAt := c.now + 3*tickInterval + 2*time.Millisecond
	for end := c.now + 5*election; c.now < end; {
		c.now += time.Millisecond
		c.input(primary, func(r *Replica) {
			if r.Accepting() {
				r.Propose(KindOperations, []byte("w"))
			}
		})
		for i, e := range c.queue {
			if m, ok := e.Message.(Prepare); ok && m.View == view && c.now >= flippedAt {
				m.Previous, m.Entries = flipped, nil
				c.queue[i].Message = m
			}
		}
		c.settle()
		if c.now%tickInterval == 0 {
			for _, n := range c.nodes {
				c.input(n, tickAgain)
			}
		}
	}
	for _, n := range c.nodes {
		if n.replica == nil {
			t.Errorf("replica %d has stopped", n.slot)
		}
	}
}

// To one follower the primary then looks like a second cluster. That follower has no quorum, and so must not object.
func TestAContradictionThatOnlyOneFollowerSeesHaltsNobodyElse(t *testing.T) {
	c := newCluster(t, 3, Membership{Members: FirstSlots(3)}, Tuning{}, false, FirstVersion, &printer{slots: 3, names: map[Incarnation]string{}})
	c.step("init", []string{"A"})
	c.step("run", []string{"1s"})
	primary, follower := c.nodes[0].replica, c.nodes[2].replica
	view := primary.State().View
	for end := c.now + 12*primary.tuning.Election; c.now < end && follower.Err() == nil; {
		c.now += tickInterval
		for _, n := range c.nodes {
			c.input(n, tickAgain)
		}
		for i, e := range c.queue {
			if m, ok := e.Message.(Prepare); ok && e.To == follower.slot {
				m.Previous.Hash[0] ^= 1
				c.queue[i].Message = m
			}
		}
		c.settle()
	}
	if !errors.Is(follower.Err(), ErrReplaced) || !primary.Accepting() || primary.State().View != view {
		t.Errorf("the follower has the error %v, and the primary has resigned because %q", follower.Err(), primary.State().Resigned)
	}
}

func TestOnlyAFreshReportOfTheSameViewShowsThatThePrimarysLogIsTooShort(t *testing.T) {
	short, whole := ownEntries[1].Point, ownEntries[4].Point
	for name, c := range map[string]struct {
		report      Report
		commitsMore bool // between the poll and the report
		want        bool
	}{
		"the log ends too early":      {report: Report{Leading: true, View: ownView, Head: short, Commit: short}, want: true},
		"only the commit is early":    {report: Report{Leading: true, View: ownView, Head: whole, Commit: short}},
		"the head has a flipped bit":  {report: Report{Leading: true, View: ownView, Head: short, Commit: whole}},
		"the sender does not lead":    {report: Report{View: ownView, Head: short, Commit: short}},
		"the sender's view is older":  {report: Report{Leading: true, View: earlierView, Head: short, Commit: short}},
		"the report has been delayed": {report: Report{Leading: true, View: ownView, Head: ownEntries[3].Point, Commit: short}, commitsMore: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newForkedReplica()
			r.acceptPrimary(r.primary, ownView)
			r.beginPoll()
			if c.commitsMore {
				r.log.commit(whole.Index)
			}
			c.report.Nonce = r.poll.nonce
			r.onReport(r.primary, c.report)
			if got := r.State().Contradicted; got != c.want {
				t.Errorf("contradicted is %v, want %v", got, c.want)
			}
		})
	}
}
