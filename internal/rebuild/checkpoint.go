package rebuild

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
	"github.com/ledgerlog/ledgerlog/internal/storage"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
	"github.com/ledgerlog/ledgerlog/internal/work"
)

// A checkpointCopy brings the store to a peer's checkpoint, in two stages.
//
// At first it roams: it aims at each new checkpoint as one appears, and copies
// only the accounts' terms and the segments, newest first. Nothing is lost by a
// change of aim, since such a blob either is in the new checkpoint too or has
// expired, and no donor keeps anything back.
//
// Once it has all but the latest segments it settles on one checkpoint, leases
// it, and copies its balances. Meanwhile it stages the log that follows, so it does
// not matter how many newer checkpoints come and go, or what the donors trim. If
// the checkpoint or that log slips away all the same, it roams again.
type checkpointCopy struct {
	aim     storage.Checkpoint // the one that plan describes
	plan    storage.Plan
	next    storage.Checkpoint // the next aim, whose manifest is being fetched
	settled bool
	slipped bool // next was chosen because the last target could not be had
	hurried bool // that has happened before, so even a roaming copy takes leases

	// A replica that installs an old checkpoint has much log to execute. So shortly
	// before it settles it urges the primary, once, to make a new one.
	urgedAt   time.Duration
	urgedPast vsr.Index // the aim at that time

	// This replica's own segments that an aim has expired can go, once a quorum of
	// peers has come as far as that aim.
	spareBefore ledger.Position
	spareAt     vsr.Index

	held      int  // so many of the plan's segments, from the newest, are known to be held
	unindexed bool // a segment may have arrived since the last indexing job began
	waiting   int  // how many had, when the last one that ended began
	fresh     storage.InMemorySegments

	// The jobs that are under way.
	planning, indexing, installing bool
}

var noCheckpoint storage.Checkpoint

func (c *checkpointCopy) active() bool { return c.target() != noCheckpoint }

func (c *checkpointCopy) target() storage.Checkpoint {
	if c.next != noCheckpoint {
		return c.next
	}
	return c.aim
}

// lease returns the checkpoint that donors are asked to keep, if any.
func (c *checkpointCopy) lease() storage.Checkpoint {
	if (c.settled || c.hurried) && !c.installing {
		return c.target()
	}
	return noCheckpoint
}

// final reports whether the aim is the checkpoint that will be installed.
func (c *checkpointCopy) final() bool { return c.settled && c.next == noCheckpoint }

func (c *checkpointCopy) hasSegments() bool { return c.held == len(c.plan.Segments) }

func (c *checkpointCopy) wanted() (refs []blob.Ref) {
	if c.next != noCheckpoint {
		refs = append(refs, c.next.Manifest)
	}
	refs = slices.Concat(refs, c.plan.Shared, c.plan.Segments)
	if c.final() {
		refs = append(refs, c.plan.State...)
	}
	return refs
}

// usefulBeyond returns the entry that a checkpoint must pass to be worth having.
func (a *Agent) usefulBeyond() vsr.Index {
	if a.local.Blocked {
		return a.state.Applied.Index
	}
	return a.learned()
}

// needsCheckpoint reports whether nothing less than a checkpoint will do.
func (a *Agent) needsCheckpoint() bool {
	if a.local.Blocked && (len(a.repairs) == 0 ||
		a.wishes.stuck(a.now, &a.peers, func(ref blob.Ref) bool { return slices.Contains(a.repairs, ref) })) {
		return true
	}
	return a.local.Behind && a.pull.stage.empty() && a.peers.lostEntry(a.now, a.learned()+1)
}

