package randomlog

import (
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/ledger"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// restartEntries is how many entries a replay executes between restarts.
const restartEntries = 70

// A Step is what a machine made of one entry.
type Step struct {
	Entry    *vsr.Entry
	Version  vsr.Version // after the entry
	Hash     uint64      // the state hash after the entry
	Receipts []ledger.Receipt
	// These are zero unless a checkpoint fell on the entry.
	ManifestRef blob.Ref
	Manifest    *checkpoint.Manifest
}

// A replay is a machine on a disk in memory.
type replay struct {
	release *statemachine.Release
	options statemachine.Options
	disk    *memfs.FS
	machine *statemachine.Machine
}

// Replay executes a log entry by entry. It restarts the machine from time to time, so the steps
// also depend on what the machine reads from its checkpoints.
func Replay(release *statemachine.Release, options statemachine.Options, log []*vsr.Entry) (steps []Step, err error) {
	r := &replay{release: release, options: options, disk: memfs.New()}
	for from := 0; from < len(log); from += restartEntries {
		more, err := r.run(log[:from], log[from:min(from+restartEntries, len(log))])
		if err != nil {
			return nil, err
		}
		steps = append(steps, more...)
	}
	return steps, nil
}

// run opens the machine, lets it catch up on the entries that earlier runs executed, and returns the steps of the next.
func (r *replay) run(executed, next []*vsr.Entry) (steps []Step, err error) {
	if r.machine, err = r.release.Open(r.disk, r.options); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.machine.Close()) }()
	if _, err := r.apply(executed); err != nil {
		return nil, err
	}
	for i, e := range next {
		step := Step{Entry: e}
		if step.Receipts, err = r.apply(next[i : i+1]); err != nil {
			return nil, err
		}
		state := r.machine.State()
		step.Version, step.Hash = state.Applied.Roster.Version, state.Hash
		if state.Written.Base.Index == e.Index {
			step.ManifestRef = state.Written.Manifest
			if step.Manifest, err = checkpoint.Read(r.machine.Storage().Blobs(), step.ManifestRef); err != nil {
				return nil, err
			}
		}
		steps = append(steps, step)
	}
	return steps, nil
}

// apply executes entries, does all the background work that they cause, and returns the last entry's receipts.
func (r *replay) apply(entries []*vsr.Entry) (last []ledger.Receipt, err error) {
	for len(entries) > 0 {
		done, receipts, err := r.machine.Apply(entries, true)
		if err != nil {
			return nil, fmt.Errorf("entry %v: %w", entries[done].Point, err)
		}
		if done > 0 {
			last, entries = receipts[done-1], entries[done:]
		}
		for state := r.machine.State(); state.FlushDue || state.CompactDue; state = r.machine.State() {
			if err := errors.Join(r.machine.Flush(), r.machine.Compact()); err != nil {
				return nil, err
			}
		}
	}
	return last, nil
}
