package statemachine

import (
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// MaxLocationBytes bounds each of the strings in a [Location].
const MaxLocationBytes = 255

// A Location says where one slot's process runs. It is only a hint: a certificate proves the slot,
// and the roster alone says whether the slot is a member, a standby or neither.
type Location struct {
	Site   string
	Peer   string // host:port for other replicas
	Client string // host:port for clients and operators
	// Left is the peer address from which an operator has moved the slot, and which cluster files may still give.
	// It is set only from cluster version 8 on, since no earlier build can read it.
	Left string
	// Removed says that the slot has left the cluster, so that nobody need look for it, whatever a
	// cluster file says. The other fields are then empty.
	Removed bool
}

// Unlocated stands for a slot that a new log has inherited, between the two steps of its removal or addition.
// It has no addresses, and only shows that the cluster has had the slot.
var Unlocated = Location{Site: "unlocated"}

// Locations holds a location for each slot.
type Locations [vsr.MaxSlots]Location

// Sites returns each slot's site, in one spelling for each site.
func (l *Locations) Sites() (sites vsr.Sites) {
	for slot := range l {
		sites[slot] = l[slot].Site
	}
	return *sites.Unified()
}

// A Directory holds the locations that operators have set since the founding. For any other slot,
// each replica goes by its own cluster file.
//
// The directory is kept encoded, so that [Settings] stay an immutable value that == compares.
type Directory struct{ encoded string }

// The forms of an encoded location.
const (
	located byte = iota
	removed
	moved // [Location.Left] follows the other fields
)

// Locations returns every slot's location. A slot that the directory lacks has the zero Location.
func (d Directory) Locations() Locations {
	return readLocations(wire.NewReader([]byte(d.encoded)))
}

// With returns a directory in which one slot has a new location.
func (d Directory) With(slot vsr.Slot, location Location) Directory {
	locations := d.Locations()
	locations[slot] = location
	var b []byte
	for slot, l := range locations {
		if l == (Location{}) {
			continue
		}
		form, fields := located, []string{l.Site, l.Peer, l.Client}
		if l.Removed {
			form = removed
		} else if l.Left != "" {
			form, fields = moved, append(fields, l.Left)
		}
		b = append(b, byte(slot), form)
		for _, field := range fields {
			b = wire.AppendBytes(b, []byte(field))
		}
	}
	return Directory{string(b)}
}

// Encoded returns the directory's bytes, which are none if it is empty.
func (d Directory) Encoded() string { return d.encoded }

// DecodeDirectory checks and takes in what [Directory.Encoded] returned.
func DecodeDirectory(encoded string) (Directory, error) {
	r := wire.NewReader([]byte(encoded))
	readLocations(r)
	return Directory{encoded}, r.Err()
}

func readLocations(r *wire.Reader) (locations Locations) {
	for next := 0; r.Len() > 0 && r.Err() == nil; {
		slot, form := int(r.Byte()), r.Byte()
		l := Location{Site: string(r.Bytes()), Peer: string(r.Bytes()), Client: string(r.Bytes()), Removed: form == removed}
		if form == moved {
			l.Left = string(r.Bytes())
		}
		r.Require(form <= moved && (form == moved) == (l.Left != ""))
		r.Require(next <= slot && slot < vsr.MaxSlots && max(len(l.Site), len(l.Peer), len(l.Client), len(l.Left)) <= MaxLocationBytes)
		if r.Err() == nil {
			locations[slot], next = l, slot+1
		}
	}
	return locations
}

func readDirectory(r *wire.Reader) Directory {
	d, err := DecodeDirectory(string(r.Bytes()))
	r.Require(err == nil)
	return d
}
