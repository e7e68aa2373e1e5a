package headroom

import (
	"math"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
)

// ForecastKept extrapolates the receipts that expired history leaves, under the assumptions of [Forecast].
// Retention stops the growth of history, but those receipts grow until RetainIDs drops them.
func ForecastKept(h statemachine.Growth, roomBytes int64) status.KeptOutlook {
	o := status.KeptOutlook{Count: h.Kept.Count, Bytes: h.Kept.Count * statemachine.KeptReceiptBytes, LastingShare: h.LastingShare()}
	if h.BytesPerSecond == 0 && h.IDs > 0 {
		h.BytesPerSecond = h.MeanIDsPerSecond / idsPerByte(h)
	}
	finalBytes, bounded := finalSize(h)
	// Openings are no part of the pace, because max_accounts bounds them.
	perByte := idsPerByte(h) * max(h.KeptShare-h.OpeningShare, 0) // receipts that a byte of history leaves
	pace := h.BytesPerSecond * perByte                            // receipts a second
	if !h.KeepsIDs || !bounded || pace == 0 {
		return o
	}
	o.BytesPerDay = int64(pace * statemachine.KeptReceiptBytes * (24 * time.Hour).Seconds())

	// History first grows to its final size. If it is larger than that, the excess leaves its receipts at once.
	toGrow := finalBytes - float64(h.Bytes)
	mostAdded := math.Inf(1)
	if h.RetainIDs != 0 {
		mostAdded = pace*h.RetainIDs.Seconds() - finalBytes*perByte - float64(h.Kept.Count)
	}
	shortage := func(capacity, toGrow float64) status.Shortage { // in further receipts, and bytes of history before those
		if capacity < 0 || capacity >= mostAdded {
			return status.Shortage{} // history alone is too much, which Forecast reports, or the receipts fit
		}
		return status.Shortage{Expected: true, In: timeFor(max(capacity+toGrow*perByte, 0), pace)}
	}
	capacity := (float64(max(roomBytes, 0)) - toGrow*diskPerByte(h)) / statemachine.KeptReceiptBytes
	owed, owedNow := finalBytes*idsPerByte(h)*h.RandomShare, float64(h.IDs)*h.RandomShare
	growsFirst := toGrow
	switch { // see [Needs.crowds]
	case h.RetainIDs == 0 && owedNow <= capacity && capacity < owedCostFactor*owed: // the refusal comes while history still grows
		capacity, growsFirst = max(capacity/owedCostFactor-owedNow, 0), 0
	case capacity >= owed:
		capacity = max(capacity-owedCostFactor*owed, 0)
	case capacity > 0:
		capacity = max(capacity-float64(h.Kept.Count), 0) / 2
	}
	o.Disk = shortage(capacity, growsFirst)
	if h.RandomShare > 0 && h.IndexMemoryBytes > 0 {
		mostIDs := largest(func(ids float64) bool {
			return h.RandomShare*idindex.PredictReads(int64(ids), h.IndexMemoryBytes) <= maxReadsPerID
		})
		o.Memory = shortage(mostIDs-finalBytes*idsPerByte(h)*h.RandomShare-float64(h.Kept.Count), toGrow)
	}
	return o
}
