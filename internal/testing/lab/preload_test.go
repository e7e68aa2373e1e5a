//go:build linux

package lab

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/execution/statemachine"
	"github.com/ledgerlog/ledgerlog/internal/load"
)

func BenchmarkPreload(b *testing.B) {
	r := preloadSpec{Shape: load.Harborline().Shape, Slots: 5, Bytes: 1e9, Settings: statemachine.DefaultSettings()}
	for b.Loop() {
		p, err := r.make(b.Context(), b.TempDir())
		if err != nil {
			b.Fatal(err)
		}
		b.SetBytes(p.SegmentBytes)
	}
}

// Two runs that start together share the cache. One must not delete the entry that the other has just made.
func TestTrimmingTheCacheSparesANewEntry(t *testing.T) {
	entry := filepath.Join(t.TempDir(), "new")
	if err := os.Mkdir(entry, 0o755); err != nil {
		t.Fatal(err)
	}
	trimCache(filepath.Dir(entry), cacheBytes)
	if _, err := os.Stat(entry); err != nil {
		t.Error(err)
	}
}

// The fingerprint is part of a preload's key in the cache.
func TestTwoPreloadsHaveOneFingerprint(t *testing.T) {
	first, err := formatFingerprint(t.Context(), t.TempDir()+"/first")
	if err != nil {
		t.Fatal(err)
	}
	if second, err := formatFingerprint(t.Context(), t.TempDir()+"/second"); err != nil || second != first {
		t.Errorf("got %s, and then %s, %v", first, second, err)
	}
}
