package config

import (
	"fmt"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// placeReplicas moves each [[replica]] table to the index of its slot, and marks the gaps. A table
// that names no slot has the slot after that of the table before it.
func (c *Cluster) placeReplicas() error {
	var placed []Replica
	for _, r := range c.Replicas {
		slot := len(placed)
		if r.Slot != nil {
			slot = *r.Slot
		}
		if slot < len(placed) || slot >= vsr.MaxSlots {
			return fmt.Errorf("replica.slot: list the replicas in rising order of slot, from 0 to %d; %d is out of place", vsr.MaxSlots-1, slot)
		}
		r.Slot = nil
		placed = append(placed, slices.Repeat([]Replica{{Unlisted: true}}, slot-len(placed))...)
		placed = append(placed, r)
	}
	c.Replicas = placed
	return nil
}

// tables is the inverse of placeReplicas.
func (c *Cluster) tables() (tables []Replica) {
	for slot, r := range c.Replicas {
		if slot != len(tables) {
			r.Slot = &slot
		}
		if !r.Unlisted {
			tables = append(tables, r)
		}
	}
	return tables
}

// Membership returns the members and standbys with which `init` would found the cluster.
func (c *Cluster) Membership() (m vsr.Membership) {
	for slot, r := range c.Replicas {
		switch {
		case r.Unlisted:
		case r.Standby:
			m.Standbys |= vsr.SetOf(vsr.Slot(slot))
		default:
			m.Members |= vsr.SetOf(vsr.Slot(slot))
		}
	}
	return m
}
