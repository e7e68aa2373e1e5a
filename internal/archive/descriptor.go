package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/blob"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/segment"
)

const (
	logsDir      = bucket.LogsDir
	blobsDir     = "blobs"
	segmentsDir  = "segments"
	snapshotsDir = "snapshots"
	gapsDir      = "gaps"
	batchesDir   = "batches"
)

// An Origin is the first object of an archive.
type Origin struct {
	// Mark is a random number that tells this archive from any other of the same log,
	// such as a directory with the same path on another machine.
	Mark    uint64 `json:"mark,string"`
	Cluster string `json:"cluster"`
	// Remembered says that the log has had a [statemachine.ArchiveMemory] since before this archive began.
	Remembered bool `json:"remembered,omitempty"`
	// Predecessor is the log that this one was restored or salvaged from, if any. The two share the positions through Shared.
	Predecessor string         `json:"predecessor,omitempty"`
	Shared      order.Position `json:"shared,omitempty"`
	// Earlier continues the chain from that predecessor, which may never have reached the bucket. It is empty before cluster version 6.
	Earlier []Link `json:"earlier,omitempty"`
	// Inherits is the last position that earlier logs must account for; see absence.go. Origins from before cluster version 6 may lack it.
	Inherits *order.Position `json:"inherits,omitempty"`
}

// A Link is a [Relative], as an origin stores it.
type Link struct {
	Log    string         `json:"log"`
	Shared order.Position `json:"shared"`
}

func (a Archive) originName() string { return logsDir + "/" + a.Log.String() }

// A Range is the positions from First through Last.
type Range struct {
	First order.Position `json:"first"`
	Last  order.Position `json:"last"`
}

// A Segment describes an archived segment.
type Segment struct {
	Log vsr.LogID `json:"-"` // whose archive holds the segment
	Range
	Blob      blob.Ref      `json:"blob"`
	FirstTime int64         `json:"first_time"` // of the first record, in Unix nanoseconds
	LastTime  int64         `json:"last_time"`  // of the last record
	LastAge   time.Duration `json:"last_age"`   // the log's age at the last record
	Payments  int64         `json:"payments"`   // how many of the records have moved money
	// IDSeconds are a few inclusive ranges of Unix seconds, in order. Every UUIDv7 id in the segment is dated in one of them.
	IDSeconds [][2]int64 `json:"id_seconds"`
	// Changes took effect between the previous record and this segment's first. There are none before cluster version 6.
	Changes statemachine.Timeline `json:"changes,omitempty"`
	// Signatures are of the branches that have found the segment to be theirs; see signed_segment.go. There are none before cluster version 6.
	Signatures [][2]uint64 `json:"signatures,omitempty"`
	// Previous is the fingerprint of the segment before this one, which makes a hash chain of a branch's segments.
	// It is zero before cluster version 6, and where the writer did not know that segment.
	Previous statemachine.Anchor `json:"previous,omitzero"`
}

// Anchor returns the segment's fingerprint.
func (s Segment) Anchor() statemachine.Anchor { return statemachine.AnchorOf(s.Last, s.Blob) }

// FollowsAnother reports whether the segment is known to follow a different one than an anchor's, which ends at the same position.
func (s Segment) FollowsAnother(than statemachine.Anchor) bool {
	return s.Previous.Last() == than.Last() && s.Previous != than
}

// Listing returns the segment as a manifest lists it.
func (s Segment) Listing() checkpoint.Segment {
	return checkpoint.Segment{Ref: s.Blob, Span: segment.Span{First: s.First, Count: int(s.Last-s.First) + 1, Size: s.Blob.Size, LastAge: s.LastAge}}
}

// pairLayout is the base name of a descriptor. Such names sort as their numbers do.
const pairLayout = "%020d-%020d"

// SegmentName returns the name of a segment's descriptor. The last position leads, so that
// one listing of one name finds the segment that holds any position.
func (a Archive) SegmentName(r Range) string {
	return a.Dir(segmentsDir) + "/" + fmt.Sprintf(pairLayout, r.Last, r.First)
}

func (a Archive) gapName(r Range) string {
	return a.Dir(gapsDir) + "/" + fmt.Sprintf(pairLayout, r.Last, r.First)
}

// A Moment identifies a checkpoint. Several checkpoints may have the same position.
type Moment struct {
	Position order.Position `json:"position"` // the last that was assigned
	Entry    vsr.Index      `json:"entry"`
}

func (m Moment) compare(other Moment) int {
	return cmp.Or(cmp.Compare(m.Position, other.Position), cmp.Compare(m.Entry, other.Entry))
}

// before returns those of some sorted moments that precede a limit.
func before(moments []Moment, limit Moment) []Moment {
	count, _ := slices.BinarySearchFunc(moments, limit, Moment.compare)
	return moments[:count]
}

// A Snapshot describes an archived checkpoint. The archive holds every blob that its manifest lists.
type Snapshot struct {
	Moment
	Time     int64    `json:"time"` // of the entry, in Unix nanoseconds
	Manifest blob.Ref `json:"manifest"`
}

func snapshotOf(ref blob.Ref, m *checkpoint.Manifest) Snapshot {
	return Snapshot{Moment: Moment{m.End() - 1, m.Base.Index}, Time: m.Base.Time, Manifest: ref}
}

// SnapshotName returns the name of a snapshot's descriptor.
func (a Archive) SnapshotName(m Moment) string { return a.momentName(snapshotsDir, m) }

func (a Archive) momentName(dir string, m Moment) string {
	return a.Dir(dir) + "/" + fmt.Sprintf(pairLayout, m.Position, m.Entry)
}

// A descriptor is three lines of text: its format, its fields as JSON, and a SHA-256. The hash
// also covers the object's name, so a descriptor in the wrong place counts as damaged.
const (
	descriptorFormat  = "ledgerlog archive 1\n"
	checksumLineBytes = 2*sha256.Size + 1
	// maxDescriptorBytes is beyond anything that is written. The largest descriptor has about 360 MB:
	// that of a segment which follows 4,096 changes to a full table of fronts, at cluster version 7.
	maxDescriptorBytes = math.MaxInt32
)

func encodeDescriptor(name string, fields any) []byte {
	line, err := json.Marshal(fields)
	if err != nil {
		panic(err)
	}
	return appendChecksum(name, fmt.Appendf(nil, "%s%s\n", descriptorFormat, line))
}

func appendChecksum(name string, text []byte) []byte {
	return fmt.Appendf(slices.Clip(text), "%x\n", sha256.Sum256(append([]byte(name+"\n"), text...)))
}

func readDescriptor[T any](ctx context.Context, a Archive, name string) (fields T, err error) {
	defer func() { err = naming(name, err) }()
	body, err := a.Bucket.Read(ctx, name, 0, maxDescriptorBytes)
	if err != nil {
		return fields, err
	}
	defer body.Close()
	stored, err := io.ReadAll(body)
	if err != nil {
		return fields, err
	}
	text := stored[:max(len(stored)-checksumLineBytes, 0)]
	if !bytes.Equal(stored, appendChecksum(name, text)) {
		return fields, ErrDamaged
	}
	if line, known := bytes.CutPrefix(text, []byte(descriptorFormat)); !known || json.Unmarshal(line, &fields) != nil {
		return fields, wire.ErrUnknownFormat
	}
	return fields, nil
}
