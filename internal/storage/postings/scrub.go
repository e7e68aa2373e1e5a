package postings

import (
	"errors"

	"github.com/ledgerlog/ledgerlog/internal/base/order"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A scrubber is a cursor in a round over the lists. It goes from the newest to the oldest, so that a round ends however fast the log grows.
type scrubber struct {
	list Descriptor // the list that is being read; zero before a round
	page int        // its next page
}

// Scrub verifies about budgetBytes of the lists' files, and rejects any list that is damaged. It reports whether it has finished a round.
func (x *Index) Scrub(budgetBytes int64) (wrapped bool, _ error) {
	c := &x.scrubber
	for budgetBytes > 0 {
		count := min(int(c.list.Bytes()/PageBytes)-c.page, int(min(budgetBytes, mergeStepBytes)+PageBytes-1)/PageBytes)
		if count == 0 {
			*c = scrubber{list: x.fileBefore(c.list.First)}
			if c.list == (Descriptor{}) {
				return true, nil
			}
			continue
		}
		list := x.listInFile(c.list, vfs.Direct)
		_, err := list.readPages(c.page, count)
		c.page += count
		budgetBytes -= int64(count) * PageBytes
		if errors.Is(err, ErrDamaged) { // or the list has been merged or has expired, and then Reject does nothing
			x.Reject(list)
			c.page = int(c.list.Bytes() / PageBytes)
		} else if err != nil {
			return false, err
		}
	}
	return false, nil
}

// fileBefore returns the newest list in a file that begins before a position, or the zero Descriptor. Position zero sets no limit.
func (x *Index) fileBefore(p order.Position) (found Descriptor) {
	for _, l := range x.Lists() {
		if (p == 0 || l.First < p) && x.inFile(l.Descriptor) {
			found = l.Descriptor
		}
	}
	return found
}
