// Package hugepages backs Go's heap with transparent huge pages, for which Go has no setting. That saves page faults
// and misses of the TLB: 8% of the simulator's time (journal/ci-in-15-minutes.md), and 9% of a front's (journal/fronts-under-a-crowd.md).
package hugepages
