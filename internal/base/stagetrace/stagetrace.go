// Package stagetrace is an event tracer for the stages of a write. Each process appends events to a file of its own,
// on the machine's wall clock, and the fault lab joins those files by position and by entry.
//
// Every hook must be inside `if stagetrace.On`, so that it costs nothing in an ordinary build.
package stagetrace

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// DirVariable names the environment variable that has the directory for traces. Without it, nothing is recorded.
const DirVariable = "LEDGERLOG_TRACE"

// A Kind says what an event means, and which of its fields are set.
type Kind int64

// The kinds of event.
const (
	// These say that a replica has reached Entry.
	Appended Kind = iota
	Durable
	Committed
	Applied

	Call    // the load's write at Position was due at Began, and sent at Sent
	Batch   // a client wrote a request at Began, whose first operation got Position
	Request // that request arrived at Began; its Count operations are in Entry, from Position on
	Job     // a job ran on Lane since Began
	Turn    // a long turn of the replica's loop ran since Began
)

// An Event is something that ended at one time. Times are in Unix nanoseconds.
type Event struct {
	Kind            Kind
	At, Began, Sent int64
	Entry, Position uint64
	Count, Lane     int32
}

// Generator is the slot of a process that is no replica.
const Generator = -1

// LongWork is how long a turn must be to be recorded, and a job to count as a suspect.
const LongWork = 300 * time.Microsecond

// flushInterval bounds what the trace of a killed process lacks.
const flushInterval = 100 * time.Millisecond

var trace struct {
	mutex   sync.Mutex
	open    bool
	events  []Event // that are not in the file yet
	reached [Applied + 1]uint64
}

// Open begins this process's trace, if the environment asks for one.
func Open(slot int) {
	dir := os.Getenv(DirVariable)
	trace.mutex.Lock()
	defer trace.mutex.Unlock()
	if dir == "" || trace.open {
		return
	}
	trace.open = true
	go func() {
		err := flushForever(filepath.Join(dir, fmt.Sprintf("%d.%d", slot, os.Getpid())))
		slog.Error("the trace has ended", "error", err)
		trace.mutex.Lock()
		defer trace.mutex.Unlock()
		trace.open = false
	}()
}

func flushForever(path string) error {
	file, err := os.Create(path)
	for spare := []Event(nil); err == nil; {
		time.Sleep(flushInterval)
		trace.mutex.Lock()
		spare, trace.events = trace.events, spare[:0]
		trace.mutex.Unlock()
		err = binary.Write(file, binary.LittleEndian, spare)
	}
	return err
}

// Now reads the trace's clock.
func Now() int64 { return time.Now().UnixNano() }

// Ago returns an earlier time on the trace's clock.
func Ago(d time.Duration) int64 { return Now() - int64(d) }

// Put records an event. An event without a time ends now.
func Put(e Event) {
	if e.At == 0 {
		e.At = Now()
	}
	trace.mutex.Lock()
	defer trace.mutex.Unlock()
	if trace.open {
		trace.events = append(trace.events, e)
	}
}

// Reach records those of a replica's indexes that have risen. Only the replica's loop may call it.
func Reach(appended, durable, committed, applied uint64) {
	for kind, entry := range [...]uint64{appended, durable, committed, applied} {
		if entry > trace.reached[kind] {
			trace.reached[kind] = entry
			Put(Event{Kind: Kind(kind), Entry: entry})
		}
	}
}

// EndTurn records a turn of the loop, if it was long.
func EndTurn(began int64) {
	if Now()-began >= int64(LongWork) {
		Put(Event{Kind: Turn, Began: began})
	}
}

// A Process is one process's trace.
type Process struct {
	Slot   int
	Events []Event
}

// Read returns the traces in a directory.
func Read(dir string) (processes []Process, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		var p Process
		if _, err := fmt.Sscanf(entry.Name(), "%d.", &p.Slot); err != nil {
			return nil, fmt.Errorf("%s is not a trace", entry.Name())
		}
		data, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if err != nil {
			return nil, err
		}
		p.Events = make([]Event, len(data)/binary.Size(Event{})) // a killed process may leave a part of an event
		if err := binary.Read(bytes.NewReader(data), binary.LittleEndian, p.Events); err != nil {
			return nil, err
		}
		processes = append(processes, p)
	}
	return processes, nil
}
