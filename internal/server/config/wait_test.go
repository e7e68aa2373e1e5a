package config

import (
	"testing"
	"time"
)

// Zero must be refused: an operator could mean "do not wait" by it, and it would get the default.
func TestAWaitIsPositiveOrForever(t *testing.T) {
	for text, want := range map[string]time.Duration{"forever": 0, "90s": 90 * time.Second, "0s": -1, "0": -1, "-1m": -1, "never": -1} {
		var got Wait
		if err := got.UnmarshalText([]byte(text)); (err != nil) != (want < 0) || err == nil && got != (Wait{Limit: want, Forever: want == 0}) {
			t.Errorf("%q gave %v, %v", text, got.Limit, err)
		}
	}
}
