package rebuild

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

const (
	// rangeTime is how long a donor should need to send one range. Ranges are sized to each donor's
	// rate, so that a slow donor holds up the later entries no longer than a fast donor does.
	rangeTime = 5 * time.Millisecond
	// maxRangeBytes bounds the intended size of one range.
	maxRangeBytes = 512 << 10
	// maxRanges and maxQueuedRangeBytes bound the ranges that are requested, or have come out of order.
	maxRanges           = 512
	maxQueuedRangeBytes = 32 << 20
	// initialEntryBytes is the guess at an entry's size before any entry has come.
	initialEntryBytes = 4 << 10
)

// An entryRange is a run of consecutive entries that is requested as a unit.
type entryRange struct {
	first, last vsr.Index
	assignment
	entries []*vsr.Entry // nil until they have come
	bytes   int          // the entries' size, which is an estimate until they have come
	// laterEntryBytes is the [logReply.LaterEntryBytes] that came with the entries.
	laterEntryBytes int64
	endsLog         bool // no donor had later entries when the range was made
}

// A rangeQueue is a reorder buffer. It divides the log into ranges, so that many can be requested
// at once and from several donors, and it gives the replies back in order. Entries differ in
// size, so a donor may send only the start of a range. The rest then becomes a range of its own.
//
// Invariant: the ranges are consecutive, and the last of them ends just before next.
type rangeQueue struct {
	list []entryRange
	next vsr.Index // the first entry after the list

	entryBytes int // moving average of an entry's size
	// peakEntryBytes is a slowly decaying maximum of an entry's size. No range is planned to be
	// smaller. Otherwise a run of large entries, requested as if they were small, would fill the
	// donors' queues for seconds. The requests would look overdue, and each donor would then be
	// asked for what the others had yet to send.
	peakEntryBytes int
	// laterEntryBytes is the mean size of the entries after the last range that was popped, or zero until a donor has
	// given it. entryBytes says little about those: large batches may be followed by thousands of single transfers.
	laterEntryBytes int64
}

// restart drops every range, and continues after the given entry.
func (q *rangeQueue) restart(after vsr.Index) {
	q.list = nil
	q.next = after + 1
}

// first returns the entry that the next range from pop will start with.
func (q *rangeQueue) first() vsr.Index {
	if len(q.list) > 0 {
		return q.list[0].first
	}
	return q.next
}

// skipThrough stops fetching the entries up to i, which the replica has got in some other way.
func (q *rangeQueue) skipThrough(i vsr.Index) {
	q.list = slices.DeleteFunc(q.list, func(r entryRange) bool { return r.last <= i })
	q.next = max(q.next, i+1)
	if len(q.list) == 0 {
		return
	}
	// Shorten a range that has yet to be requested, since donors may have trimmed its start.
	if r := &q.list[0]; r.first <= i && r.entries == nil && r.request == nil {
		r.first = i + 1
	}
}

// stuck reports whether the first entry is neither here nor on its way, and no peer can serve it.
func (q *rangeQueue) stuck(now time.Duration, peers *peerSet) bool {
	lacking := len(q.list) == 0 || q.list[0].entries == nil && q.list[0].free(now)
	return lacking && peers.entryUnavailable(now, q.first())
}

// exhausted reports whether the list reaches the end of the log, as far as the donors that should
// be asked can tell. At least one donor that is not itself copying must be as far along as this queue.
func (q *rangeQueue) exhausted(now time.Duration, peers *peerSet) bool {
	return peers.any(now, func(p *peer) bool { return !p.inventory.Copying && p.inventory.Last+1 >= q.first() }) &&
		!peers.entryUnavailable(now, q.next) &&
		!peers.any(now, func(p *peer) bool { return peers.shouldAskForEntry(now, p, q.next) })
}

