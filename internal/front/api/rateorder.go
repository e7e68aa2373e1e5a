package api

import (
	"sync"

	"github.com/ledgerlog/ledgerlog/internal/replica"
	"github.com/ledgerlog/ledgerlog/internal/server/pki"
)

// A rateOrder ties the limit on rebuilds to the certificate that set it. The limit is not in the
// log, so an operator who checks the settings after a leak would not find it.
type rateOrder struct {
	mu      sync.Mutex
	count   int    // of the orders so far
	release func() // stops watching the certificate of the latest order; may be nil
}

// orderRebuildRate limits rebuilds until the next order, or until the holder is revoked or loses its authority. The holder is nil for plain text.
func (s *Server) orderRebuildRate(holder *pki.Holder, bytesPerSecond int64) {
	order := &s.rateOrder
	order.mu.Lock()
	defer order.mu.Unlock()
	if order.release != nil {
		order.release()
	}
	order.count++
	s.backend.SetRebuildMaxRate(bytesPerSecond)
	if holder != nil {
		number := order.count
		order.release = s.options.Credentials.GuardHolder(*holder, func(error) { go s.cancelRateOrder(number) })
	}
}

func (s *Server) cancelRateOrder(number int) {
	order := &s.rateOrder
	order.mu.Lock()
	defer order.mu.Unlock()
	if number == order.count {
		s.backend.SetRebuildMaxRate(replica.ConfiguredRate)
		s.options.Logger.Info("the rebuild's maximum rate is the configured one again, because the certificate that changed it is revoked, or has lost its authority")
	}
}
