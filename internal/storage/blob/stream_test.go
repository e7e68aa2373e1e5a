package blob

import (
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

func TestStreamGivesTheWholeBlob(t *testing.T) {
	s, err := Open(memfs.New())
	if err != nil {
		t.Fatal(err)
	}
	for _, size := range []int{0, 1, streamBytes, 2*streamBytes + 5} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		ref, err := s.Put(data, 4096)
		if err == nil {
			err = iotest.TestReader(s.Stream(ref), data)
		}
		if err != nil {
			t.Errorf("%d bytes: %.200v", size, err)
		}
	}
}
