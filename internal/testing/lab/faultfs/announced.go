//go:build linux

package faultfs

import (
	"sync"
	"time"
)

// announcements is a ring of the latest calls of WillRead. It stands for the page cache of a disk with a [Condition.ReadDelay].
type announcements struct {
	mutex sync.Mutex
	ring  [512]announcement
	next  int
}

type announcement struct {
	name      string
	from, end int64
	at        time.Time
}

func (a *announcements) add(name string, offset int64, length int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.ring[a.next] = announcement{name, offset, offset + int64(length), time.Now()}
	a.next = (a.next + 1) % len(a.ring)
}

// age returns how long ago a read was first announced, or zero if it was not.
func (a *announcements) age(name string, offset int64, length int) (age time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for i := range a.ring {
		if each := &a.ring[i]; each.from <= offset && offset+int64(length) <= each.end && each.name == name {
			age = max(age, time.Since(each.at))
		}
	}
	return age
}
