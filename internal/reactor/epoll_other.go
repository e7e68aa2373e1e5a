//go:build !linux

package reactor

import (
	"errors"
	"syscall"
)

// Only Linux has epoll. Elsewhere no connection is parked, and each keeps its goroutine.
type epoll struct{}

func newEpoll() (*epoll, error)                 { return nil, errors.ErrUnsupported }
func (*epoll) add(syscall.RawConn, int32) error { return errors.ErrUnsupported }
func (*epoll) arm(syscall.RawConn, int32) error { return errors.ErrUnsupported }
func (*epoll) wait() ([]int32, error)           { return nil, errors.ErrUnsupported }
func (*epoll) close()                           {}
