package statemachine

import "sync"

// A readCombiner is flat combining for the readers of the state. A read that arrives while a group is being executed is
// left with execution, which runs the read at the group's end. Such a reader waits no longer than it would for the lock.
//
// If that reader took the lock, the next group would sleep until the reader's thread had been woken and had finished.
// On a busy machine that was 5 to 15% of execution's time: see journal/execution-does-not-sleep.md.
type readCombiner struct {
	mu        sync.Mutex
	accepting bool // execution holds the lock, and has yet to take the reads
	reads     []*combinedRead
	spare     []*combinedRead // execution's alone
}

type combinedRead struct {
	read func()
	done sync.WaitGroup
}

// readState calls read while the state does not change, perhaps on another goroutine. read must be short, and must not wait.
func (m *Machine) readState(read func()) {
	if combined := m.combiner.add(read); combined != nil {
		combined.done.Wait()
		return
	}
	m.executing.RLock()
	defer m.executing.RUnlock()
	read()
}

// add returns nil unless execution will run the read.
func (c *readCombiner) add(read func()) *combinedRead {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.accepting {
		return nil
	}
	combined := &combinedRead{read: read}
	combined.done.Add(1)
	c.reads = append(c.reads, combined)
	return combined
}

// accept begins to take reads. The caller holds [Machine.executing] until it has called run.
func (c *readCombiner) accept() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.accepting = true
}

// run runs the reads that have arrived since accept. The state must be as the latest snapshot describes it.
func (c *readCombiner) run() {
	c.mu.Lock()
	reads := c.reads
	c.accepting, c.reads = false, c.spare
	c.mu.Unlock()
	for _, combined := range reads {
		combined.read()
		combined.done.Done()
	}
	clear(reads)
	c.spare = reads[:0]
}
