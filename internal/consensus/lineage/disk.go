// Package lineage decides which disks and which branches of the log may be trusted. It is pure: it has no
// state and no clock. docs/protocol.md, "Old machines" and "Generations", gives the argument.
// Start reading at [List.Admits].
package lineage

import "slices"

// A DiskID tells apart the disks that have held one slot, and every seat records one. A machine that
// was replaced may return with its old disk, which still reaches its old watermark. That disk lacks
// all that its successor acknowledged, and only its id shows it.
//
// The id has two random halves. The upper half is the disk's origin, and lasts for as long as the
// disk has history. The lower half lasts only while a watermark vouches for the disk, because any
// other disk may be a copy. Zero means that no id is known.
type DiskID uint64

const originMask DiskID = 0xffffffff << 32

// Renewed returns an id with the same origin, and the lower half of a random number.
func (id DiskID) Renewed(random DiskID) DiskID { return id&originMask | random&^originMask }

// Replaced reports whether any of some seats names another disk. A copy of a disk is not another disk. Only
// the origins are compared, because a sound disk may have renewed its id since it was last seated.
func (id DiskID) Replaced(seats ...DiskID) bool {
	return id != 0 && slices.ContainsFunc(seats, func(seat DiskID) bool { return seat != 0 && seat&originMask != id&originMask })
}
