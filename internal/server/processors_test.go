package server

import (
	"slices"
	"testing"
)

func TestProcessorsAreTakenAtOnceAndGivenUpAfterALull(t *testing.T) {
	p := processors{count: leastProcessors, most: 6}
	var got []int
	for _, cores := range []float64{0, 2.2, 3.9, 9, 2, 2, 2, 2, 4, 2, 2, 2, 2, 2, 2} {
		before := p.count
		if changed := p.observe(cores); changed != (p.count != before) {
			t.Errorf("it went from %d to %d, and reported a change: %t", before, p.count, changed)
		}
		got = append(got, p.count)
	}
	if want := []int{4, 4, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 4, 4}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
