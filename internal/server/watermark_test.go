package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

func TestAWatermarkMustNotGoBackWithTheData(t *testing.T) {
	root := t.TempDir()
	data := filepath.Join(root, "data")
	if err := os.Mkdir(data, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink(data, filepath.Join(root, "link")); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		path                        string
		oneDevice, vouches, refused bool
	}{
		{path: "marks/0"},
		{path: "marks/0", oneDevice: true, vouches: true},
		{path: "data.watermark", oneDevice: true, vouches: true},
		{path: "data/mark", oneDevice: true, refused: true},
		{path: "link/below/mark", oneDevice: true, refused: true},
		{path: "marks", oneDevice: true, refused: true},
	} {
		o := Options{
			Config: new(config.Cluster), Logger: slog.New(slog.DiscardHandler),
			Dir: data, Watermark: filepath.Join(root, c.path), WatermarkOnDataDevice: c.oneDevice,
		}
		if place, err := o.watermarkPlace(); place.vouches != c.vouches || (place.dir == nil) != c.refused || (err != nil) != c.refused {
			t.Errorf("%+v: got %v, %v", c, place, err)
		}
	}
}

func TestABareQuorumGoesOnOnlyWithBothAWaitAndConsent(t *testing.T) {
	for _, c := range []struct {
		set           config.Wait
		consent, bare bool
		wait          time.Duration
	}{
		{wait: 5 * time.Minute},
		{consent: true, wait: 5 * time.Minute},
		{set: config.Wait{Limit: time.Minute}, wait: time.Minute},
		{set: config.Wait{Limit: time.Minute}, consent: true, wait: time.Minute, bare: true},
		{set: config.Wait{Forever: true}, consent: true, wait: vsr.Forever},
	} {
		o := Options{Config: new(config.Cluster), AllowOldDisks: c.consent}
		o.Config.Protocol.ColdStartWait = c.set
		var got vsr.Tuning
		got.ColdStart, got.BareQuorum = o.coldStart()
		got = got.WithDefaults()
		if got.ColdStart != c.wait || got.BareQuorum != c.bare {
			t.Errorf("%+v: the wait is %v, and a bare quorum goes on: %v", c, got.ColdStart, got.BareQuorum)
		}
	}
}
