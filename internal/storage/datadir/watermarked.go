package datadir

import (
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/vsr"
)

const watermarkedName = "WATERMARKED"

// RecordWatermarked notes in a claimed directory that its replica's watermark has durably named a log.
func RecordWatermarked(disk vfs.FS, log vsr.LogID) error {
	if Watermarked(disk, log) {
		return nil
	}
	return vfs.WriteFileAtomic(disk, watermarkedName, []byte(log.String()+"\n"))
}

// Watermarked reports whether [RecordWatermarked] has noted a log. The note only catches
// mistakes, so a note that is damaged or unreadable counts as none.
func Watermarked(disk vfs.FS, log vsr.LogID) bool {
	text, err := vfs.ReadFile(disk, watermarkedName)
	return err == nil && string(text) == log.String()+"\n"
}
