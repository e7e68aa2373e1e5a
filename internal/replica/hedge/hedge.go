// Package hedge finishes the searches that a prefetch could not do in memory, so that execution need not wait for the disk.
//
// Such a search is nearly always for a false positive of this replica's Bloom filters. Each replica hashes ids with its own
// secret, so its peers' filters rule the same id out. The search is therefore a hedged request: this replica reads its disk,
// and asks every member. It goes on with whichever comes first, the disk or the word of two members.
//
// While the disk is slow, the members are asked at once. Two of them are as far away as a quorum, so their answers
// arrive about when the entry commits. Otherwise they are asked only if the entry commits before the read has ended.
//
// One member's word would not do. If its index were corrupt, it and this replica would run a retry, and confirm each other's state hash.
//
// Every method belongs on the replica's loop.
package hedge

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/replica/loop"
)

const (
	// maxIDs bounds a question. A search for more ids is for retries, which no peer can rule out.
	maxIDs = 64
	// A replica that is over maxLagEntries behind asks nobody. No client waits for it, and its prefetch is far ahead of execution.
	maxLagEntries = 128
	// maxOwed bounds the peers' questions that wait for a job.
	maxOwed = 256
	// A disk counts as slow for slowSpell after a read has taken slowRead, which is half a commit between near sites.
	slowRead  = time.Millisecond
	slowSpell = time.Second
)

// A Question asks a member which ids its memory shows to be absent from a range of history.
type Question struct {
	Ticket uint64
	statemachine.Inquiry
}

// An Answer has bit i of Absent set if id i of the question is certainly not in the range.
type Answer struct {
	Asker  vsr.Incarnation
	Ticket uint64
	Absent uint64
}

// Walk encodes or decodes the message.
func (m *Question) Walk(c *wire.Codec) {
	wire.Number(c, 1, &m.Ticket)
	wire.Number(c, 2, &m.FirstID)
	wire.Number(c, 3, &m.FirstRecord)
	wire.Number(c, 4, &m.Last)
	wire.List(c, 5, &m.IDs, maxIDs, func(field int, id *[16]byte) { wire.ID(c, field, id) })
	c.End()
}

// Walk encodes or decodes the message.
func (m *Answer) Walk(c *wire.Codec) {
	wire.Number(c, 1, &m.Asker)
	wire.Number(c, 2, &m.Ticket)
	wire.Number(c, 3, &m.Absent)
	c.End()
}

// A Host is the replica around a [Searcher].
type Host interface {
	loop.Loop
	// Ask and Answer send a message, or drop it.
	Ask(to vsr.Slot, m Question)
	Answer(to vsr.Slot, m Answer)
	// Clock reads the monotonic clock.
	Clock() time.Duration
	// Sound reports whether nothing suggests that this replica's state is corrupt.
	Sound() bool
}

// A Store is the part of [statemachine.Machine] that searches.
type Store interface {
	TakeDeferred() []*statemachine.DeferredSearch
	ReadDeferred([]*statemachine.DeferredSearch) error
	SettleAbsent(*statemachine.DeferredSearch)
	RuleOut(*statemachine.Inquiry) (absent []bool)
}

// A Searcher settles the store's deferred searches, and answers the peers' questions.
type Searcher struct {
	host  Host
	store Store

	unread    []*statemachine.DeferredSearch // that no job has taken
	readers   int                            // jobs that are reading the disk
	slowUntil time.Duration

	unasked    []*statemachine.DeferredSearch // until the read of the disk has ended
	lastTicket uint64
	asked      []*poll // until the read of the disk has ended

	owed      []owedAnswer
	answering bool // a job is searching for the peers
}

// A poll counts the answers to one question.
type poll struct {
	ticket      uint64
	search      *statemachine.DeferredSearch
	answered    vsr.SlotSet
	once, twice uint64 // the ids that at least one member has ruled out, and at least two
}

type owedAnswer struct {
	Question
	to vsr.Sender
}

