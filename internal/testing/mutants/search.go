package main

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strconv"
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/testing/sim"
)

// batch is how many seeds one process of a search runs. They take a few seconds.
const batch = 20

// focusedSeeds is how many seeds a search with chosen faults tries. Ordinary seeds are then the better hope.
const focusedSeeds = 400

// search tries seeds from the first, until one catches the mutant. The longer it lasts, the more
// processes run at once. So little work is wasted on a mutant that many seeds catch, and the search for
// a rare catch leaves no core idle.
func (t *trial) search(ctx context.Context, search killer) error {
	first, limit := 1, *seeds
	if search == paymentSeeds {
		first = sim.FirstPaymentSeed
	}
	if search.focus() != "" {
		limit = min(limit, focusedSeeds)
	}
	for tried := 0; tried < limit && ctx.Err() == nil; {
		width := min(1+tried/(3*batch), cap(t.bench.cores))
		t.seed = t.searchRound(ctx, search, first+tried, width)
		if t.seed > 0 {
			return t.passesWithout(ctx, search.seedFlags(t.seed, 1)) // too short to be worth waiting for a core
		}
		if (tried+width*batch)/2000 > tried/2000 {
			fmt.Printf("%s has survived %d seeds so far\n", t.name, tried+width*batch)
		}
		tried += width * batch
	}
	return cmp.Or(ctx.Err(), errSurvived)
}

// searchRound runs batches of seeds side by side, and returns a seed that catches the mutant, or 0.
func (t *trial) searchRound(ctx context.Context, search killer, first, batches int) (seed int) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	catch := regexp.MustCompile(`seed (\d+): ` + t.violation())
	var caught sync.Once
	var processes sync.WaitGroup
	for i := range batches {
		processes.Go(func() {
			defer t.bench.takeCore()()
			output, _ := t.test(ctx, t.binary, t.name, append(search.seedFlags(first+i*batch, batch), "-hunt="+t.promises()))
			if found := catch.FindStringSubmatch(output); found != nil {
				caught.Do(func() { seed, _ = strconv.Atoi(found[1]) })
				stop()
			}
		})
	}
	processes.Wait()
	return seed
}
