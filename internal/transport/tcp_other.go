//go:build !linux

package transport

import "syscall"

// Only Linux lets a process choose the congestion control.
func setCongestionControl(syscall.RawConn, string) error { return nil }
