package recording

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"
)

// A Witness is an observer of the cluster, such as a load process or a log reader. Each witness writes
// one trace file.
type Witness struct {
	Name    string `json:"name"`
	Machine string `json:"machine"` // whose clock it used; the default is this one
	// Final marks a trace of what replica Slot held at the end of the run, read from that replica
	// alone.
	Final bool `json:"final,omitempty"`
	Slot  int  `json:"slot,omitempty"`
}

// A Page is one answer to a reader of the log.
type Page struct {
	// From is the position that the reader expected next. Either the records start at From, or there
	// are no records and Oldest says that all earlier positions have expired.
	From    uint64
	Records []Record
	Oldest  uint64
	Done    int64 // by [Now]
}

// A Statement is one read of the accounts numbered from First on.
type Statement struct {
	Sent, Done int64
	ReadAt     uint64
	First      uint64
	Holdings   []Holding
}

// A Holding is an account as it was read.
type Holding struct {
	Found    bool
	Body     Body
	Standing uint32 // a hash of the account, or zero if no hold or amendment has changed it
	Balance  int64
}

// A BlockKind says what a block of a trace holds.
//
// A trace file is a series of blocks. Each block can be decoded alone, so that the checker
// can spread one file over all its cores. A block's header has these fields, sized in bytes:
//
//	checksum (4)  of all that follows
//	length   (4)  of the payload
//	kind     (1)
//	earliest (8)  time in the block
//	latest   (8)  time in the block
//
// The first block holds the witness. The last block is empty, and a trace without that block
// was truncated.
type BlockKind uint8

const (
	witnessBlock BlockKind = iota + 1
	CallsBlock
	PagesBlock
	StatementsBlock
	endBlock
)

const (
	traceSuffix   = ".trace"
	headerBytes   = 25
	blockBytes    = 128 << 10 // a block is closed once it passes this
	maxBlockBytes = 64 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Recorder writes one witness's trace, at about twelve bytes a call and four a
// record. It is not safe for concurrent use. Its first error is kept for Close.
type Recorder struct {
	file    *os.File
	written int64
	err     error

	kind             BlockKind
	block            []byte
	earliest, latest int64
	previous         Call // in this block
}

// NewRecorder adds a witness's trace to the recording in dir.
func NewRecorder(dir string, witness Witness) (*Recorder, error) {
	if witness.Machine == "" {
		witness.Machine = machine()
	}
	description, err := json.Marshal(witness)
	if err != nil {
		return nil, err
	}
	file, err := createNew(filepath.Join(dir, witness.Name+traceSuffix))
	if err != nil {
		return nil, err
	}
	r := &Recorder{file: file}
	r.open(witnessBlock)
	r.block = append(r.block, description...)
	return r, nil
}

// Call records c. All the calls of a batch have the same Sent and Done, and go into one block.
func (r *Recorder) Call(c *Call) {
	if !c.Follows {
		r.prepareBlock(CallsBlock, c.Sent, c.Done)
	}
	r.block = appendCall(r.block, c, &r.previous)
}

// Page records p.
func (r *Recorder) Page(p *Page) {
	r.prepareBlock(PagesBlock, p.Done, p.Done)
	r.block = appendPage(r.block, p)
}

// Statement records s.
func (r *Recorder) Statement(s *Statement) {
	r.prepareBlock(StatementsBlock, s.Sent, s.Done)
	r.block = appendStatement(r.block, s)
}

// Close ends the trace, and reports whether everything was written.
func (r *Recorder) Close() error {
	r.flush()
	r.open(endBlock)
	r.flush()
	return errors.Join(r.err, r.file.Close())
}

// prepareBlock makes sure that the open block has the given kind and has room, and extends the block's
// range of times.
func (r *Recorder) prepareBlock(kind BlockKind, from, to int64) {
	if kind != r.kind || len(r.block) >= blockBytes {
		r.flush()
		r.open(kind)
	}
	r.earliest, r.latest = min(r.earliest, from), max(r.latest, to)
}

func (r *Recorder) open(kind BlockKind) {
	r.kind, r.previous = kind, Call{}
	r.earliest, r.latest = math.MaxInt64, 0
	r.block = append(r.block[:0], make([]byte, headerBytes)...)
}

func (r *Recorder) flush() {
	if r.err != nil {
		return
	}
	binary.LittleEndian.PutUint32(r.block[4:], uint32(len(r.block)-headerBytes))
	r.block[8] = byte(r.kind)
	binary.LittleEndian.PutUint64(r.block[9:], uint64(r.earliest))
	binary.LittleEndian.PutUint64(r.block[17:], uint64(r.latest))
	binary.LittleEndian.PutUint32(r.block, crc32.Checksum(r.block[4:], castagnoli))
	_, r.err = r.file.Write(r.block)
	startWriteback(r.file, r.written, int64(len(r.block)))
	r.written += int64(len(r.block))
}
