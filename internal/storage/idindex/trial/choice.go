package main

import (
	"flag"

	"github.com/ledgerlog/ledgerlog/internal/storage/idindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/lsmindex"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

var pebble = flag.Bool("pebble", false, "measure lsmindex instead")

type index interface {
	Find(first, last uint64, ids [][16]byte, visit func(i int, position uint64)) error
	Add(first uint64, ids [][16]byte)
	Seal()
	AddSegment(first uint64, ids [][16]byte) error
	Expire(before uint64)
	Due() bool
	Full() bool
	Work() error
	Stats() idindex.Stats
	Close() error
}

func openIndex(disk vfs.FS, options idindex.Options) (index, error) {
	if *pebble {
		return lsmindex.Open(disk, [16]byte{1}, options)
	}
	return idindex.Open(disk, [16]byte{1}, options)
}
