package api

import "time"

// ShortenTimeouts sets how long a request's body may take to arrive, and how long a response may
// stay unread. It must be called before [Server.Serve].
func (s *Server) ShortenTimeouts(arrival, unread time.Duration) {
	s.bodyTimeout, s.unreadTimeout = arrival, unread
}
