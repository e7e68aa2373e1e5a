package rebuild

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/replica/rebuild/rate"
	"github.com/ledgerlog/ledgerlog/internal/storage"
)

// retryTimeouts is how long after a refusal a peer is asked for the same data again, in timeouts.
const retryTimeouts = 2

// A peer is what the Receiver knows about another replica as a donor.
type peer struct {
	slot      vsr.Slot
	flow      *rate.Flow
	inventory inventory     // the peer's latest; to be believed only while the flow is Fresh
	pollAt    time.Duration // when the peer is next polled

	excludedUntil time.Duration // until then the peer counts as silent; see fork.go

	// refused covers the entries that the peer listed in an inventory, and then did not send.
	refused struct {
		first, last vsr.Index
		until       time.Duration // when the peer may be asked for them again
	}
}

// hasEntry reports whether the peer's inventory lists entry i, and the peer hasn't recently refused it.
func (p *peer) hasEntry(now time.Duration, i vsr.Index) bool {
	refused := now < p.refused.until && p.refused.first <= i && i <= p.refused.last
	return p.inventory.First <= i && i <= p.inventory.Last && !refused
}

// A peerSet tracks what each peer holds, and answers the question of whom to ask for what.
// It considers only peers that have answered a recent poll. Among those that hold some
// data, it chooses the peers of the best [rate.Class].
type peerSet struct {
	all       []*peer // those that were nearest when they joined come first
	end       int     // one more than the highest slot of the cluster
	scheduler *rate.Scheduler
	timeout   time.Duration // Config.Timeout
	polling   bool          // the replica lacks data, so peers are being polled

	// oldHead is the end of the longest log among the peers, as it was one or two timeouts ago.
	// A follower that has reached oldHead is keeping up, and will soon have any later entry.
	oldHead     vsr.Index
	nextOldHead vsr.Index     // the end of the longest log at sampledAt
	sampledAt   time.Duration // when nextOldHead was sampled
}

func newPeerSet(config Config, scheduler *rate.Scheduler) *peerSet {
	s := &peerSet{scheduler: scheduler, timeout: config.Timeout}
	s.setSlots(config.Self, vsr.FirstSlots(len(config.Sites))&^vsr.SetOf(config.Self), config.Sites)
	return s
}

// setSlots says which slots are peers. A peer that has left the cluster keeps its record, so that
// its requests time out as usual, but nothing waits for its answer to a poll.
func (s *peerSet) setSlots(self vsr.Slot, slots vsr.SlotSet, sites []string) {
	near := slots.Where(func(slot vsr.Slot) bool { return sites[slot] == sites[self] })
	for _, group := range [...]vsr.SlotSet{near, slots &^ near} {
		for slot := range group.All {
			if s.find(slot) == nil {
				s.all = append(s.all, &peer{slot: slot, flow: s.scheduler.AddFlow(near.Has(slot))})
			}
		}
	}
	for _, p := range s.all {
		p.flow.Place(near.Has(p.slot), !slots.Has(p.slot))
	}
	s.end = (slots | vsr.SetOf(self)).End()
}

// find returns the peer in a slot, or nil if the slot is not a peer's.
func (s *peerSet) find(slot vsr.Slot) *peer {
	for _, p := range s.all {
		if p.slot == slot {
			return p
		}
	}
	return nil
}

// setPolling turns polling on or off. When polling begins, every inventory becomes stale:
// what a peer held a moment ago is no proof that there is nothing more to fetch.
func (s *peerSet) setPolling(now time.Duration, on bool) {
	if on && !s.polling {
		s.scheduler.Start(now)
		s.sampledAt = now
		s.pollSoon(now)
	}
	s.polling = on
}

// pollSoon makes every peer due for a poll at the next tick.
func (s *peerSet) pollSoon(now time.Duration) {
	for _, p := range s.all {
		p.pollAt = now
	}
}

