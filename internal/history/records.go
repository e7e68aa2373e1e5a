package history

import (
	"cmp"
	"math"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/ledger"
)

// Records is [statemachine.Machine.RecordsOf] for a position that may be archived. It reads at most
// a few hundred kilobytes. If the account is zero, it returns every record.
func (v *View) Records(account ledger.ID, from ledger.Position, maxBytes int) (found []ledger.Record, next ledger.Position, _ error) {
	filtered, limit := account != ledger.ID{}, maxBytes/lineBytes+1
	if filtered {
		limit = math.MaxInt32
	}
	var stored []ledger.StoredRecord
	err := v.read(from, limit, false, visitor(func(records []ledger.StoredRecord) {
		next = records[len(records)-1].Position + 1
		if filtered {
			records = v.Retained.Directory().Prefilter(records, account)
		}
		for i := range records {
			records[i].Detach()
		}
		stored = append(stored, records...)
	}).decoder())
	if err != nil {
		return nil, 0, err
	}
	records, err := v.Retained.Expand(stored, maxBytes)
	if len(records) < len(stored) {
		next = stored[len(records)].Position
	}
	if filtered {
		records = slices.DeleteFunc(records, func(r ledger.Record) bool { return !r.Names(account) })
	}
	return records, next, cmp.Or(err, v.Retained.Check())
}
