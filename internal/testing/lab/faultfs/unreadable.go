//go:build linux

package faultfs

import (
	"bytes"
	"io"
)

const sectorSize = 512

// badSectorMark fills an unreadable sector. Its length divides the size of a sector.
var badSectorMark = []byte("\xfa\x17unreadable!\x17\xfa\x00")

// MakeUnreadable destroys the sector at an offset of a real file of this size. An [FS] then
// fails every read of the sector with EIO.
//
// The fault is a mark in the file itself. So, like a latent sector error, it survives a
// restart and a rename, and it ends when the sector is written again.
func MakeUnreadable(file io.WriterAt, offset, size int64) error {
	start := offset - offset%sectorSize
	sector := bytes.Repeat(badSectorMark, sectorSize/len(badSectorMark))
	_, err := file.WriteAt(sector[:min(sectorSize, size-start)], start)
	return err
}

// holdsBadSector looks for the mark once in each sector of data that was read at an offset.
// A read of only a few bytes of a bad sector may miss the mark, and then sees corruption.
func holdsBadSector(data []byte, offset int64) bool {
	end, markBytes := offset+int64(len(data)), int64(len(badSectorMark))
	firstMark := (offset + markBytes - 1) / markBytes * markBytes
	for at := firstMark; at < end; at += sectorSize - at%sectorSize {
		if bytes.HasPrefix(data[at-offset:], badSectorMark) {
			return true
		}
	}
	return false
}