// tick samples the end of the longest log, once in each timeout.
func (s *peerSet) tick(now time.Duration) {
	if now-s.sampledAt < s.timeout {
		return
	}
	s.oldHead = s.nextOldHead
	s.nextOldHead = 0
	s.sampledAt = now
	for _, p := range s.all {
		if p.flow.Fresh(now) {
			s.nextOldHead = max(s.nextOldHead, p.inventory.Last)
		}
	}
}

func (s *peerSet) onInventory(now time.Duration, p *peer, m inventory) {
	if now < p.excludedUntil {
		return
	}
	current := s.scheduler.Observe(now, p.flow, m.Report)
	if current {
		p.inventory = m
	}
}

// allPolled reports whether every peer has either answered a poll or had time to.
func (s *peerSet) allPolled(now time.Duration) bool { return s.scheduler.AllPolled(now) }

// retryAt returns when a peer that refuses a request now is worth asking again.
func (s *peerSet) retryAt(now time.Duration) time.Duration { return now + retryTimeouts*s.timeout }

// noteRefusedEntry records that p did not send entry i.
func (s *peerSet) noteRefusedEntry(now time.Duration, p *peer, i vsr.Index) {
	if now >= p.refused.until {
		p.refused.first, p.refused.last = i, i
	}
	p.refused.first = min(p.refused.first, i)
	p.refused.last = max(p.refused.last, i)
	p.refused.until = s.retryAt(now)
}

// any reports whether some peer that has answered a recent poll matches.
func (s *peerSet) any(now time.Duration, match func(*peer) bool) bool {
	return slices.ContainsFunc(s.all, func(p *peer) bool { return p.flow.Fresh(now) && match(p) })
}

// shouldAsk reports whether p has some data, and no peer of a better class has that data too.
// Until all peers have been polled, a better peer may yet answer, so only followers are asked.
func (s *peerSet) shouldAsk(now time.Duration, p *peer, has func(*peer) bool) bool {
	if !has(p) {
		return false
	}
	class := s.scheduler.Class(now, p.flow)
	if class == rate.Follower {
		return true
	}
	better := func(other *peer) bool { return s.scheduler.Class(now, other.flow) < class && has(other) }
	return s.allPolled(now) && !s.any(now, better)
}

// shouldAskForEntry reports whether p is a peer to ask for entry i. The primary is always a
// little ahead of its followers, so a follower that will soon have the entry counts as having it.
func (s *peerSet) shouldAskForEntry(now time.Duration, p *peer, i vsr.Index) bool {
	return p.hasEntry(now, i) && s.shouldAsk(now, p, func(other *peer) bool {
		return other.hasEntry(now, i) || s.willSoonHaveEntry(now, other, i)
	})
}

// willSoonHaveEntry reports whether entry i is recent, and p is a follower that is keeping up
// but has not yet reached the entry.
func (s *peerSet) willSoonHaveEntry(now time.Duration, p *peer, i vsr.Index) bool {
	keepingUp := p.inventory.Last >= s.oldHead && s.scheduler.Class(now, p.flow) == rate.Follower
	return i > s.oldHead && p.inventory.Last < i && keepingUp
}

// anyHasEntry reports whether some peer can serve entry i.
func (s *peerSet) anyHasEntry(now time.Duration, i vsr.Index) bool {
	return s.any(now, func(p *peer) bool { return p.hasEntry(now, i) })
}

// anyDelivers is like any. But while some peer is trusted, it leaves out the suspects: a peer whose
// disk has hung answers polls from memory, and neither sends nor refuses what it lists.
func (s *peerSet) anyDelivers(now time.Duration, has func(*peer) bool) bool {
	trusted := func(p *peer) bool { return s.scheduler.Class(now, p.flow) != rate.Suspect }
	if !s.any(now, trusted) {
		return s.any(now, has)
	}
	return s.any(now, func(p *peer) bool { return trusted(p) && has(p) })
}

