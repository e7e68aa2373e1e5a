package recording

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
	// MaxReplicas is the largest cluster that can be recorded.
	MaxReplicas = 16
)

// An EventKind is the start or the end of a fault.
type EventKind string

// The checker reports a violation if the cluster answers during an outage, so a recorded fault must
// never last longer than the real fault. Down, Wiped and Cut are therefore stamped after they take
// effect, and Up and Joined before they take effect.
const (
	Down  EventKind = "down"  // killed or paused
	Up    EventKind = "up"    // started or woken
	Wiped EventKind = "wiped" // its disk is blank; it is down until it is Up

	// An Impaired replica may or may not work until it is Restored: its disk is slow or full, for
	// example. The checker then allows a stall.
	Impaired EventKind = "impaired"
	// A Twinned slot has a second process, and counts as Impaired. The second process may be a voter
	// while the sampled process is still recovering.
	Twinned  EventKind = "twinned"
	Restored EventKind = "mended"

	// A Limited replica has a disk small enough to fill, until the disk is Enlarged. The checker then
	// allows writes to be refused for lack of space, but does not allow a stall.
	Limited  EventKind = "limited"
	Enlarged EventKind = "enlarged"

	// A Slowed replica has a thin or distant link, or loses large packets, until it is Quickened. The
	// checker then expects no quorum with that replica to carry the load, but does not allow a stall.
	Slowed    EventKind = "slowed"
	Quickened EventKind = "quickened"

	Cut    EventKind = "cut" // nothing that Slot sends reaches Peer
	Joined EventKind = "joined"

	ClockSet EventKind = "clock" // from now on Slot's wall clock is wrong by at most Offset
	// ClockStepped says that the journal's own machine has had its time of day stepped, as after a pause
	// of a virtual machine. From now on that time is ahead of [Now] by Offset. The journal records this by itself.
	ClockStepped EventKind = "clock stepped"
)

// An Event is a fault that was injected into the cluster, or the end of a fault. Before the first
// event, all replicas are up and all links work.
type Event struct {
	Time int64     `json:"time"`
	Kind EventKind `json:"kind"`
	Slot int       `json:"slot"`
	Peer int       `json:"peer,omitempty"`
	// Offset is how far a clock is ahead, or behind if negative.
	Offset time.Duration `json:"offset_ns,omitempty"`
}

// A Sample is the status that a replica reported at some moment between Sent and Done.
type Sample struct {
	Sent         int64  `json:"sent"`
	Done         int64  `json:"done"`
	Slot         int    `json:"slot"`
	Incarnation  string `json:"incarnation"`
	Process      string `json:"process,omitempty"` // tells a slot's processes apart, if the recorder started them
	Voter        bool   `json:"voter,omitempty"`   // it has a seat, as a member or as a standby
	Primary      bool   `json:"primary,omitempty"`
	Available    bool   `json:"available,omitempty"`     // what status says of the cluster, by this replica's report alone
	Spare        int    `json:"spare,omitempty"`         // how many more replicas may fail, by the same report
	FailedWrites int64  `json:"failed_writes,omitempty"` // refused or left unanswered, since the process started
	View         uint64 `json:"view"`
	Applied      uint64 `json:"applied"` // the last entry executed
	Hash         string `json:"hash"`    // of the state after that entry
	// Members are the members in the replica's log. Outgoing are those before a change that is pending.
	Members  Slots `json:"members,omitempty"`
	Outgoing Slots `json:"outgoing,omitempty"`
}

// Slots is a set of slots, with one bit for each.
type Slots uint16

// SlotsOf returns the set of the given slots.
func SlotsOf(slots []int) (set Slots) {
	for _, slot := range slots {
		set |= 1 << slot
	}
	return set
}

type journalLine struct {
	Machine string  `json:"machine,omitempty"`
	Event   *Event  `json:"event,omitempty"`
	Sample  *Sample `json:"sample,omitempty"`
}

// A Journal records injected faults and the replicas' status, which the checks of P3, P4 and P5 need.
// It is safe for concurrent use.
type Journal struct {
	mutex sync.Mutex
	file  *os.File
	out   *bufio.Writer // remembers its first error, for Close

	wallOffset    func() time.Duration // measures how far the time of day is ahead of [Now]
	notedOffset   time.Duration        // the last such offset that has been recorded
	lastCheckedAt int64                // when it was last measured
}

// Create starts a recording in dir, which must not already hold a recording.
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
	if err := writeMeta(dir, meta); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	j := &Journal{file: file, out: bufio.NewWriter(file), wallOffset: wallOffset, lastCheckedAt: Now()}
	j.write(journalLine{Machine: machine()})
	return j, nil
}

func createNew(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if errors.Is(err, fs.ErrExist) {
		err = fmt.Errorf("%s exists; put each recording in a new directory", path)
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
	j.noteClockStep()
}

// noteClockStep records a step of the time of day, at the earliest moment at which it can have happened.
func (j *Journal) noteClockStep() {
	const leastStep = time.Second // a smaller one is within the checker's tolerance
	now := Now()
	if offset := j.wallOffset(); (offset - j.notedOffset).Abs() >= leastStep {
		j.notedOffset = offset
		_ = json.NewEncoder(j.out).Encode(journalLine{Event: &Event{Time: j.lastCheckedAt, Kind: ClockStepped, Offset: offset}})
	}
	j.lastCheckedAt = now
}

// Close reports whether everything was written.
func (j *Journal) Close() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.noteClockStep()
	return errors.Join(j.out.Flush(), j.file.Close())
}

// JournalContents is a journal that has been read back. Events and Samples are sorted by time.
type JournalContents struct {
	Machine string // whose clock stamped the events and samples
	Events  []Event
	Samples []Sample
	// ClockSteps are the events of kind ClockStepped. They are not among Events, because they are no fault, and excuse no stall.
	ClockSteps []Event
}

func readJournal(in io.Reader, replicas int) (JournalContents, error) {
	var c JournalContents
	slot := func(n int) bool { return n >= 0 && n < replicas }
	kinds := []EventKind{Down, Up, Wiped, Impaired, Twinned, Restored, Limited, Enlarged, Slowed, Quickened, Cut, Joined, ClockSet}
	validEvent := func(e *Event) bool { return slot(e.Slot) && slot(e.Peer) && slices.Contains(kinds, e.Kind) }
	for decoder := json.NewDecoder(in); decoder.More(); {
		var line journalLine
		if err := decoder.Decode(&line); err != nil {
			return c, fmt.Errorf("%s: %w", journalFile, err)
		}
		switch e, s := line.Event, line.Sample; {
		case e != nil && e.Kind == ClockStepped:
			c.ClockSteps = append(c.ClockSteps, *e)
		case e != nil && validEvent(e):
			c.Events = append(c.Events, *e)
		case s != nil && slot(s.Slot):
			c.Samples = append(c.Samples, *s)
		case e == nil && s == nil:
			c.Machine = line.Machine
		default:
			return c, fmt.Errorf("%s: unknown slot or kind of event before byte %d", journalFile, decoder.InputOffset())
		}
	}
	slices.SortStableFunc(c.Events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	slices.SortStableFunc(c.Samples, func(a, b Sample) int { return cmp.Compare(a.Sent, b.Sent) })
	return c, nil
}
