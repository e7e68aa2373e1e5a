package datadir

import (
	"encoding/hex"
	"strings"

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
	noted, ok := WatermarkedLog(disk)
	return ok && noted == log
}

// WatermarkedLog returns the log that [RecordWatermarked] has last noted, if any.
func WatermarkedLog(disk vfs.FS) (log vsr.LogID, ok bool) {
	text, _ := vfs.ReadFile(disk, watermarkedName)
	id, _ := hex.DecodeString(strings.TrimSpace(string(text)))
	copy(log[:], id)
	return log, string(text) == log.String()+"\n"
}

// IsSuperseded reports whether a watermark has moved on from a disk's log to another log.
// After a salvage or a restore, the watermark rightly names an earlier log. So the disk must show that its own log was named.
func IsSuperseded(fs vfs.FS, disk *vsr.Disk, mark *vsr.Watermark) bool {
	log := disk.Base.Roster.Log
	return mark != nil && log != mark.Log && (disk.Vouched || Watermarked(fs, log))
}