// entryLeftBehind reports whether the cluster has trimmed entry i, although some peer may still list
// it: most peers have trimmed the entry, or some have and only suspects have not. A peer that still
// lists the entry has then fallen behind itself, so pulling from that peer might never end.
func (s *peerSet) entryLeftBehind(now time.Duration, i vsr.Index) bool {
	trimmed, others := 0, 0
	for _, p := range s.all {
		switch {
		case !p.flow.Fresh(now):
		case p.inventory.First > i && p.inventory.Checkpoint.Base.Index >= i && s.scheduler.Class(now, p.flow) != rate.Suspect:
			trimmed++
		default:
			others++
		}
	}
	delivered := s.anyDelivers(now, func(p *peer) bool { return p.hasEntry(now, i) })
	return s.allPolled(now) && (trimmed > others || trimmed > 0 && !delivered)
}

// entryUnavailable reports whether entry i is known to be committed, and yet no peer can serve it.
func (s *peerSet) entryUnavailable(now time.Duration, i vsr.Index) bool {
	return s.entryLeftBehind(now, i) || s.allPolled(now) && !s.anyHasEntry(now, i) &&
		s.any(now, func(p *peer) bool { return max(p.inventory.Last, p.inventory.Checkpoint.Base.Index) >= i })
}

// newestCheckpoint returns the newest checkpoint beyond an entry, among those that the best
// class of peers holds. It returns noCheckpoint if there is none.
func (s *peerSet) newestCheckpoint(now time.Duration, beyond vsr.Index) (newest storage.Checkpoint) {
	has := func(p *peer) bool { return p.inventory.Checkpoint.Base.Index > beyond }
	for _, p := range s.all {
		if p.flow.Fresh(now) && p.inventory.Checkpoint.Base.Index > newest.Base.Index && s.shouldAsk(now, p, has) {
			newest = p.inventory.Checkpoint
		}
	}
	return newest
}

// quorumHasCheckpoint reports whether a quorum of the members has a durable checkpoint at or after
// entry i. This replica is behind, so its own log may show a membership that has long been replaced.
// The quorum goes by the peer that has committed the most.
func (s *peerSet) quorumHasCheckpoint(now time.Duration, i vsr.Index) bool {
	var holders vsr.SlotSet
	var membership vsr.Membership
	var latest vsr.Index
	for _, p := range s.all {
		if !p.flow.Fresh(now) {
			continue
		}
		checkpoint := p.inventory.Checkpoint.Base.Index
		if checkpoint >= i {
			holders |= vsr.SetOf(p.slot)
		}
		if committed := max(p.inventory.Last, checkpoint); committed > latest {
			latest, membership = committed, p.inventory.Membership
		}
	}
	return membership.HasQuorum(holders)
}

// anyLeased reports whether some peer is keeping checkpoint c under a lease.
func (s *peerSet) anyLeased(now time.Duration, c storage.Checkpoint) bool {
	return s.any(now, func(p *peer) bool { return p.inventory.Leased == c })
}

// leasedInstead returns a later checkpoint that a donor has leased, if no donor has leased the
// checkpoint that was asked for. Otherwise it returns noCheckpoint. When checkpoints come faster
// than round trips, any checkpoint that the receiver names has gone before the donor hears of it.
// The receiver can then make progress only by accepting the donor's choice.
func (s *peerSet) leasedInstead(now time.Duration, asked storage.Checkpoint) (newest storage.Checkpoint) {
	if asked == noCheckpoint || s.anyLeased(now, asked) {
		return noCheckpoint
	}
	has := func(p *peer) bool { return p.inventory.Leased.Base.Index > asked.Base.Index }
	for _, p := range s.all {
		if p.flow.Fresh(now) && p.inventory.Leased.Base.Index > newest.Base.Index && s.shouldAsk(now, p, has) {
			newest = p.inventory.Leased
		}
	}
	return newest
}
