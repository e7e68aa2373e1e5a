package storage

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// A RetentionImpact is what a change of retention would do to the history that is held now.
type RetentionImpact struct {
	// Shortens is true if the change would shorten the duplicate window. That is so if it
	// lowers a limit, or sets a first limit that the history held already exceeds.
	Shortens bool

	HeldOperations, HeldBytes int64
	// These would be deleted at once. History expires by whole segments, so more may follow.
	DeletedOperations, DeletedBytes int64
}

// RetentionImpact previews the retention in next, when the log has reached an age. It may
// read the disk.
func (s *Store) RetentionImpact(next Settings, age time.Duration) RetentionImpact {
	v := s.view.Load()
	age = max(age, v.applied.Age)
	firstKept := v.first(next.kept(), 0, age)
	impact := RetentionImpact{
		HeldOperations: int64(v.open.End() - v.oldest()), HeldBytes: v.sealedBytes + v.open.Size,
		DeletedOperations: int64(firstKept - v.oldest()),
	}
	for _, each := range v.sealed {
		if each.First < firstKept {
			impact.DeletedBytes += each.Size
		}
	}
	if v.open.First < firstKept {
		impact.DeletedBytes += v.open.Size
	}

	before, after := v.settings.window(), next.window()
	if after.bytes < before.bytes {
		impact.Shortens = v.settings.RetainBytes != 0 || impact.HeldBytes > next.RetainBytes
	}
	if after.age < before.age && !impact.Shortens {
		// A record has a time of day, but no age. Time includes outages, so this errs toward asking.
		now := v.applied.Time + int64(age-v.applied.Age)
		impact.Shortens = v.settings.RetainAge != 0 || s.mayBeOlder(v.oldest(), next.RetainAge, now)
	}
	return impact
}

// mayBeOlder reports whether the record at a position has reached an age, or can't be read.
func (s *Store) mayBeOlder(p ledger.Position, age time.Duration, now int64) bool {
	records, err := s.Records(p, 0)
	return err != nil || len(records) > 0 && now-records[0].Time >= int64(age)
}
