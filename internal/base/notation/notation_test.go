package notation

import (
	"testing"
	"time"
)

func TestAPrintedTimeReadsBackTheSame(t *testing.T) {
	for _, nanoseconds := range []int64{0, 1, 383_000_000, 383_000_001, 383_500_000, 999_999_999} {
		want := time.Unix(1_800_000_000, nanoseconds).In(time.FixedZone("", 3600))
		if got, ok := ParseTime(Time(want)); !ok || !got.Equal(want) {
			t.Errorf("%v is printed as %s, which reads as %v", want, Time(want), got)
		}
	}
}

func TestATimeIsReadAsOtherProgramsPrintIt(t *testing.T) {
	want := time.Date(2027, 1, 31, 17, 0, 0, 0, time.UTC)
	for _, text := range []string{
		"2027-01-31T17:00:00Z", "2027-01-31t17:00z", "2027-01-31 17:00:00+00", "2027-01-31 22:30:00.000+05:30",
		"2027-01-31T18:00:00+0100", "2027-01-31 12:00:00 -0500", " 2027-01-31 17:00:00 UTC\r",
	} {
		if got, ok := ParseTime(text); !ok || !got.Equal(want) {
			t.Errorf("%q reads as %v", text, got)
		}
	}
	for _, text := range []string{"2027-01-31", "2027-01-31 17:00:00", "2027-01-31 17:00:00 CST", "01/02/2027 17:00Z"} {
		if got, ok := ParseTime(text); ok {
			t.Errorf("%q is ambiguous, but reads as %v", text, got)
		}
	}
}
