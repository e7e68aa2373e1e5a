package main

import (
	"encoding/binary"
	"fmt"
)

// An idSource computes the id at any position, so that the trial need not store its history.
type idSource func(position uint64) [16]byte

func sourceNamed(name string) (idSource, error) {
	switch name {
	case "random":
		return randomID, nil
	case "ordered":
		return orderedID, nil
	case "mixed":
		return mixedID, nil
	case "counter":
		return counterID, nil
	}
	return nil, fmt.Errorf("unknown kind of ids %q: use random, ordered, mixed or counter", name)
}

func (source idSource) fill(ids [][16]byte, first uint64) {
	for i := range ids {
		ids[i] = source(first + uint64(i))
	}
}

// scramble is the finaliser of SplitMix64.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func uuid(version byte, high, low uint64) (id [16]byte) {
	binary.BigEndian.PutUint64(id[:], high)
	binary.BigEndian.PutUint64(id[8:], low)
	id[6], id[8] = id[6]&0x0f|version<<4, id[8]&0x3f|0x80
	return id
}

func randomID(position uint64) [16]byte { return uuid(4, scramble(position), scramble(^position)) }

// orderedID makes 120,000 UUIDv7s a second from 1,000 clocks. Most clocks agree to within 100 ms,
// but one is five minutes slow, one is five minutes fast, and one is a year fast.
func orderedID(position uint64) [16]byte {
	const minute = 60_000
	random := scramble(position)
	clock := random % 1000
	milliseconds := 1_800_000_000_000 + position/120 + clock/10
	switch clock {
	case 0:
		milliseconds -= 5 * minute
	case 1:
		milliseconds += 5 * minute
	case 2:
		milliseconds += 365 * 24 * 60 * minute
	}
	return uuid(7, milliseconds<<16|random>>48, scramble(^position))
}

func mixedID(position uint64) [16]byte {
	if scramble(position+1<<60)%2 == 0 {
		return randomID(position)
	}
	return orderedID(position)
}

func counterID(position uint64) (id [16]byte) {
	const sessions = 40_000
	binary.BigEndian.PutUint64(id[:], scramble(position%sessions+1))
	binary.BigEndian.PutUint64(id[8:], position/sessions)
	return id
}
