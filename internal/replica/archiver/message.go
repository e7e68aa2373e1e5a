package archiver

import (
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
)

// A stage is a kind of task.
type stage uint8

const (
	idle stage = iota
	uploading
	verifying
)

// A Batch is what an uploader has put in the bucket.
type Batch struct {
	Mark       uint64         // of the archive that the uploader found
	First, End order.Position // of the segments; equal if there are none
	Manifest   blob.Ref       // of a snapshot that ends with those segments; zero if there is none
	Hurried    bool           // more segments are waiting than one batch takes
}

func (b Batch) hasSnapshot() bool { return b.Manifest != blob.Ref{} }

// A Message is the primary's order, which every replica hears, or a worker's reply to that order.
type Message struct {
	Reply  bool
	Task   uint64 // a random number; zero if the stage is idle
	Stage  stage
	Worker vsr.Slot
	Done   bool // in a reply: the task has ended

	// Progress is where the task begins. In the last reply of a verifier, it is where the task has ended.
	// In that of an uploader it is zero, unless an audit has found that the archive must go back, or can resume.
	Progress statemachine.ArchiveProgress
	// Batch is the result of an upload, and the subject of a verification.
	Batch Batch
	// Due is, in an order to upload, the last position that is due to expire. The uploader first reads that history back.
	Due order.Position
	// Note is for the log, in an uploader's last reply, even if the upload has failed. A verifier waits until the log has it.
	Note statemachine.ArchiveNote
	// Age is, in an order, the log's age by the primary's clock.
	Age time.Duration
	// ScrubBehind says, in an uploader's last reply, that more old blobs are to be read than one task does.
	ScrubBehind bool
	// Backfill is, in an uploader's last reply, the body of an entry that adds old hashes to the log. It is empty before cluster version 7.
	Backfill string

	BytesDone, Bytes int64
	// Problem says why the task has failed. In an order it is the latest failure since the last success.
	Problem string
}

const (
	maxProblemBytes  = 1024
	maxBackfillBytes = 128 << 10 // twice what a part of the table of hashes takes
)

// Walk encodes or decodes the message.
func (m *Message) Walk(c *wire.Codec) {
	c.Bool(1, &m.Reply)
	wire.Number(c, 2, &m.Task)
	wire.Number(c, 3, &m.Stage)
	wire.Number(c, 4, &m.Worker)
	c.Bool(5, &m.Done)
	wire.Stored(c, 6, &m.Progress, statemachine.ArchiveProgress.Append, statemachine.ReadArchiveProgress)
	wire.Number(c, 7, &m.Batch.Mark)
	wire.Number(c, 8, &m.Batch.First)
	wire.Number(c, 9, &m.Batch.End)
	wire.Stored(c, 10, &m.Batch.Manifest, blob.Ref.Append, blob.ReadRef)
	wire.Number(c, 11, &m.BytesDone)
	wire.Number(c, 12, &m.Bytes)
	wire.String(c, 13, &m.Problem, maxProblemBytes)
	c.Bool(14, &m.Batch.Hurried)
	wire.Number(c, 15, &m.Due)
	wire.Stored(c, 16, &m.Note, statemachine.ArchiveNote.Append, statemachine.ReadArchiveNote)
	wire.Number(c, 17, &m.Age)
	c.Bool(18, &m.ScrubBehind)
	wire.String(c, 19, &m.Backfill, maxBackfillBytes)
	c.End()
	c.Require(m.Stage <= verifying)
}
