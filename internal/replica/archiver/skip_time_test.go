package archiver

import "testing"

func TestASkipRecordsTheTimeOfItsLastRecord(t *testing.T) {
	f := newFixture(t, 0)
	f.pay(2)
	f.backUp()
	f.pay(2)
	last := f.machine.Last()
	records, err := f.machine.Records(last, 0)
	f.must(err)
	f.skipAll()
	f.pay(2)
	f.must(f.catchUp())
	if got, err := f.inventory().TimeOfPruned(t.Context(), last); got != records[0].Time {
		t.Errorf("the gap has the time %d, with %v; want %d", got, err, records[0].Time)
	}
}
