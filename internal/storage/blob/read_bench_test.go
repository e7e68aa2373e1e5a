package blob

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// BenchmarkReadAt reads from the page cache, in files of which an eighth stay open, or all.
func BenchmarkReadAt(b *testing.B) {
	const files = 8 * maxReaders
	for _, more := range []int{0, files} {
		b.Run(fmt.Sprint("more=", more), func(b *testing.B) {
			check := func(err error) {
				if err != nil {
					b.Fatal(err)
				}
			}
			fs, err := vfs.OS(b.TempDir())
			check(err)
			s, err := Open(fs)
			check(err)
			defer s.Close()
			s.KeepOpen(more)
			refs, block := make([]Ref, files), make([]byte, 2048)
			for i := range refs {
				refs[i], err = s.Put(binary.AppendUvarint(block, uint64(i)), vfs.BlockSize)
				check(err)
				check(s.ReadAt(refs[i], block, 0))
			}
			rng := rand.New(rand.NewPCG(1, 2))
			for b.Loop() {
				check(s.ReadAt(refs[rng.IntN(files)], block, 0))
			}
		})
	}
}
