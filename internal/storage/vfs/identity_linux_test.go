package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAnIdentitySurvivesARenameAndNoCopy(t *testing.T) {
	disk, err := OS(t.TempDir())
	if err == nil {
		err = WriteFileAtomic(disk, "first", nil)
	}
	original, identifyErr := disk.Identify("first")
	if err := errors.Join(err, identifyErr); err != nil {
		t.Fatal(err)
	} else if original.Born == 0 {
		t.Skip("this file system shows no birth times")
	}
	time.Sleep(20 * time.Millisecond) // birth times advance with the kernel's tick
	if err := errors.Join(disk.Rename("first", "second"), WriteFileAtomic(disk, "first", nil)); err != nil {
		t.Fatal(err)
	}
	renamed, _ := disk.Identify("second")
	copied, _ := disk.Identify("first")
	if renamed != original || copied.Born <= original.Born {
		t.Errorf("the original was %v, and is %v; the copy is %v", original, renamed, copied)
	}
	if _, err := disk.Identify("third"); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a missing file gives %v", err)
	}
}

func TestAVolumeIsKnownByItsSerialAndNotByItsNumbers(t *testing.T) {
	sys := t.TempDir()
	for name, text := range map[string]string{
		"vda/serial": "disk-1", "vda/vda1/partition": "1", "nvme3n1/device/serial": "disk-1   \n",
		"vdb/serial": "disk-2", "vdc/serial": "", "dm-0/dev": "253:0",
	} {
		path := filepath.Join(sys, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Symlink("vda/vda1", filepath.Join(sys, "254:1")); err != nil {
		t.Fatal(err)
	}
	serial := func(device string) uint64 { return volumeSerial(filepath.Join(sys, device)) }
	if first := serial("vda"); first == 0 || serial("254:1") != first || serial("nvme3n1") != first || serial("vdb") == first {
		t.Errorf("one disk gives %x, %x and %x, and another %x", first, serial("254:1"), serial("nvme3n1"), serial("vdb"))
	}
	if serial("vdc") != 0 || serial("dm-0") != 0 || serial("0:31") != 0 {
		t.Error("a device without a serial number has one")
	}
}
