package vsr

import "testing"

// The host may read a Delivery after a follower has reported a gap, and before the next Drain.
func TestLostEntriesStayOutstandingAcrossARewind(t *testing.T) {
	c := newCluster(t, 3, Membership{Members: FirstSlots(3)}, Tuning{}, false, &printer{slots: 3, names: map[Incarnation]string{}})
	c.step("init", []string{"A"})
	c.step("run", []string{"200ms"})
	primary, follower := c.nodes[0].replica, c.nodes[2].replica
	lost := primary.append(Entry{Kind: KindNoop})
	primary.Drain()

	head, stream := follower.log.head(), primary.lead.followers[2].stream
	primary.Receive(follower.Self(), PrepareOK{Progress: Progress{
		View: lost.View, Gap: stream, Head: head, Durable: head, Commit: head,
	}})
	if primary.lead.followers[2].stream == stream {
		t.Fatal("the gap did not rewind the stream")
	}
	if d := primary.Delivery(2); d.Sent != lost.Index || d.Received != head.Index {
		t.Errorf("entry %d was sent and lost, but the delivery is %+v", lost.Index, d)
	}
}
