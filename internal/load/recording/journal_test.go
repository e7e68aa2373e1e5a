package recording

import (
	"bufio"
	"bytes"
	"testing"
	"time"
)

func TestAJournalRecordsAStepOfTheTimeOfDayOnce(t *testing.T) {
	var out bytes.Buffer
	var offset time.Duration
	j := &Journal{out: bufio.NewWriter(&out), wallOffset: func() time.Duration { return offset }}
	j.Sample(Sample{})
	stepped := Now()
	offset = 20 * time.Second
	j.Sample(Sample{})
	j.Sample(Sample{})
	if err := j.out.Flush(); err != nil {
		t.Fatal(err)
	}
	contents, err := readJournal(&out, 3)
	if err != nil || len(contents.ClockSteps) != 1 {
		t.Fatalf("got %+v, %v", contents.ClockSteps, err)
	}
	if e := contents.ClockSteps[0]; e.Kind != ClockStepped || e.Offset != offset || e.Time > stepped {
		t.Errorf("got %+v", e)
	}
}
