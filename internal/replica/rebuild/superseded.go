package rebuild

import "slices"

// StateIsSuperseded is [Agent.StateIsUseless] for a replica that may still have all its history. A quorum
// of peers has the checkpoint that it is copying, and no entries lead there. Only a salvage could use its own state.
func (a *Agent) StateIsSuperseded() bool {
	r, c := a.receiver, &a.receiver.copy
	planned := c.planned.Base.Index
	return !c.plan.Shrinking && planned > r.learned() && c.phase != installing &&
		r.peers.quorumHasCheckpoint(r.now, planned) && r.peers.entryUnavailable(r.now, r.learned()+1)
}

// MissingBytes returns the size of the planned checkpoint's blobs that the disk lacks. It visits every blob.
func (a *Agent) MissingBytes() (bytes int64) {
	r := a.receiver
	for _, ref := range slices.Concat(r.copy.plan.Segments, r.copy.plan.State) {
		if !r.blobs.Has(ref) {
			bytes += ref.Size
		}
	}
	return bytes
}
