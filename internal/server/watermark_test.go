package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

func TestTheColdStartWaitTakesEffectOnlyOnceItsRiskIsAccepted(t *testing.T) {
	var logged strings.Builder
	o := Options{Config: new(config.Cluster), Logger: slog.New(slog.NewTextHandler(&logged, nil))}
	o.Config.Protocol.ColdStartWait.Limit = time.Minute
	if wait := o.coldStartWait(); wait != 0 || !strings.Contains(logged.String(), "--allow-old-disks") {
		t.Errorf("without consent the wait is %v, and the log says %q", wait, &logged)
	}
	o.AllowOldDisks = true
	if wait := o.coldStartWait(); wait != time.Minute {
		t.Errorf("with consent the wait is %v", wait)
	}
}
