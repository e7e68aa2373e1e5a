package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	journalFile = "journal.jsonl"
	maxReplicas = 16
)

// An EventKind is the start or the end of a fault.
type EventKind string

// The checker blames the cluster for what it did during a fault, so Down, Wiped
// and Cut are stamped after they took effect, and Up and Joined before.
const (
	Down  EventKind = "down"  // killed or paused
	Up    EventKind = "up"    // started or woken
	Wiped EventKind = "wiped" // its disk is blank; it is down until it is Up

	// An Impaired replica may be of no use until it is Mended, but nothing is
	// certain: its disk is slow or full, say. That excuses a stall.
	Impaired EventKind = "impaired"
	// Twinned is Impaired by a second process on the slot, which may be a voter
	// while the one that is sampled is still recovering.
	Twinned EventKind = "twinned"
	Mended  EventKind = "mended"

	// A Limited replica's disk is so small that it may fill, until it is Enlarged. That
	// excuses refusing writes for want of space, but it does not excuse a stall.
	Limited  EventKind = "limited"
	Enlarged EventKind = "enlarged"

	Cut    EventKind = "cut" // nothing that Slot sends reaches Peer
	Joined EventKind = "joined"

	ClockSet EventKind = "clock" // from now on Slot's wall clock is wrong by at most Offset
)

// An Event is something done to the cluster. At first all replicas are up and joined.
type Event struct {
	Time int64     `json:"time"`
	Kind EventKind `json:"kind"`
	Slot int       `json:"slot"`
	Peer int       `json:"peer,omitempty"`
	// Offset is how far a clock is ahead, or behind if negative.
	Offset time.Duration `json:"offset_ns,omitempty"`
}

// A Sample is what a replica said of itself at some moment between Sent and Done.
type Sample struct {
	Sent        int64  `json:"sent"`
	Done        int64  `json:"done"`
	Slot        int    `json:"slot"`
	Incarnation string `json:"incarnation"`
	Voter       bool   `json:"voter,omitempty"`
	Primary     bool   `json:"primary,omitempty"`
	View        uint64 `json:"view"`
	Applied     uint64 `json:"applied"` // the last entry executed
	Hash        string `json:"hash"`    // of the state after that entry
}

type journalLine struct {
	Machine string  `json:"machine,omitempty"`
	Event   *Event  `json:"event,omitempty"`
	Sample  *Sample `json:"sample,omitempty"`
}

// A Journal records faults and replicas' own accounts, on which the checks of
// P3, P4 and P5 rest. It is safe for concurrent use.
type Journal struct {
	mutex sync.Mutex
	file  *os.File
	out   *bufio.Writer // remembers its first error, for Close
}

// Create starts a history in dir, which must not hold one.
func Create(dir string, meta Meta) (*Journal, error) {
	if err := meta.validate(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := createNew(filepath.Join(dir, journalFile))
	if err != nil {
		return nil, err
	}
	data, err := json.MarshalIndent(meta, "", "  ")
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, metaFile), append(data, '\n'), 0o644)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	j := &Journal{file: file, out: bufio.NewWriter(file)}
	j.write(journalLine{Machine: machine()})
	return j, nil
}

func createNew(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if errors.Is(err, fs.ErrExist) {
		err = fmt.Errorf("%s exists; record each history in a new directory", path)
	}
	return file, err
}

// Event records e.
func (j *Journal) Event(e Event) { j.write(journalLine{Event: &e}) }

// Sample records s.
func (j *Journal) Sample(s Sample) { j.write(journalLine{Sample: &s}) }

func (j *Journal) write(line journalLine) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	_ = json.NewEncoder(j.out).Encode(line) // Close reports the error
}

// Close reports whether everything was written.
func (j *Journal) Close() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return errors.Join(j.out.Flush(), j.file.Close())
}

// A chronicle is a journal read back, in order of time.
type chronicle struct {
	machine string
	events  []Event
	samples []Sample
}

func readJournal(in io.Reader, replicas int) (chronicle, error) {
	var c chronicle
	slot := func(n int) bool { return n >= 0 && n < replicas }
	kinds := []EventKind{Down, Up, Wiped, Impaired, Twinned, Mended, Limited, Enlarged, Cut, Joined, ClockSet}
	for decoder := json.NewDecoder(in); decoder.More(); {
		var line journalLine
		if err := decoder.Decode(&line); err != nil {
			return c, fmt.Errorf("%s: %w", journalFile, err)
		}
		switch e, s := line.Event, line.Sample; {
		case e != nil && slot(e.Slot) && slot(e.Peer) && slices.Contains(kinds, e.Kind):
			c.events = append(c.events, *e)
		case s != nil && slot(s.Slot):
			c.samples = append(c.samples, *s)
		case e == nil && s == nil:
			c.machine = line.Machine
		default:
			return c, fmt.Errorf("%s: unknown slot or kind of event before byte %d", journalFile, decoder.InputOffset())
		}
	}
	slices.SortStableFunc(c.events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	slices.SortStableFunc(c.samples, func(a, b Sample) int { return cmp.Compare(a.Sent, b.Sent) })
	return c, nil
}
