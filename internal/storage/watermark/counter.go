package watermark

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/storage/vfs"
)

// A counter is a rollback detector for the watermark's own file. It is an empty file beside that one,
// and its name ends in the latest version. A backup that is written over the files in place restores
// their contents, but neither takes a name back nor restores a birth time:
//
//   - A restore that deletes nothing leaves the counter ahead of the record.
//   - A restore that deletes the counter makes an older one anew, with another birth time than the record names.
//
// The counter is renamed only after its version is durable, so no crash puts it ahead of the record.
// A counter only adds safety: one that is missing proves nothing, and one that cannot be written fails no store.
type counter struct {
	version uint64 // in its name; zero until a record names the counter
	births
}

// births tie a record to two files. Both are zero if there is no counter, or the file system shows no birth times.
type births struct{ file, counter int64 }

func (f *File) counterName(version uint64) string {
	return fmt.Sprintf("%s.version-%d", f.name, version)
}

// listCounters returns the versions in the names of the counters.
func (f *File) listCounters() (versions []uint64, _ error) {
	names, err := f.fs.List(".")
	for _, name := range names {
		suffix, ours := strings.CutPrefix(name, f.name+".version-")
		if version, err := strconv.ParseUint(suffix, 10, 64); ours && err == nil {
			versions = append(versions, version)
		}
	}
	return versions, err
}

// findCounter adopts the counter that a record names, or finds that the record has been put back.
// The file has held no later version than newest, unless it was overwritten.
func (f *File) findCounter(named births, newest uint64) {
	if id, err := f.fs.Identify(f.name); err != nil || named.counter == 0 || id.Born != named.file {
		return // a copy of a watermark is as true as its original
	}
	versions, _ := f.listCounters()
	var recreated bool
	for _, version := range versions {
		id, err := f.fs.Identify(f.counterName(version))
		if err != nil {
			return
		}
		if id.Born == named.counter {
			f.overwritten = version > newest
			if version <= f.version {
				f.counter = counter{version, named}
			}
			return
		}
		recreated = recreated || version > 0
	}
	f.overwritten = recreated
}

// Overwritten reports whether [Open] has found an earlier version of the file, written over a later one in place.
// The data directory has then probably been restored in the same way, which leaves no trace there.
func (f *File) Overwritten() bool { return f.overwritten }

// replaceCounters durably makes a new counter the only one. It returns the zero counter if it cannot.
func (f *File) replaceCounters() counter {
	versions, err := f.listCounters()
	for _, version := range versions {
		err = errors.Join(err, f.fs.Remove(f.counterName(version)))
	}
	if err != nil {
		return counter{}
	}
	empty, err := f.fs.Create(f.counterName(0), vfs.Cached)
	if err != nil {
		return counter{}
	}
	fileID, fileErr := f.fs.Identify(f.name)
	counterID, counterErr := f.fs.Identify(f.counterName(0))
	if errors.Join(empty.Close(), fileErr, counterErr, f.fs.SyncDir(".")) != nil {
		return counter{}
	}
	return counter{births: births{fileID.Born, counterID.Born}}
}

// advanceCounter follows a store. After a failure, the next store makes a new counter.
func (f *File) advanceCounter() {
	if f.counter.births == (births{}) {
		return
	}
	err := f.fs.Rename(f.counterName(f.counter.version), f.counterName(f.version))
	f.counter.version = f.version
	if err != nil || f.fs.SyncDir(".") != nil {
		f.counter = counter{}
	}
}
