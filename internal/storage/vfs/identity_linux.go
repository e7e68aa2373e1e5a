package vfs

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc64"
	"os"

	"golang.org/x/sys/unix"
)

const statxFields = unix.STATX_BTIME | unix.STATX_NLINK | unix.STATX_TYPE

func (fs osFS) Identify(name string) (id Identity, err error) {
	var info unix.Statx_t
	err = uninterrupted(func() error { return unix.Statx(unix.AT_FDCWD, fs.path(name), 0, statxFields, &info) })
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) { // an old kernel, or a container's filter
		return id, nil
	} else if err != nil {
		return id, &os.PathError{Op: "statx", Path: fs.path(name), Err: err}
	}
	if info.Mask&unix.STATX_BTIME != 0 {
		id.Born = info.Btime.Sec*1e9 + int64(info.Btime.Nsec)
	}
	id.Linked = info.Nlink > 1 && info.Mode&unix.S_IFMT == unix.S_IFREG
	device := unix.Mkdev(info.Dev_major, info.Dev_minor)
	volume, known := fs.volumes.Load(device)
	if !known {
		volume = volumeSerial(fmt.Sprintf("/sys/dev/block/%d:%d", info.Dev_major, info.Dev_minor))
		fs.volumes.Store(device, volume)
	}
	id.Volume = volume.(uint64)
	return id, nil
}

// volumeSerial returns a hash of the serial number of the disk that has a directory in sysfs, or whose partition
// has. Only virtio and NVMe disks show one there. It returns zero for any other device.
//
// A device's numbers, its name and its WWID are left out, because a reboot or a new kernel can change those.
func volumeSerial(device string) uint64 {
	if _, err := os.Stat(device + "/partition"); err == nil {
		device += "/.." // the kernel follows the link first, which filepath.Join would not
	}
	for _, name := range [...]string{"/serial", "/device/serial"} {
		text, _ := os.ReadFile(device + name) // a disk that shows no serial has no such file, or an empty one
		if serial := bytes.TrimSpace(text); len(serial) > 0 {
			return crc64.Checksum(serial, crc64.MakeTable(crc64.ECMA))
		}
	}
	return 0
}
