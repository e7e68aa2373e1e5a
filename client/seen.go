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
}

func (e *evidence) add(other evidence) {
	e.position = max(e.position, other.position)
	if other.recordPosition > e.recordPosition {
		e.recordPosition, e.recordTime = other.recordPosition, other.recordTime
	}
}

func (e *evidence) addRecord(position uint64, time int64) { e.add(evidence{position, position, time}) }

func (e *evidence) message() *pb.Seen {
	return &pb.Seen{Position: e.position, RecordPosition: e.recordPosition, RecordTime: e.recordTime}
}

// observe takes in the successful answer to a request on a stream, and the evidence that the request carried.
func (q *batcher) observe(s *stream, carried evidence, a *answer) {
	shown := evidence{position: a.position}
	for i := range a.receipts {
		shown.addRecord(a.receipts[i].Position, a.receipts[i].Time)
	}
	if n := len(a.page.records); n > 0 {
		shown.addRecord(a.page.records[n-1].Position, a.page.records[n-1].Time)
	}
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
