package work

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSchedulerGivesEveryOrderThatGoroutinesCould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	s := Scheduler(func(_ string, choices int) int { return random.IntN(choices) })
	orders := map[string]bool{}
	for range 200 {
		order := ""
		s.Parallel("test", 2, 4, func(worker, piece int) {
			order += fmt.Sprint(piece)
			if worker != piece%2 {
				t.Fatalf("worker %d did piece %d", worker, piece)
			}
		})
		orders[order] = true
	}
	want := []string{"0123", "0132", "0213", "1023", "1032", "1302"}
	if got := slices.Sorted(maps.Keys(orders)); !slices.Equal(got, want) {
		t.Errorf("the orders were %v, want %v", got, want)
	}
}

func TestTaskRunsOnceBeforeWaitReturns(t *testing.T) {
	for name, s := range map[string]Scheduler{
		"on a goroutine": nil,
		"at once":        func(string, int) int { return 0 },
		"in Wait":        func(string, int) int { return 1 },
	} {
		var task Task
		runs := 0
		s.Start("test", &task, func() { runs++ })
		if s != nil && (runs == 1) != (name == "at once") {
			t.Errorf("%s: %d runs before Wait", name, runs)
		}
		task.Wait()
		task.Wait()
		if runs != 1 {
			t.Errorf("%s: %d runs", name, runs)
		}
	}
}
