package api

// A Usage says how much of one of the client port's resources is in use.
type Usage struct {
	Resource    string
	Used, Limit int
}

// Usage describes each resource that tenants share.
func (s *Server) Usage() []Usage {
	connections := s.connections.admittedCount()
	q := s.quota
	q.usageMu.Lock()
	defer q.usageMu.Unlock()
	return []Usage{
		{"connections", connections, s.connections.limit},
		{"memory_bytes", q.bytes.Total(), int(q.limit)},
		{"log_read_calls", q.inUse[logReadCall].Total(), maxLogReaders},
		{"page_reads", q.inUse[pageRead].Total(), maxLogReaders},
	}
}
