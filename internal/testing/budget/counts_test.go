package budget

import "github.com/ledgerlog/ledgerlog/internal/base/opcount"

// traffic is what the rig sees the replicas do, all five together.
type traffic struct {
	frames, primaryFrames int64 // the primary's are those that it sends or receives
	sentBytes             int64
	handOffs              int64 // jobs that a loop gives to a lane, and continuations that it gets back
	writtenBytes          int64
	executionReads        int64 // from the disk, on the lanes that all later commits wait for
	hedgedReads           int64 // from the disk, for searches that a prefetch has deferred
	callReads             int64 // on the lanes that only some calls wait for
}

// A count is one cost of a workload. Its figure in the file is total divided by per.
type count struct {
	name  string
	total int64
	per   float64
	slack slack
}

// slack is how far a total may be from its budget, either way: a share of the budget, plus a fixed amount.
// It covers what other seeds change, so that a change which only draws another random number passes.
type slack struct{ share, fixed float64 }

var (
	objectSlack = slack{0.004, 25} // less than one more object for each call of "one-transfer"
	byteSlack   = slack{0.01, 16 << 10}
	eventSlack  = slack{0.004, 10}
	readSlack   = slack{0.1, 50} // these come from the false positives of Bloom filters
)

// measure runs a load's workload, and returns what it cost.
func (l *load) measure(withAllocations bool) []count {
	var passed opcount.Counts
	var allocated allocations
	l.counted = traffic{}
	for _, m := range l.machines {
		m.disk.WrittenBytes.Store(0)
	}
	opcount.Into(&passed)
	defer opcount.Into(nil)
	if withAllocations {
		allocated = allocatedBy(func() { l.run(l.calls) })
	} else {
		l.run(l.calls)
	}
	seen := l.counted
	for _, m := range l.machines {
		seen.writtenBytes += m.disk.WrittenBytes.Load()
	}

	calls, ops, replicas := float64(l.calls), float64(l.calls*l.ops), float64(len(l.machines))
	counts := []count{
		{"frames/call", seen.frames, calls, eventSlack},
		{"primary-frames/call", seen.primaryFrames, calls, eventSlack},
		{"replica-hand-offs/call", seen.handOffs, calls * replicas, eventSlack},
		{"parses/op", passed.ParsedOps.Load(), ops, eventSlack},
		{"checksummed-bytes/op", passed.ChecksummedBytes.Load(), ops, byteSlack},
		{"sent-bytes/op", seen.sentBytes, ops, byteSlack},
		{"replica-written-bytes/op", seen.writtenBytes, ops * replicas, byteSlack},
		{"replica-hedged-reads/1000", seen.hedgedReads, ops * replicas / 1000, readSlack},
		{"replica-execution-reads/1000", seen.executionReads, ops * replicas / 1000, readSlack},
		{"call-reads/1000", seen.callReads, ops / 1000, readSlack},
	}
	if !withAllocations {
		return counts
	}
	objects := objectSlack
	if l.randomIDs {
		objects.share *= 4 // the false positives of Bloom filters allocate too
	}
	for _, p := range []struct {
		name  string
		payer payer
		per   float64
	}{{"client", theClient, ops}, {"api", theAPI, ops}, {"primary", thePrimary, ops}, {"follower", theFollowers, ops * (replicas - 1)}} {
		counts = append(counts,
			count{p.name + "-objects/op", allocated[p.payer].objects, p.per, objects},
			count{p.name + "-heap-bytes/op", allocated[p.payer].bytes, p.per, byteSlack})
	}
	return counts
}
