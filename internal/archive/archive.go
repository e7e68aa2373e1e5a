// Package archive keeps a log's history in a bucket, beyond the replicas' disks.
//
//	logs/LOG                       an [Origin]: the bucket holds this log
//	LOG/inherits                   the predecessor was in this bucket, for an origin that does not say so
//	LOG/blobs/HASH-SIZE-CHUNK      a blob's table of chunk hashes, and then its data
//	LOG/blobs/state-DAY-HASH-…     the same for a part of a snapshot's state; see state.go
//	LOG/segments/LAST-FIRST        a [Segment]: which blob holds these positions
//	LOG/snapshots/POSITION-ENTRY   a [Snapshot]: which blob is the manifest of this checkpoint
//	LOG/access/POSITION-ENTRY      the revocations and members, ahead of their snapshot; see access.go
//	LOG/gaps/LAST-FIRST            a [Gap] that was pruned, or expired unarchived; any other hole is a loss
//	LOG/disputes/LAST-FIRST        a branch of the log has found that this segment is not its own; see branch.go
//	LOG/signatures/ENTRY-HASH      the branch that has this entry has written segments; only the name counts
//	LOG/batches/POSITION-ENTRY     a batch ended here, with a snapshot unless ENTRY is zero; so its descriptors must exist
//	LOG/scrub/cursor, stamps       how far the blobs have been read again; see scrub.go
//
// Everything under LOG is a function of the log alone, apart from signatures and the scrubber's records, so any replica may write any object, and none needs a lease.
// A descriptor is written after all that it refers to. The bucket is not trusted: a blob is checked against
// its name, a descriptor against its checksum, and a block of records against its CRC.
//
// Start reading at descriptor.go. catalog.go finds descriptors, blobs.go reads what they name, absence.go tells a loss from a gap,
// and listed.go tells the log's objects from a copy's.
//
// The packages below this one read the past, or begin a log on it:
//
//	bucket    the interface to an object store
//	history   statements and old balances, from the disk and the archive
//	restore   makes a data directory from an archive
//	salvage   begins a new log on one data directory; restore, migrate and importer end with that
//	migrate   converts a data directory that this build cannot run
//	importer  makes a data directory from CSV files
package archive

import (
	"errors"
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/archive/bucket"
	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
)

// An Archive is one log's part of a bucket. It holds no state, and is safe for concurrent use.
type Archive struct {
	Bucket bucket.Bucket
	Log    vsr.LogID

	blobPrefix string                // of the base names of blobs; see [Archive.StateAt]
	reader     *statemachine.Archive // see [Archive.ReadBy]
	serves     bool                  // the archive is read for a client, even if it is a predecessor's

	hashes        *checkpoint.Index // see [Archive.JudgedBy]
	judgedThrough order.Position    // the last position at which hashes are this log's
}

var (
	// ErrDamaged reports an object that fails its hash or its checksum.
	ErrDamaged = errors.New("the object is damaged")
	// ErrNotArchived says that the bucket has answered, and lists no such history.
	ErrNotArchived = errors.New("not in the archive")
)

// An ObjectError names the object that could not be read or written.
type ObjectError struct {
	Name string
	Err  error
}

func (e *ObjectError) Error() string { return fmt.Sprintf("%s: %v", e.Name, e.Err) }
func (e *ObjectError) Unwrap() error { return e.Err }

// naming adds an object's name to an error that has none.
func naming(name string, err error) error {
	if _, named := errors.AsType[*ObjectError](err); err == nil || named {
		return err
	}
	return &ObjectError{name, err}
}

// IsLost reports whether an error is about an object that is damaged or missing, and not about an outage.
func IsLost(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, bucket.ErrMissing) }

// Dir returns the name of one of the log's directories.
func (a Archive) Dir(name string) string { return a.Log.String() + "/" + name }
