package memfs

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// Each content is compared with a plain slice that gets the same writes, resizes and clones.
func TestPagesBehaveAsOneSlice(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	nearEdge := func() int { return max(rng.IntN(4)*pageSize+rng.IntN(7)-3+rng.IntN(2)*rng.IntN(pageSize), 0) }
	var contents [3]content
	var models [3][]byte
	for step := range 3000 {
		i, j := rng.IntN(3), rng.IntN(3)
		switch size := nearEdge(); rng.IntN(4) {
		case 0:
			contents[i].resize(size)
			models[i] = resized(models[i], size)
		case 1:
			contents[j], models[j] = contents[i].clone(), bytes.Clone(models[i])
		default:
			from := min(nearEdge(), len(models[i]))
			written := models[i][from:min(from+size, len(models[i]))]
			scramble(rng, written)
			clear(written[:rng.IntN(2)*min(nearEdge(), len(written))])
			contents[i].write(written, from)
		}
		for k, model := range models {
			if from := nearEdge(); !bytes.Equal(contents[k].slice(from, len(model)+1), model[min(from, len(model)):]) {
				t.Fatalf("after step %d, content %d differs from its model", step, k)
			}
			from := min(nearEdge(), len(model))
			if held := contents[k].held(from, len(model)+1); !bytes.Equal(resized(held, len(model)-from), model[from:]) {
				t.Fatalf("after step %d, content %d holds other bytes than its model", step, k)
			}
		}
	}
}
