package api

import (
	"fmt"
	"testing"
)

func TestTrafficIsCountedForABoundedNumberOfNames(t *testing.T) {
	var traffic trafficByName
	for range 2 {
		for i := range maxCountedNames + 5 {
			traffic.of(fmt.Sprint(i)).Operations.Add(1)
		}
	}
	all := traffic.all()
	if first, others := all["0"].Operations.Load(), all[otherNames].Operations.Load(); len(all) != maxCountedNames+1 || first != 2 || others != 10 {
		t.Errorf("of %d names, the first has %d, and the others %d", len(all), first, others)
	}
}
