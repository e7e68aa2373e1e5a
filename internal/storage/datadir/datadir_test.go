package datadir

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
	"github.com/ledgerlog/ledgerlog/internal/testing/memfs"
)

const cluster = `harbor "line"`

var firstBuild, nextBuild = vsr.Versions{Oldest: 1, Newest: 1}, vsr.Versions{Oldest: 1, Newest: 2}

// claim expects an error that contains want, or none if want is empty.
func claim(t *testing.T, disk vfs.FS, cluster string, slot vsr.Slot, want string) {
	t.Helper()
	lock, err := Claim(disk, cluster, slot, firstBuild, nil)
	if err == nil {
		_ = lock.Close()
	}
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Fatalf("got %v, want %q", err, want)
	}
}

func TestRefusals(t *testing.T) {
	disk := memfs.New()
	lock, err := Claim(disk, cluster, 2, firstBuild, nil)
	if err != nil {
		t.Fatal(err)
	}
	claim(t, disk, cluster, 2, "in use")
	_ = lock.Close()
	claim(t, disk, "other", 2, `not "other"`)
	claim(t, disk, cluster, 3, "belongs to slot 2, not slot 3")
	claim(t, disk, cluster, 2, "")

	newer := appendChecksum(fmt.Appendf(nil, "ledgerlog data directory\nformat %d\nwho knows what\n", Format+1))
	if err := vfs.WriteFileAtomic(disk, labelNames[1], newer); err != nil {
		t.Fatal(err)
	}
	claim(t, disk, cluster, 2, fmt.Sprintf("format version %d", Format+1))
}

func TestACorruptLabelNeitherLocksOutNorLetsIn(t *testing.T) {
	rng, disk := rand.New(rand.NewPCG(1, 0)), memfs.New()
	claim(t, disk, cluster, 2, "")
	for range 500 {
		disk.Corrupt(rng, nil)
		claim(t, disk, cluster, 3, "belongs to slot 2")
		claim(t, disk, cluster, 2, "")
	}
	for _, name := range labelNames {
		disk.Corrupt(rng, func(n string) bool { return n == name })
	}
	if _, err := Read(disk); !errors.Is(err, ErrNoLabel) {
		t.Fatalf("two corrupt labels gave %v", err)
	}
	claim(t, disk, cluster, 2, "")
}

func TestCrashWhileLabelling(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for calls := range 20 {
		disk := memfs.New()
		disk.FailAfter(calls, syscall.EIO)
		_, _ = Claim(disk, cluster, 2, firstBuild, nil)
		for range 20 {
			claim(t, disk.Crash(rng), cluster, 2, "")
		}
	}
}

// Once a newer build has claimed a directory whose version was raised, either copy of the label keeps an older build out.
func TestARaisedVersionNeverFalls(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for calls := range 20 {
		disk := memfs.New()
		claim(t, disk, cluster, 2, "")
		disk.FailAfter(calls, syscall.EIO)
		raised := RaiseVersion(disk, cluster, 2, 2) == nil
		disk = disk.Crash(rng)
		lock, err := Claim(disk, cluster, 2, nextBuild, nil)
		if err != nil {
			t.Fatal(err)
		}
		_ = lock.Close()
		want := ""
		if label, _ := Read(disk); raised || label.Version == 2 {
			want = vsr.ErrUnsupportedVersion.Error()
		}
		for _, name := range labelNames {
			damaged := disk.Clone()
			damaged.Corrupt(rng, func(n string) bool { return n == name })
			claim(t, damaged, cluster, 2, want)
		}
	}
}

func FuzzLabel(f *testing.F) {
	f.Add([]byte("ledgerlog data directory\nformat 1\ncluster \"c\"\nslot 2\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		_, _ = decodeLabel(text)
		if l, err := decodeLabel(appendChecksum(text)); err == nil && l.Format == Format {
			if again, err := decodeLabel(l.encode()); err != nil || again != l {
				t.Fatalf("%+v came back as %+v, %v", l, again, err)
			}
		}
	})
}
