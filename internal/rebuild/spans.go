package rebuild

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const (
	// spanTime sizes a span to its donor's rate, so that a slow donor holds up the
	// entries behind its span no longer than a fast one.
	spanTime     = 5 * time.Millisecond
	maxSpanBytes = 512 << 10
	// These bound what is asked for, or has come out of order.
	maxSpans      = 512
	maxSpansBytes = 32 << 20
)

// A span is a run of entries that has been asked for.
type span struct {
	first, last vsr.Index
	claim
	entries []*vsr.Entry // once they have come
	bytes   int          // theirs, or a guess
	final   bool         // no donor had more when it was asked for
}

// spans cuts the log into runs, so that many can be asked for at once and of
// several donors, and puts the replies back in order. Entries differ in size, so
// a donor may send less than a span; the rest becomes a span of its own.
type spans struct {
	list       []span
	next       vsr.Index // the first entry after the list
	entryBytes int       // the usual size of an entry
	// largest is that of the largest, lately. No span is taken for less. Otherwise a run
	// of large entries, asked for as small ones, would fill the donors' lines for
	// seconds, and each would then be asked for what the others have yet to send.
	largest int
}

// restart forgets all, and goes on after the given entry.
func (s *spans) restart(after vsr.Index) { s.list, s.next = nil, after+1 }

// first returns the entry that take will start with.
func (s *spans) first() vsr.Index {
	if len(s.list) > 0 {
		return s.list[0].first
	}
	return s.next
}

// skip gives up on the entries through i, which have come some other way.
func (s *spans) skip(i vsr.Index) {
	s.list = slices.DeleteFunc(s.list, func(r span) bool { return r.last <= i })
	s.next = max(s.next, i+1)
	if len(s.list) > 0 && s.list[0].first <= i && s.list[0].entries == nil {
		if r := &s.list[0]; r.request == nil { // donors may have trimmed its start
			r.first = i + 1
		}
	}
}

// starved reports whether the next entry can't be had from anyone.
func (s *spans) starved(now time.Duration, peers *peers) bool {
	return (len(s.list) == 0 || s.list[0].entries == nil && s.list[0].free(now)) && peers.lostEntry(now, s.first())
}

// exhausted reports whether no donor that may be asked has anything after the list.
func (s *spans) exhausted(now time.Duration, peers *peers) bool {
	return peers.any(now, func(p *peer) bool { return !p.offer.Copying && p.offer.Last+1 >= s.first() }) &&
		!peers.lostEntry(now, s.next) &&
		!peers.any(now, func(p *peer) bool { return peers.suitsEntry(now, p, s.next) })
}

// pick returns the span to ask of p, if any.
func (s *spans) pick(now time.Duration, peers *peers, p *peer) *span {
	if s.entryBytes == 0 {
		s.entryBytes = 4 << 10
	}
	// A flow with a sliver of the rate would take so long over one large entry that all
	// behind it would wait, and another donor would be asked for it as well.
	if rate := p.flow.throttle.rate; p.engaged && rate < peers.rate()/8 && float64(s.largest) > rate*peers.timeout.Seconds() {
		return nil
	}
	want := min(max(int(p.flow.throttle.rate*spanTime.Seconds()), s.largest), maxSpanBytes)
	count := vsr.Index(want/s.entryBytes + 1)
	bytes, patience := 0, p.flow.patience(peers.timeout)
	for i := range s.list {
		r := &s.list[i]
		if (r.free(now) || r.overdue(now, p.slot, patience)) && peers.suitsEntry(now, p, r.first) {
			// A span that has turned out too long would come one part for each round trip.
			if r.request == nil && r.last-r.first >= 2*count {
				s.split(i, r.first+count)
			}
			return &s.list[i]
		}
		bytes += r.bytes
	}
	if len(s.list) >= maxSpans || bytes >= maxSpansBytes || !peers.suitsEntry(now, p, s.next) {
		return nil
	}
	last := min(s.next+count-1, p.offer.Last)
	s.list = append(s.list, span{first: s.next, last: last, bytes: s.guess(s.next, last)})
	s.next = last + 1
	r := &s.list[len(s.list)-1]
	r.final = s.exhausted(now, peers)
	return r
}

func (s *spans) guess(first, last vsr.Index) int {
	return min(int(last-first+1)*s.entryBytes, maxSpanBytes)
}

// split makes a free span of the end of another, from an entry on.
func (s *spans) split(i int, from vsr.Index) {
	r := &s.list[i]
	rest := span{first: from, last: r.last, bytes: s.guess(from, r.last), final: r.final}
	r.last, r.final = from-1, false
	if r.entries == nil {
		r.bytes = s.guess(r.first, r.last)
	}
	s.list = slices.Insert(s.list, i+1, rest)
}

func (s *spans) find(first vsr.Index) int {
	return slices.IndexFunc(s.list, func(r span) bool { return r.first == first && r.entries == nil })
}

// refuse frees the span that a donor did not send.
func (s *spans) refuse(first vsr.Index, by vsr.Slot) {
	if i := s.find(first); i >= 0 && s.list[i].by == by {
		s.list[i].claim = claim{}
	}
}

// fill takes a donor's entries, which are consecutive.
func (s *spans) fill(entries []*vsr.Entry) {
	i := s.find(entries[0].Index)
	if i < 0 {
		return
	}
	r := &s.list[i]
	r.entries, r.arrived = entries[:min(len(entries), int(r.last-r.first+1))], true
	r.bytes = sizeOf(r.entries)
	s.entryBytes += (r.bytes/len(r.entries) - s.entryBytes) / 2
	s.largest = max(r.bytes/len(r.entries), s.largest-s.largest/256)
	if end := r.first + vsr.Index(len(r.entries)); end <= r.last {
		s.split(i, end)
	}
}

// take removes the first span, if it has come.
func (s *spans) take() (r span, ok bool) {
	if len(s.list) == 0 || s.list[0].entries == nil {
		return span{}, false
	}
	r = s.list[0]
	s.list = slices.Delete(s.list, 0, 1)
	return r, true
}

func sizeOf(entries []*vsr.Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.Encoded())
	}
	return bytes
}
