package status

import (
	"fmt"
	"time"
)

// archiveLate is the lag from which the status warns. A healthy archive lags by about a minute at most.
const archiveLate = 10 * time.Minute

// An Archive says how far the cluster's history has been copied to its bucket.
type Archive struct {
	URL         string `json:"url"`          // which never holds credentials
	Through     uint64 `json:"through"`      // the last position that is uploaded and verified
	SkipThrough uint64 `json:"skip_through"` // the last position that may expire unarchived
	// OwnThrough is the last position through which the archive is known to hold no other branch. It may exceed Through, as during a repair.
	OwnThrough uint64 `json:"own_through,omitempty"`
	// Anchor is the last position and a hash of the last segment that the cluster has archived. It is zero before cluster version 6.
	Anchor [2]uint64 `json:"anchor,omitzero"`
	// Expired is the last position that the cluster no longer retains.
	Expired uint64 `json:"expired_through,omitempty"`
	// Restorable says that the archive has a snapshot, which every restore needs.
	Restorable       bool   `json:"restorable"`
	SnapshotPosition uint64 `json:"snapshot_position"` // of the latest snapshot
	SnapshotEntry    uint64 `json:"snapshot_entry"`    // which tells apart the snapshots at one position

	LagBytes int64         `json:"lag_bytes"` // of retained history that is not archived
	Lag      time.Duration `json:"lag_ns"`    // how long the oldest of that history has waited, at most

	Checkpointing bool         `json:"checkpointing"` // this replica is writing a checkpoint
	Task          *ArchiveTask `json:"task,omitempty"`
	Problem       string       `json:"problem,omitempty"` // the latest failure, unless something has been archived since
}

// An ArchiveTask is the upload or the verification that is under way.
type ArchiveTask struct {
	Replica   int   `json:"replica"`
	Verifying bool  `json:"verifying"`
	BytesDone int64 `json:"bytes_done"`
	Bytes     int64 `json:"bytes"`
}

// ArchiveTimeLeft returns how long the disk with the least room would last if nothing more were archived, at
// the pace at which unarchived history has grown. It returns false if that pace is not known.
func (r *Replica) ArchiveTimeLeft() (time.Duration, bool) {
	const longest = 10 * 365 * 24 * time.Hour
	a := r.Archive
	if a == nil || a.LagBytes == 0 || a.Lag < time.Second {
		return 0, false
	}
	room := r.Disk.RoomBytes()
	for _, p := range r.Peers {
		if p.Reachable && p.Disk.TotalBytes > 0 {
			room = min(room, p.Disk.RoomBytes())
		}
	}
	return time.Duration(min(float64(a.Lag)*float64(max(room, 0))/float64(a.LagBytes), float64(longest))), true
}

func (o *Overview) adviseOnArchive(witness *Replica) {
	a := witness.Archive
	o.Archive = a
	if a == nil || a.Problem == "" && a.Lag < archiveLate {
		return
	}
	trouble := fmt.Sprintf("The archive is %v behind", a.Lag.Round(time.Second))
	if a.Problem != "" {
		trouble = "Archiving is failing: " + a.Problem
	}
	outlook := "History does not expire until it is archived"
	if left, known := witness.ArchiveTimeLeft(); known && left < 365*24*time.Hour {
		outlook += fmt.Sprintf(", so a disk will be full within %d h", int(left.Hours())+1)
	}
	o.advise("%s. %s. Mend the bucket, or give that history up with `ledgerlog archive skip`.", trouble, outlook)
}
