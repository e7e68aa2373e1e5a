package server

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/config"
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
		path                     string
		oneDevice, kept, refused bool
	}{
		{path: "marks/0"},
		{path: "marks/0", oneDevice: true, kept: true},
		{path: "data.watermark", oneDevice: true, kept: true},
		{path: "data/mark", oneDevice: true, refused: true},
		{path: "link/below/mark", oneDevice: true, refused: true},
		{path: "marks", oneDevice: true, refused: true},
	} {
		o := Options{
			Config: new(config.Cluster), Logger: slog.New(slog.DiscardHandler),
			Dir: data, Watermark: filepath.Join(root, c.path), WatermarkOnDataDevice: c.oneDevice,
		}
		if dir, _, err := o.watermarkPlace(); (dir != nil) != c.kept || (err != nil) != c.refused {
			t.Errorf("%+v: got %v, %v", c, dir, err)
		}
	}
}
