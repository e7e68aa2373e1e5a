package balancer

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerlog/ledgerlog/client/internal/flowcontrol"
)

// maxSpares bounds the spares that a process keeps open because its clients are busy,
// since a process may be short of file descriptors.
const maxSpares = 256

// Shared is the state that all the balancers in a process have in common: the limits on dials
// and on spares, and each replica's backlog. It is safe for concurrent use.
type Shared struct {
	spares *semaphore.Weighted // each busy client holds one unit

	mu    sync.Mutex
	hosts map[string]*host // by address
}

// A host is what the balancers in a process share about one address.
type host struct {
	dials        [linkStates]*dialQueue     // by the reason for the dial
	backlog      flowcontrol.Backlog        // over all verbs
	verbBacklogs [Verbs]flowcontrol.Backlog // for each verb, so that slow look-ups hold back no writes
}

// NewShared returns the state for a process that has no balancer yet.
func NewShared() *Shared {
	return &Shared{spares: semaphore.NewWeighted(maxSpares), hosts: map[string]*host{}}
}

// newReplicas returns one balancer's records of these addresses.
func (s *Shared) newReplicas(addresses []string) []*replica {
	s.mu.Lock()
	defer s.mu.Unlock()
	replicas := make([]*replica, len(addresses))
	for i, address := range addresses {
		if s.hosts[address] == nil {
			s.hosts[address] = &host{dials: newDialQueues()}
		}
		replicas[i] = &replica{address: address, host: s.hosts[address], roundTrip: unmeasured}
	}
	return replicas
}
