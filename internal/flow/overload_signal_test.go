package flow

import (
	"testing"
	"time"
)

func TestOnlyRefusalsThatGoOnAreALastingOverload(t *testing.T) {
	signal := NewOverloadSignal(Tuning{OverloadHold: time.Second})
	for _, refusal := range []struct {
		atMillis int
		lasting  bool
	}{{5000, false}, {5200, false}, {7000, false}, {7400, false}, {7500, true}, {8400, true}, {9500, false}} {
		at := time.Duration(refusal.atMillis) * time.Millisecond
		signal.Raise(at)
		if got := signal.Lasting(at + 900*time.Millisecond); got != refusal.lasting || signal.Lasting(at+time.Second) {
			t.Errorf("after the refusal at %v, Lasting is %v", at, got)
		}
	}
}