// New returns a Searcher.
func New(host Host, store Store) *Searcher { return &Searcher{host: host, store: store} }

// Step takes the searches that the prefetch has deferred, and starts the jobs that are due.
func (s *Searcher) Step() {
	deferred := s.store.TakeDeferred()
	s.unread, s.unasked = append(s.unread, deferred...), append(s.unasked, deferred...)
	for len(s.unasked) > 0 && (s.host.Now() < s.slowUntil || s.unasked[0].Entry <= s.host.State().Commit.Index) {
		s.ask(s.unasked[0])
		s.unasked = slices.Delete(s.unasked, 0, 1)
	}
	if len(s.unread) > 0 && s.readers < work.Deferred.Width() {
		s.read()
	}
	if len(s.owed) > 0 && !s.answering {
		s.answer()
	}
}

func (s *Searcher) members() vsr.SlotSet {
	return s.host.State().Membership.Counted() &^ vsr.SetOf(s.host.State().Slot)
}

func (s *Searcher) ask(search *statemachine.DeferredSearch) {
	behind := search.Entry+maxLagEntries < s.host.State().Commit.Index
	if behind || len(search.IDs) > maxIDs {
		return
	}
	s.lastTicket++
	s.asked = append(s.asked, &poll{ticket: s.lastTicket, search: search})
	for slot := range s.members().All {
		s.host.Ask(slot, Question{s.lastTicket, search.Inquiry})
	}
}

// read starts one job for all the searches that wait, so that their reads overlap.
func (s *Searcher) read() {
	searches, startedAt := s.unread, s.host.Now()
	s.unread = nil
	s.readers++
	s.host.Go(work.Deferred, func() func() {
		return s.host.Then("search for retries", s.store.ReadDeferred(searches), func() {
			s.readers--
			if now := s.host.Clock(); now-startedAt >= slowRead {
				s.slowUntil = now + slowSpell
			}
			s.unasked = slices.DeleteFunc(s.unasked, func(d *statemachine.DeferredSearch) bool { return slices.Contains(searches, d) })
			s.asked = slices.DeleteFunc(s.asked, func(p *poll) bool { return slices.Contains(searches, p.search) })
		})
	})
}

// OnAnswer settles a search once two members have ruled out each of its ids.
func (s *Searcher) OnAnswer(from vsr.Slot, m Answer) {
	i := slices.IndexFunc(s.asked, func(p *poll) bool { return p.ticket == m.Ticket })
	if i < 0 || m.Asker != s.host.State().Incarnation || !(s.members() &^ s.asked[i].answered).Has(from) {
		return
	}
	p := s.asked[i]
	p.answered |= vsr.SetOf(from)
	p.twice |= p.once & m.Absent
	p.once |= m.Absent
	if all := ^uint64(0) >> (maxIDs - len(p.search.IDs)); p.twice&all == all {
		s.host.Probe("two members rule out a filter's false positive")
		s.store.SettleAbsent(p.search)
		s.asked = slices.Delete(s.asked, i, i+1)
	}
}

// OnQuestion queues a peer's question.
func (s *Searcher) OnQuestion(from vsr.Sender, m Question) {
	if len(s.owed) < maxOwed {
		s.owed = append(s.owed, owedAnswer{m, from})
	}
}

// answer starts a job for the peers' questions. The job reads only memory.
func (s *Searcher) answer() {
	owed := s.owed
	s.owed, s.answering = nil, true
	s.host.Go(work.Read, func() func() {
		absent := make([]uint64, len(owed))
		for i := range owed {
			for k, ruledOut := range s.store.RuleOut(&owed[i].Inquiry) {
				if ruledOut {
					absent[i] |= 1 << k
				}
			}
		}
		return func() {
			s.answering = false
			for i, q := range owed {
				if absent[i] != 0 && s.host.Sound() {
					s.host.Answer(q.to.Slot, Answer{q.to.Incarnation, q.Ticket, absent[i]})
				}
			}
		}
	})
}