// steerCopy starts, redirects, ends or completes the copy. A copy is given up
// only once the log has overtaken it: a view change may hide the need for a
// moment, and hours of work must not go with it.
func (a *Agent) steerCopy() {
	c := &a.copy
	if !a.peers.surveying || c.planning || c.installing {
		return
	}
	if a.local.DiskFull {
		a.steerWhileFull()
		return
	}
	if !c.active() {
		if best := a.peers.newest(a.now, a.usefulBeyond()); best != noCheckpoint && a.needsCheckpoint() {
			a.choose(best, false)
		} else if a.local.Blocked && len(a.repairs) == 0 && a.nothingToCopy() {
			a.store.AbortInstall() // an earlier process's aim, which hides the segments that it deleted
		}
		return
	}
	if c.target().Base.Index <= a.usefulBeyond() || a.nothingToCopy() && a.slippedAway() {
		a.host.Probe("rebuild: the log overtook a copy")
		a.endCopy()
		a.host.Go(work.Receive, func() func() { a.store.AbortInstall(); return nil })
		return
	}
	for !c.hasSegments() && a.blobs.Has(c.plan.Segments[c.held]) {
		c.held++
	}
	a.index()
	a.makeRoom()
	if a.forgotten(c.next.Manifest) || !c.hasSegments() && a.forgotten(c.plan.Segments[c.held]) {
		a.listWishes()
	}

	best := a.peers.newest(a.now, a.usefulBeyond())
	substitute := a.peers.substitute(a.now, c.lease())
	newer := best.Base.Index > c.target().Base.Index
	if best == c.target() && a.slippedAway() {
		best = a.peers.newest(a.now, best.Base.Index) // only a less preferred donor has moved on
	}
	switch {
	case c.next != noCheckpoint && a.blobs.Has(c.next.Manifest):
		a.plan()
	case c.next != noCheckpoint && substitute != noCheckpoint:
		a.host.Probe("rebuild: took the checkpoint that a donor had leased")
		a.choose(substitute, c.settled)
	case best != noCheckpoint && best != c.target() && a.slippedAway():
		a.host.Probe("rebuild: a checkpoint slipped away")
		c.slipped, c.hurried = true, true
		a.choose(best, false)
	case c.next != noCheckpoint:
	case c.settled && newer && c.aim.Base.Index == c.urgedPast && a.now-c.urgedAt < 2*checkpointTime:
		a.choose(best, true)
	case c.settled:
		a.install()
	case newer:
		a.choose(best, c.hasSegments())
	case c.hasSegments():
		c.settled = true
		a.redirect()
	}
}

// makeRoom gives up the segments that only this replica's old state needs. One
// donor's word is not enough for that. If its disk were lost, the log would have to
// be executed again, and those who hold it might all have thrown away the history
// that tells a retry from a new id.
func (a *Agent) makeRoom() {
	c := &a.copy
	if c.spareAt == 0 {
		c.spareBefore, c.spareAt = c.plan.Oldest, c.aim.Base.Index
	}
	if c.spareAt != 0 && a.peers.reached(a.now, c.spareAt) >= (vsr.Membership{Slots: len(a.config.Sites)}).Quorum() {
		if c.spareBefore > a.state.Oldest && a.state.Position > 0 {
			a.host.Probe("rebuild: gave up expired segments")
		}
		a.store.ReleaseBefore(c.spareBefore)
		c.spareAt = 0
	}
}

// nothingToCopy reports whether even the primary, which may be this replica, has no
// more. After a roll call that can be so for good: the only holder of a checkpoint
// is gone, and nothing commits until this replica gives up on it.
func (a *Agent) nothingToCopy() bool {
	leading := a.local.Leading && a.peers.surveyed(a.now)
	return (leading || a.peers.any(a.now, func(p *peer) bool { return p.offer.Leading && p.offer.Last <= a.learned() })) &&
		a.peers.newest(a.now, a.usefulBeyond()) == noCheckpoint
}

// checkpointTime is about how long a checkpoint takes to be made and offered.
const checkpointTime = 2 * time.Second

// urge returns what probes are to ask of the primary.
func (a *Agent) urge() urge {
	c := &a.copy
	if !c.active() && a.local.Blocked && a.peers.surveyed(a.now) && a.needsCheckpoint() {
		return needed
	}
	if c.urgedAt == 0 && c.aim != noCheckpoint &&
		(c.settled || float64(a.wishes.left()) < a.progress.rate*checkpointTime.Seconds()) {
		c.urgedAt, c.urgedPast = a.now, c.aim.Base.Index
	}
	if c.urgedAt != 0 && a.now-c.urgedAt < 3*a.config.PollInterval {
		return welcome
	}
	return noUrge
}

// forgotten reports whether a blob that was held when the wishlist was drawn up
// has since rotted or been collected.
func (a *Agent) forgotten(ref blob.Ref) bool {
	return ref != blob.Ref{} && !a.blobs.Has(ref) && a.wishes.find(ref) == nil
}

// slippedAway reports whether the target, or the log after it, can't be had.
func (a *Agent) slippedAway() bool {
	c := &a.copy
	// The others may be too slow to say so, but they drop checkpoints at much the
	// same time, unless they have leased it.
	if w := a.wishes.find(c.next.Manifest); w != nil && !a.peers.leased(a.now, c.next) &&
		a.peers.any(a.now, func(p *peer) bool {
			return a.now < w.refusals[p.slot] && p.offer.Checkpoint.Base.Index > c.next.Base.Index
		}) {
		return true
	}
	if a.staging() && c.hasSegments() && a.pull.spans.starved(a.now, &a.peers) {
		return true
	}
	return a.wishes.stuck(a.now, &a.peers, func(ref blob.Ref) bool {
		if c.next != noCheckpoint {
			return ref == c.next.Manifest
		}
		return !slices.Contains(a.repairs, ref) || slices.Contains(c.plan.Segments, ref)
	})
}

