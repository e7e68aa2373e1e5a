package client

import pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"

// An evidence is what a client has seen of its log. It gives the client monotonic reads and writes,
// even if old disks have been started as a second cluster with the same log id.
//
// The client sends its evidence with each request on a link, until a request that carried the evidence
// has succeeded there. A replica whose log lacks the evidence refuses those requests, and the client
// then looks for another replica. What a link's own responses add needs no check on that link.
type evidence struct {
	position uint64 // the highest that a response has shown; a second replica has confirmed each of those
	// The latest receipt or record. It exposes a log that has filled the same positions anew.
	recordPosition uint64
	recordTime     int64
	// The latest position that came without its record, and a time by which that position had been written.
	// A log that has filled the position anew has done so later.
	readPosition uint64
	readTime     int64
}

func (e *evidence) add(other evidence) {
	e.position = max(e.position, other.position)
	if other.recordPosition > e.recordPosition {
		e.recordPosition, e.recordTime = other.recordPosition, other.recordTime
	}
	if other.readPosition > e.readPosition || other.readPosition == e.readPosition && other.readTime < e.readTime {
		e.readPosition, e.readTime = other.readPosition, other.readTime
	}
}

func (e *evidence) addRecord(position uint64, time int64) {
	e.add(evidence{position: position, recordPosition: position, recordTime: time})
}

// addRecords skips the records that are nil.
func (e *evidence) addRecords(records ...*Record) {
	for _, r := range records {
		if r != nil {
			e.addRecord(r.Position, r.Time)
		}
	}
}

func (e *evidence) message() *pb.Seen {
	return &pb.Seen{
		Position: e.position, RecordPosition: e.recordPosition, RecordTime: e.recordTime, ReadPosition: e.readPosition, ReadTime: e.readTime,
	}
}

// evidence returns what an answer shows of the log.
func (a *answer) evidence() evidence {
	shown := evidence{position: a.position}
	if a.logTime != 0 && a.position != 0 {
		shown.readPosition, shown.readTime = a.position, a.logTime
	}
	for i := range a.receipts {
		shown.addRecord(a.receipts[i].Position, a.receipts[i].Time)
	}
	shown.addRecord(a.relayed.recordPosition, a.relayed.recordTime)
	shown.addRecords(a.records...)
	shown.addRecords(a.page.found...)
	for _, hold := range a.holds {
		if hold != nil {
			shown.addRecords(hold.Record, hold.End)
		}
	}
	for i := range a.page.records {
		shown.addRecords(&a.page.records[i])
	}
	shown.add(a.page.lines.shown)
	return shown
}

// observe takes in the successful answer to a request on a stream, and the evidence that the request carried.
func (q *batcher) observe(s *stream, carried evidence, a *answer) {
	shown := a.evidence()
	s.confirmed.add(carried)
	s.confirmed.add(shown)
	q.seen.add(shown)
}

// shareSeen gives two clients of one log each other's evidence. It takes their locks, one at a time.
func (c *Client) shareSeen(other *Client) { c.addSeen(other.addSeen(c.addSeen(evidence{}))) }

// addSeen adds to the client's evidence, and returns the sum. It takes the lock.
func (c *Client) addSeen(more evidence) evidence {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.batcher.seen.add(more)
	return c.batcher.seen
}
