package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/watermark"
)

// A watermarkWriter stores the protocol's watermarks, on a lane of its own. The protocol decides
// when. A failed write does not stop the replica, since the data disk is not affected.
type watermarkWriter struct {
	*shared
	file    *watermark.File // nil if the replica keeps no watermark
	failing bool            // the last write failed, and that has been logged

	wentBackAt time.Time // see [status.ColdStart.WentBackAt]
}

// open returns the watermark that the process starts with, or nil.
func (w *watermarkWriter) open() (*vsr.Watermark, error) {
	disk, name, owner := w.config.WatermarkFS, w.config.WatermarkName, watermark.Owner{Cluster: w.config.Cluster, Slot: w.config.Slot}
	if disk == nil {
		return nil, nil
	}
	// A read that is given up may still end, so it writes only to variables that nothing reads then.
	var file *watermark.File
	var found *vsr.Watermark
	var err error
	read := func() { file, found, err = watermark.Open(disk, name, owner) }
	if w.config.AwaitWatermark == nil {
		read()
	} else if !w.config.AwaitWatermark(read) {
		w.logger.Warn("the watermark's device does not answer, so the watermark counts as missing and this disk is not vouched for; check that device")
		w.file = watermark.Unread(disk, name, owner)
		return nil, nil
	}
	w.file = file
	return found, err
}

// logStart warns if the disk has been exposed as a copy or an old image.
func (w *watermarkWriter) logStart() {
	if w.protocol.DiskState() == vsr.Copied {
		w.probe("disk is a copy")
		w.logger.Warn("the data directory is a copy: it keeps its data, but counts as blank until it has caught up; to take a stopped cluster to new disks, use `ledgerlog move`")
	}
	if w.protocol.DiskState() == vsr.GoneBack {
		w.wentBackAt = w.env.Wall()
		w.logger.Warn("the data directory holds less than its watermark records: it was put back from an old image, or its log is damaged; " +
			"it counts as blank until it has caught up")
	}
}

// step begins a write if one is due.
func (w *watermarkWriter) step() {
	mark := w.protocol.NextWatermark()
	if mark == nil {
		return
	}
	w.env.Go(work.Watermark, func() func() {
		err := w.file.Store(*mark)
		return func() {
			w.readClock()
			w.noteResult(err)
			w.protocol.WatermarkWritten(err == nil)
		}
	})
}

// writeLast brings the watermark up to date when the process stops. No job may be running.
func (w *watermarkWriter) writeLast() {
	if mark, due := w.protocol.Watermark(); due {
		w.noteResult(w.file.Store(mark))
	}
}

func (w *watermarkWriter) noteResult(err error) {
	if err != nil && !w.failing {
		w.logger.Warn("cannot write the watermark, so this disk will not be vouched for; check the watermark's device, or give --watermark another path", "error", err)
	}
	w.failing = err != nil
}
