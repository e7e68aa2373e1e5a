package wal

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

// The starts of older eras follow the control file's four blocks, where earlier builds do not look. Each record has a
// checksum of its own, and there is only one copy, since a replica learns a missing start from its peers.
const (
	erasAt         = controlBlocks * vfs.BlockSize
	eraRecordBytes = vsr.EraStartBytes + 4
)

// storedEras describes that part of the control file.
type storedEras struct {
	list    vsr.OlderEras
	bytes   int  // the size of the blocks in use
	damaged bool // some record is neither intact nor blank
}

func eraChecksum(start []byte) uint32 { return uint32(xxh3.Hash(start)) }

// readEras returns the intact records. It skips a block that cannot be read.
func readEras(file vfs.File) (stored storedEras, err error) {
	size, err := file.Size()
	var list []byte
	for end := min(size-erasAt, vsr.MaxOlderEras*eraRecordBytes); int64(stored.bytes) < end; stored.bytes += vfs.BlockSize {
		block := vfs.Aligned(vfs.BlockSize)
		if _, err := file.ReadAt(block, int64(erasAt+stored.bytes)); err != nil && !errors.Is(err, io.EOF) {
			stored.damaged = true
			continue
		}
		for record := range slices.Chunk(block, eraRecordBytes) {
			if start := record[:vsr.EraStartBytes]; binary.LittleEndian.Uint32(record[len(start):]) == eraChecksum(start) {
				list = append(list, start...)
			} else if [eraRecordBytes]byte(record) != [eraRecordBytes]byte{} {
				stored.damaged = true
			}
		}
	}
	stored.list = vsr.OlderEras(list)
	return stored, err
}

// storeEras makes a list durable. A full disk must still store its hard state, so the list then waits for a later store.
func (c *controlFile) storeEras(list vsr.OlderEras) error {
	if list == c.eras.list && !c.eras.damaged {
		return nil
	}
	var records []byte
	for start := range slices.Chunk([]byte(list), vsr.EraStartBytes) {
		records = binary.LittleEndian.AppendUint32(append(records, start...), eraChecksum(start))
	}
	c.eras.bytes = max(c.eras.bytes, (len(records)+vfs.BlockSize-1)/vfs.BlockSize*vfs.BlockSize)
	blocks := vfs.Aligned(c.eras.bytes)
	copy(blocks, records)
	if _, err := c.file.WriteAt(blocks, erasAt); vfs.IsNoSpace(err) {
		return nil
	} else if err != nil {
		return err
	}
	c.eras.list, c.eras.damaged = list, false
	return c.file.Sync()
}