// choose starts on the manifest of the next aim.
func (a *Agent) choose(next storage.Checkpoint, settled bool) {
	a.copy.next, a.copy.settled = next, settled
	a.redirect()
}

// redirect tells the wishlist and the donors that the copy's needs have changed.
func (a *Agent) redirect() {
	a.listWishes()
	for _, p := range a.peers.all {
		p.probeAt = a.now // with the lease
	}
}

// plan makes next the aim.
func (a *Agent) plan() {
	c, next := &a.copy, a.copy.next
	c.planning = true
	a.host.Go(work.Receive, func() func() {
		plan, err := a.store.BeginInstall(next)
		return func() {
			c.planning = false
			if err != nil {
				a.retry(err)
				return
			}
			// If only segments that are new since the last aim are left, this is as
			// close as roaming gets. But an aim that slipped away is too old to judge by.
			if len(c.plan.Segments) > 0 && !c.slipped {
				a.host.Probe("rebuild: moved to a newer checkpoint")
				old := slices.Index(plan.Segments, c.plan.Segments[0])
				c.settled = c.settled || old < 0 || a.holdsAll(plan.Segments[old:])
			}
			c.aim, c.plan, c.next, c.held, c.unindexed, c.slipped = next, plan, noCheckpoint, 0, true, false
			a.redirect()
			a.request()
		}
	})
}

func (a *Agent) holdsAll(refs []blob.Ref) bool {
	return !slices.ContainsFunc(refs, func(ref blob.Ref) bool { return !a.blobs.Has(ref) })
}

// retry handles a job that found a blob of the copy to be gone or rotten.
func (a *Agent) retry(err error) {
	if !isDamage(err) {
		a.host.Fail(err)
		return
	}
	a.host.Probe("rebuild: a copied blob went bad")
	if c := &a.copy; c.active() {
		a.copy.next, c.held = c.target(), 0
		a.listWishes()
	}
}

// maxUnindexed is how many segments a copy may get ahead of its indexing before it slows.
// Running further ahead would only burden the donors, and then stage the log for as long
// as the indexing took.
const maxUnindexed = 12

// aheadOfIndexing disregards the count of a last job that outlived its copy.
func (c *checkpointCopy) aheadOfIndexing() bool { return c.indexing && c.waiting > maxUnindexed }

// arrived notes a whole blob for the next indexing job.
func (c *checkpointCopy) arrived(w *wish) {
	c.unindexed = true
	if contents := w.contents(); contents != nil && len(c.fresh) < maxKeptBlobs && slices.Contains(c.plan.Segments, w.ref) {
		if c.fresh == nil {
			c.fresh = storage.InMemorySegments{}
		}
		c.fresh[w.ref] = contents
	}
}

// index keeps the Index lane busy with the ids of the segments that have come.
func (a *Agent) index() {
	c := &a.copy
	if c.indexing || !c.unindexed || c.aim == noCheckpoint || a.local.DiskFull {
		return
	}
	fresh := c.fresh
	c.indexing, c.unindexed, c.fresh = true, false, nil
	a.host.Go(work.Index, func() func() {
		waiting, err := a.store.IndexCopied(fresh)
		return func() {
			c.indexing, c.unindexed, c.waiting = false, c.unindexed || waiting > 0, waiting
			if err != nil {
				a.retry(err)
			} else if !c.installing {
				a.index()
			}
		}
	})
}

// install hands the aim to the host, once all of it is here and indexed.
func (a *Agent) install() {
	c := &a.copy
	if c.indexing || c.unindexed || slices.ContainsFunc(a.wishes.list, func(w *wish) bool { return !slices.Contains(a.repairs, w.ref) }) {
		return
	}
	if !a.holdsAll(c.wanted()) {
		if len(a.wishes.list) == 0 {
			a.retry(blob.ErrMissing)
		}
		return
	}
	c.installing = true
	a.host.Install(c.aim, func(err error) {
		c.installing = false
		if err != nil {
			a.retry(err)
			return
		}
		a.host.Probe("rebuild: installed a checkpoint")
		a.pull.installed = c.aim.Base.Index
		a.endCopy()
	})
}

func (a *Agent) endCopy() {
	a.copy = checkpointCopy{indexing: a.copy.indexing}
	a.listWishes()
}
