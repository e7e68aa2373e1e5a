package timing

import (
	"reflect"
	"testing"
	"time"
)

func TestADeadlineThatIsATimeOfDaySurvivesAStepOfTheClock(t *testing.T) {
	for _, step := range []int64{-10, 10} {
		// A test cannot set the machine's clock. So it moves the time of day that the clock saw at its
		// start, and leaves the monotonic reading of that moment as it is.
		clock := NewClock()
		wall := reflect.ValueOf(&clock.epoch).Elem().FieldByName("wall")
		*(*int64)(wall.Addr().UnsafePointer()) += step * 60 << 30

		left := clock.At(time.Now().UTC().Add(time.Hour)).Since(clock.Now())
		if (left - time.Hour).Abs() > time.Minute {
			t.Errorf("after a step of %d minutes, a deadline in an hour is %v away", -step, left)
		}
	}
}

func TestAFarDeadlineDoesNotOverflow(t *testing.T) {
	clock := NewClock()
	if clock.At(time.Now().AddDate(1000, 0, 0)) <= clock.Now() || clock.At(time.Now().AddDate(-1000, 0, 0)) >= clock.Now() {
		t.Error("a deadline that is centuries away is on the wrong side of now")
	}
}
