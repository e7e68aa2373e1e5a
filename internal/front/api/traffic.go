package api

import (
	"maps"
	"sync"
	"sync/atomic"
)

const (
	// maxCountedNames bounds the series that certificates add to the metrics. Later names are counted together.
	maxCountedNames = 1000
	otherNames      = "(others)"
)

// Traffic counts what the holders of one certificate name have asked of this replica, directly or through fronts.
// It includes retries, and leaves out what was refused before it was decoded.
type Traffic struct {
	Operations atomic.Int64
	Reads      atomic.Int64 // ids of balances, look-ups and holds
}

// trafficByName is a copy-on-write map, so that counting a call takes no lock.
type trafficByName struct {
	mu     sync.Mutex // held while a name is added
	byName atomic.Pointer[map[string]*Traffic]
}

// Traffic returns the counters of each name. Plain text has the empty name. The caller must not change the map.
func (s *Server) Traffic() map[string]*Traffic { return s.quota.traffic.all() }

func (t *trafficByName) all() map[string]*Traffic {
	if all := t.byName.Load(); all != nil {
		return *all
	}
	return nil
}

func (t *trafficByName) of(name string) *Traffic {
	all := t.all()
	if counted := all[name]; counted != nil {
		return counted
	}
	if len(all) > maxCountedNames {
		return all[otherNames]
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	all = t.all()
	if all[name] == nil && len(all) >= maxCountedNames {
		name = otherNames
	}
	if all[name] == nil {
		grown := map[string]*Traffic{name: {}}
		maps.Copy(grown, all)
		t.byName.Store(&grown)
	}
	return t.all()[name]
}
