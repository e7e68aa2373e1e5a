package wire

import "errors"

// ErrUnknownFormat reports data that passes its checksum, but that this release
// cannot read: an unknown kind of entry or operation, or an unknown format version.
//
// Such data is not damage. A newer release may have acknowledged it, so to skip,
// truncate or repair it could lose writes. A process that meets it must stop and
// leave the data as it is.
var ErrUnknownFormat = errors.New("the data is intact, but this release cannot read it: " +
	"upgrade this replica to the release that wrote it, and keep its data directory")
