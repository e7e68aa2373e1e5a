package load

import (
	"math"
	"testing"
	"time"
)

// dispatched returns the calls that one process of a workload sends in two periods of the rota.
func dispatched(w Workload, r rota, process, processes int) []scheduledCall {
	d := &dispatcher{schedule: newSchedule(w, w.Script(), 0), rota: r, pacerOf: make([]int, w.Connections), queues: make([][]scheduledCall, 1)}
	for connection := range d.pacerOf {
		if connection%processes != process {
			d.pacerOf[connection] = -1
		}
	}
	return d.take(0, nil, 2*rotaPeriod)
}

func TestARestingProcessSendsNothingAndTheOthersShareItsCalls(t *testing.T) {
	for _, processes := range []int{2, 3, 19} {
		w := Harborline()
		w.Accounts, w.Rate, w.Connections, w.StockGRPC = 1000, 2000, 2*stockChannelsPerProcess+1, true
		r := rotaFor(&w, processes)
		unsent := map[time.Duration]scheduledCall{}
		for _, call := range dispatched(w, rota{}, 0, 1) {
			unsent[call.due] = call
		}
		share := float64(len(unsent)) / float64(processes)
		for process := range processes {
			calls := dispatched(w, r, process, processes)
			if math.Abs(float64(len(calls))/share-1) > 0.15 {
				t.Errorf("process %d of %d sends %d calls, and its share is %.0f", process, processes, len(calls), share)
			}
			for _, call := range calls {
				if since := (call.due - r.firstRest(process)) % rotaPeriod; since >= 0 && since < restTime {
					t.Fatalf("process %d of %d sends a call %v into its rest", process, processes, since)
				}
				planned := unsent[call.due]
				planned.connection = call.connection
				if call != planned {
					t.Fatalf("process %d of %d sends %+v in place of %+v", process, processes, call, planned)
				}
				delete(unsent, call.due)
			}
		}
		if len(unsent) > 0 {
			t.Errorf("%d processes leave %d calls unsent", processes, len(unsent))
		}
	}
}
