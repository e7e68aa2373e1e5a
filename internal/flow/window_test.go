package flow

import "testing"

func TestExecutionWindowSettlesAtWhatExecutesInItsSpan(t *testing.T) {
	for _, bytesPerTick := range []int{1 << 10, 10 << 10} {
		w := NewExecutionWindow(tuning, 256<<10)
		for range 1000 {
			w.Decay(tick)
			w.Executed(bytesPerTick)
		}
		want := windowMinBytes + bytesPerTick*int(tuning.ExecutionWindow/tick)
		if got := w.Limit(); got < want*99/100 || got > want*101/100 {
			t.Errorf("at %d bytes a tick the limit is %d, want about %d", bytesPerTick, got, want)
		}
	}
}

func TestExecutionWindowIsCappedAndShrinks(t *testing.T) {
	w := NewExecutionWindow(tuning, 1000)
	w.Executed(1 << 30)
	if w.Limit() != windowMaxBytes {
		t.Errorf("the limit is %d bytes", w.Limit())
	}
	w.Shrink()
	if w.Limit() != windowMinBytes+1000 {
		t.Errorf("after shrinking, the limit is %d bytes", w.Limit())
	}
}
