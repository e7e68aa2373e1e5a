package replica

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/wal"
	"github.com/ledgerlog/ledgerlog/internal/storage/watermark"
)

// A watermarkWriter stores the protocol's watermarks, on a lane of its own. The protocol decides
// when. A failed write does not stop the replica, since the data disk is not affected.
// It puts the same marks in the data directory's stamp, on another lane, so that neither device holds up the other.
type watermarkWriter struct {
	*shared
	file    *watermark.File // nil if the replica keeps no watermark
	failing bool            // the last write failed, and that has been logged

	stamped      *vsr.Watermark // what this process has last put in the stamp, or nil
	nextStampAt  time.Duration  // when the next stamp may begin
	stamping     bool           // a stamp is being written
	stampFailing bool           // the last stamp failed, and that has been logged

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
		w.logger.Warn("the data directory holds less than its watermark or its stamp records: it was put back from an old image, or its log is damaged; " +
			"it counts as blank until it has caught up")
	}
}

// step begins the writes that are due.
func (w *watermarkWriter) step() {
	if mark := w.protocol.NextWatermark(); mark != nil {
		w.store(*mark)
	}
	if w.file == nil || w.stamping || w.now < w.nextStampAt {
		return
	}
	// The mark is zero until the protocol has one. That stamp makes sure that the file exists, and was made in this directory.
	if mark, _ := w.protocol.Watermark(); w.stamped == nil || mark != *w.stamped && mark != (vsr.Watermark{}) {
		w.stamp(mark)
	}
}

// stamp begins to renew the stamp. After a failure, step tries again.
func (w *watermarkWriter) stamp(mark vsr.Watermark) {
	w.stamping, w.nextStampAt = true, w.now+w.tuning.Watermark
	w.env.Go(work.Stamp, func() func() {
		err := wal.Stamp(w.config.FS, mark)
		return func() {
			if err != nil && !w.stampFailing {
				w.logger.Warn("cannot renew the log's stamp, so a recent backup that is written over the data directory could pass for the original; check the data disk", "error", err)
			}
			if err == nil {
				w.stamped = &mark
			}
			w.stamping, w.stampFailing = false, err != nil
		}
	})
}

func (w *watermarkWriter) store(mark vsr.Watermark) {
	w.env.Go(work.Watermark, func() func() {
		err := w.file.Store(mark)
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
