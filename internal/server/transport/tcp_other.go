//go:build !linux

package transport

import "syscall"

// On other systems a connection keeps the host's congestion control, is not measured, and so
// never gets stripes.

func setCongestionControl(syscall.RawConn, string) error { return nil }
func congestionControl(syscall.RawConn) string           { return "" }
func (*socket) sample() (tcpSample, bool)                { return tcpSample{}, false }
func (*socket) limitUnsent(int)                          {}
func (*socket) awaitDrained() error                      { return nil }
