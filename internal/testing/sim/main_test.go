package sim

import (
	"flag"
	"io"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
)

// TestMain bounds the tests' memory. A world under load keeps its logs in memory, which takes 1 GiB
// on average and up to 3 GiB. So at most eight tests run at once, unless -parallel says otherwise.
func TestMain(m *testing.M) {
	parallel := flag.Lookup("test.parallel").Value.(flag.Getter)
	_ = parallel.Set(strconv.Itoa(min(runtime.GOMAXPROCS(0), 8)))
	flag.Parse()
	worldGiB := 1
	if *creditSweep {
		worldGiB = 3 // its overloads are longer; the collector takes 12% of the time, and 18% with 1
	}
	TuneHeap(400, 4+worldGiB*parallel.Get().(int))
	m.Run()
}

// newTestWorld returns a world that is freed when the test ends.
func newTestWorld(t *testing.T, p plan, trace io.Writer) *world {
	w := newWorld(p, rand.New(rand.NewPCG(1, 1)), trace)
	t.Cleanup(func() {
		_ = w.abandon()
		w = nil // t keeps this function until its parent test ends
	})
	return w
}