// pick chooses the range to request from p, or returns nil if there is none. It prefers, in order:
//
//  1. a range in the list that is free;
//  2. a new range;
//  3. a range that a slower donor has had for too long.
//
// A stolen range usually arrives twice, so p steals only when it would otherwise be idle.
func (q *rangeQueue) pick(now time.Duration, peers *peerSet, p *peer) *entryRange {
	if q.entryBytes == 0 {
		q.entryBytes = initialEntryBytes
	}
	// A very slow flow would take so long over one large entry that all later entries would wait,
	// and another donor would be asked for the same entry too.
	if peers.scheduler.TooSlowFor(p.flow, q.peakEntryBytes) {
		return nil
	}
	wantBytes := min(max(int(p.flow.Rate()*rangeTime.Seconds()), q.peakEntryBytes), maxRangeBytes)
	count := vsr.Index(wantBytes/q.entryBytes + 1)
	queuedBytes := 0
	for i := range q.list {
		r := &q.list[i]
		if r.free(now) && peers.shouldAskForEntry(now, p, r.first) {
			// Split a range that has turned out too long. It would otherwise come one part per round trip.
			if r.request == nil && r.last-r.first >= 2*count {
				q.split(i, r.first+count)
			}
			return &q.list[i]
		}
		queuedBytes += r.bytes
	}
	if len(q.list) >= maxRanges || queuedBytes >= maxQueuedRangeBytes || !peers.shouldAskForEntry(now, p, q.next) {
		return q.steal(now, peers, p)
	}
	last := min(q.next+count-1, p.inventory.Last)
	q.list = append(q.list, entryRange{first: q.next, last: last, bytes: q.estimateBytes(q.next, last)})
	q.next = last + 1
	r := &q.list[len(q.list)-1]
	r.endsLog = q.exhausted(now, peers)
	return r
}

// steal returns the first range that another donor has had for longer than p would need, or nil.
func (q *rangeQueue) steal(now time.Duration, peers *peerSet, p *peer) *entryRange {
	replyTimeout := p.flow.ReplyTimeout()
	for i := range q.list {
		r := &q.list[i]
		if r.stealable(now, p.slot, replyTimeout) && peers.shouldAskForEntry(now, p, r.first) {
			return r
		}
	}
	return nil
}

func (q *rangeQueue) estimateBytes(first, last vsr.Index) int {
	return min(int(last-first+1)*q.entryBytes, maxRangeBytes)
}

// split cuts the range at list[i] in two. The second part starts at the entry from, and is free.
func (q *rangeQueue) split(i int, from vsr.Index) {
	r := &q.list[i]
	rest := entryRange{first: from, last: r.last, bytes: q.estimateBytes(from, r.last), endsLog: r.endsLog}
	r.last = from - 1
	r.endsLog = false
	if r.entries == nil {
		r.bytes = q.estimateBytes(r.first, r.last)
	}
	q.list = slices.Insert(q.list, i+1, rest)
}

// findMissing returns the place in the list of the range that starts at first and has not yet come, or -1.
func (q *rangeQueue) findMissing(first vsr.Index) int {
	return slices.IndexFunc(q.list, func(r entryRange) bool { return r.first == first && r.entries == nil })
}

// unassign frees a range that a donor has refused, unless another donor has been asked since.
func (q *rangeQueue) unassign(first vsr.Index, donor vsr.Slot) {
	if i := q.findMissing(first); i >= 0 && q.list[i].donor == donor {
		q.list[i].assignment = assignment{}
	}
}

// fill stores a donor's entries, which are consecutive, in the range that they start.
func (q *rangeQueue) fill(donor vsr.Slot, entries []*vsr.Entry, laterEntryBytes int64) {
	i := q.findMissing(entries[0].Index)
	if i < 0 {
		return
	}
	r := &q.list[i]
	r.entries = entries[:min(len(entries), int(r.last-r.first+1))]
	r.bytes = sizeOf(r.entries)
	r.donor, r.arrived, r.laterEntryBytes = donor, true, laterEntryBytes

	meanBytes := r.bytes / len(r.entries)
	q.entryBytes += (meanBytes - q.entryBytes) / 2
	q.peakEntryBytes = max(meanBytes, q.peakEntryBytes-q.peakEntryBytes/256)
	if end := r.first + vsr.Index(len(r.entries)); end <= r.last {
		q.split(i, end)
	}
}

// pop removes and returns the first range, if its entries have come.
func (q *rangeQueue) pop() (r entryRange, ok bool) {
	if len(q.list) == 0 || q.list[0].entries == nil {
		return entryRange{}, false
	}
	r = q.list[0]
	q.list = slices.Delete(q.list, 0, 1)
	q.laterEntryBytes = cmp.Or(r.laterEntryBytes, min(q.laterEntryBytes, int64(r.bytes/len(r.entries))))
	return r, true
}

// sizeOf returns the encoded size of some entries.
func sizeOf(entries []*vsr.Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.Encoded())
	}
	return bytes
}
