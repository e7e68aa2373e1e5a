package statemachine

import (
	"slices"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/storage/checkpoint"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

// scrubbed returns a machine whose scrubber has opened every file.
func scrubbed(t *testing.T) (*Machine, *memfs.FS) {
	fs := memfs.New()
	s := open(t, fs, tiny)
	applyAll(t, s, payments(&chain{}, small, 30)...)
	scrubRound(s)
	return s, fs
}

func scrubRound(s *Machine) {
	for !must(s.store.Scrubber().Scrub(4096)) {
	}
}

func TestTheScrubberFindsASegmentThatWasDeletedWhileOpen(t *testing.T) {
	s, fs := scrubbed(t)
	ref := written(s)[1].Ref
	check(t, fs.Remove(ref.Path()))
	scrubRound(s)
	if !slices.Contains(s.store.Damaged(), ref) {
		t.Errorf("only %v await repair", s.store.Damaged())
	}
	if _, err := s.store.Blobs().ReadAll(ref); err != nil {
		t.Errorf("the open file, which may be the last copy, gives %v", err)
	}
}

func TestTheScrubberFindsASegmentThatWasReplacedWhileOpen(t *testing.T) {
	s, fs := scrubbed(t)
	ref := written(s)[1].Ref
	check(t, vfs.WriteFileAtomic(fs, ref.Path(), []byte("another file")))
	scrubRound(s)
	if !slices.Contains(s.store.Damaged(), ref) {
		t.Errorf("only %v await repair", s.store.Damaged())
	}
}

func TestTheScrubberFindsThatTheIndexWasDeleted(t *testing.T) {
	s, fs := scrubbed(t)
	for _, name := range must(fs.List("index")) {
		check(t, fs.Remove("index/"+name))
	}
	scrubRound(s)
	settle(t, s)
	if len(must(fs.List("index"))) == 0 {
		t.Error("the index was not written again")
	}
}

func TestTheScrubberRepairsTheNewestMarker(t *testing.T) {
	for name, damage := range map[string]func(vfs.FS, string) error{
		"deleted": vfs.FS.Remove,
		"corrupt": func(fs vfs.FS, path string) error { return vfs.WriteFileAtomic(fs, path, []byte("rot")) },
	} {
		s, fs := scrubbed(t)
		marker := must(checkpoint.Markers(fs))[0]
		check(t, damage(fs, marker.Path()))
		check(t, s.store.Scrubber().ScrubMarker())
		if _, err := marker.ReadCopy(fs); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
