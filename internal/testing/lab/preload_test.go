//go:build linux

package lab

import (
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/load"
	"github.com/ledgerlog/ledgerlog/internal/statemachine"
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
