package load

import (
	"reflect"
	"time"

	"github.com/ledgerlog/ledgerlog/client"
	"github.com/ledgerlog/ledgerlog/internal/load/recording"
)

func toAdjustment(a recording.Adjustment) *client.Adjustment {
	converted := &client.Adjustment{Finish: a.Finish}
	if a.Reserve|a.Capture != 0 {
		converted.Changes = []client.Change{{Leg: a.Leg, Reserve: a.Reserve, Capture: a.Capture}}
	}
	if a.Expires != 0 {
		converted.Expires = time.Unix(0, a.Expires)
	}
	return converted
}

func fromAdjustment(a *client.Adjustment) recording.Adjustment {
	converted := recording.Adjustment{Finish: a.Finish}
	if len(a.Changes) > 0 {
		converted.Leg, converted.Reserve, converted.Capture = a.Changes[0].Leg, a.Changes[0].Reserve, a.Changes[0].Capture
	}
	if !a.Expires.IsZero() {
		converted.Expires = a.Expires.UnixNano()
	}
	return converted
}

func toGuard(g recording.Guard) *client.Guard {
	converted := &client.Guard{Conditions: []client.Condition{{Account: g.Account, Value: client.ValueUnheld, AtLeast: new(int64)}}}
	if g.SweepTo != (recording.ID{}) {
		converted.Sweep = &client.Sweep{Debit: g.Account, Credit: g.SweepTo, AtMost: &g.SweepAtMost}
	}
	return converted
}

// fromGuard reports whether some script could have sent the guard.
func fromGuard(g *client.Guard) (converted recording.Guard, ok bool) {
	if g == nil {
		return converted, true
	}
	if len(g.Conditions) > 0 {
		converted.Account = g.Conditions[0].Account
	}
	if g.Sweep != nil && g.Sweep.AtMost != nil {
		converted.SweepTo, converted.SweepAtMost = g.Sweep.Credit, *g.Sweep.AtMost
	}
	return converted, reflect.DeepEqual(g, toGuard(converted))
}
