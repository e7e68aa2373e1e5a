package datadir

import (
	"path"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A disk from before cluster version 5 may be unable to tell whether a peer's checkpoint continues its log.
// It then sets its state aside as a precaution, but keeps its log where it is, so that the disk forgets nothing.
const keepingSuffix = ".keeping"

// BeginKeeping is like [BeginSetAside], for [FinishKeeping].
func BeginKeeping(disk vfs.FS, reason string) error {
	return markSubdirectory(disk, keepingSuffix, reason)
}

// FinishKeeping is like [FinishSetAside], but it copies the log, apart from one file, and does not move it.
// The log must have been told to do without the checkpoints. If it has not, FinishKeeping only cancels the marker.
func FinishKeeping(disk vfs.FS, logIsReady bool, omitted string) (dir string, err error) {
	dir, err = markedSubdirectory(disk, keepingSuffix)
	if dir == "" || err != nil {
		return "", err
	}
	if !logIsReady {
		return "", disk.Remove(dir + keepingSuffix)
	}
	if err := copyLog(disk, dir, omitted); err != nil {
		return "", err
	}
	return dir, moveData(disk, dir, keepingSuffix, dataNames[1:])
}

func copyLog(disk vfs.FS, dir, omitted string) error {
	names, err := disk.List(logName)
	if err != nil {
		return err
	}
	if err := disk.MkdirAll(path.Join(dir, logName)); err != nil {
		return err
	}
	for _, name := range names {
		name = path.Join(logName, name)
		if strings.HasPrefix(name, omitted) {
			continue
		}
		contents, err := vfs.ReadFile(disk, name)
		if err != nil {
			return err
		}
		if err := vfs.WriteFileAtomic(disk, path.Join(dir, name), contents); err != nil {
			return err
		}
	}
	return nil
}
