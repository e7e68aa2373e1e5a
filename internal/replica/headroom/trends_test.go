package headroom

import (
	"testing"
	"time"
)

func TestTheForecastEndsTheGrowthOfHistoryAtItsLimit(t *testing.T) {
	const historyRate, roomBytes = 100, 1_000_000 // bytes a second, and bytes
	for _, c := range []struct {
		name                 string
		diskRate, finalBytes int64
		want                 time.Duration
	}{
		{"no retention", 200, 0, 5000 * time.Second},
		{"retention fits", 200, 110_000, 0},
		{"retention has just ended the growth", 200, 10_000, 0},
		{"history grows on beyond its limit", 200, 9_000, 5000 * time.Second},
		{"retention does not fit", 200, 900_000, 5000 * time.Second},
		{"another program fills the disk first", 2000, 110_000, 500 * time.Second},
		{"another program fills the disk afterwards", 500, 110_000, 6000 * time.Second},
	} {
		var trends Trends
		for second := int64(2); second <= 100; second += 2 {
			trends.Add(time.Duration(second)*time.Second, second*c.diskRate, second*historyRate)
		}
		if got := trends.TimeToUse(roomBytes, c.finalBytes); (got - c.want).Abs() > c.want/20 {
			t.Errorf("%s: got %v, want %v", c.name, got, c.want)
		}
	}
}
