package status

import "time"

// A DiskState says what a replica's free space still allows.
type DiskState string

// The states, from best to worst.
const (
	DiskOK DiskState = "ok"
	// DiskLow means that free space has fallen to the headroom. The replica works as
	// before, but the cluster takes writes only while a quorum of voters is not low.
	DiskLow DiskState = "low"
	// DiskFull means that the replica stores no more of the log, and serves no clients.
	DiskFull DiskState = "full"
)

// A Disk is the space on the file system that holds a replica's directory.
type Disk struct {
	State      DiskState `json:"state"`
	TotalBytes int64     `json:"total_bytes"`
	// FreeBytes includes BallastBytes. The ballast is a file that the replica deletes when it
	// needs the space.
	FreeBytes    int64 `json:"free_bytes"`
	BallastBytes int64 `json:"ballast_bytes"`
	// HeadroomBytes is the part of the free space that new writes may not use.
	HeadroomBytes int64 `json:"headroom_bytes"`
	// ShortOfInodes says that the file system has room for few more files.
	ShortOfInodes bool `json:"short_of_inodes,omitzero"`
	// TimeUntilFull is how long free space will stay above the headroom, at the pace of
	// the last hour. It is zero if the disk is not filling, or is already low.
	TimeUntilFull time.Duration `json:"time_until_full_ns"`
	// Crowded says that more kept receipts would take the room that history needs.
	Crowded bool `json:"crowded"`
}

// Short reports whether the disk is low or full.
func (d Disk) Short() bool { return d.State == DiskLow || d.State == DiskFull }

// Tight reports whether the disk has no room to spare: it is crowded, or has less room than a second headroom.
func (d Disk) Tight() bool { return d.Short() || d.Crowded || d.RoomBytes() < d.HeadroomBytes }

// RoomBytes is the free space above the headroom. It is negative if there is none.
func (d Disk) RoomBytes() int64 { return d.FreeBytes - d.HeadroomBytes }
