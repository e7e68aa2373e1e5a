package statemachine

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A change of settings can reach the log twice, or very late: a replica sends it again
// after a view change, and a client sends it again to another replica. So a change is a
// compare-and-set. Its entry holds the whole of the next version, and takes effect only
// if the version before it is in force. Any other copy changes nothing.

// A ChangeID is the idempotency key of a change of settings. It need only differ from
// those of other changes to the same version.
type ChangeID uint64

// rememberedChanges is how many of the latest changes can be recognised when they are retried.
const rememberedChanges = 16

var (
	// ErrSettingsConflict says that a change has not taken effect, and never will.
	ErrSettingsConflict = errors.New("another change of settings came first, so this one was not made: look at the settings, and make it again if it is still wanted")
	// ErrChangeForgotten says that a change will not take effect now, but may have earlier.
	ErrChangeForgotten = errors.New("the settings have changed too often since to tell whether this change was made: look at the settings")
)

// Successor returns the next version of s, for the caller to edit and then commit.
func (s Settings) Successor(id ChangeID) Settings {
	next := s
	next.Version++
	next.changes[0] = id
	copy(next.changes[1:], s.changes[:])
	return next
}

// Change returns the version that s replaced, and the change that made s.
func (s Settings) Change() (base uint64, id ChangeID) { return s.Version - 1, s.changes[0] }

// Outcome says what became of a change to the version base, which must be older than s.
// It returns nil if the change took effect, even if a later change has replaced it.
func (s Settings) Outcome(base uint64, id ChangeID) error {
	changesSince := s.Version - (base + 1)
	switch {
	case changesSince >= uint64(s.changeCount()):
		return ErrChangeForgotten
	case s.changes[changesSince] != id:
		return ErrSettingsConflict
	}
	return nil
}

// changeCount returns how many elements of s.changes are in use.
func (s Settings) changeCount() int {
	if s.Version == 0 {
		return 0
	}
	return int(min(s.Version-1, rememberedChanges))
}

// After returns the settings that will be in force once some more entries have been executed.
func (s Settings) After(entries []*vsr.Entry) Settings {
	for _, e := range entries {
		if e.Kind != vsr.KindFounding && e.Kind != vsr.KindSettings {
			continue
		}
		if proposed, err := DecodeSettings(e.Body); err == nil {
			s = s.after(e.Kind, proposed)
		}
	}
	return s
}

// after returns the settings in force after a founding or settings entry that holds proposed.
func (s Settings) after(kind vsr.Kind, proposed Settings) Settings {
	if kind == vsr.KindFounding {
		proposed.Version, proposed.changes = 1, [rememberedChanges]ChangeID{}
		// Each log has its own part of the bucket, and inherits only what its predecessors have verified and signed in theirs.
		memory := proposed.Archive.Memory
		proposed.Archive = Archive{URL: proposed.Archive.URL, Memory: ArchiveMemory{archives: memory.archives, signatures: memory.signatures}}
		return proposed
	}
	if proposed.Version != s.Version+1 {
		return s
	}
	proposed.Archive = s.Archive.changedTo(proposed.Archive)
	return proposed
}
