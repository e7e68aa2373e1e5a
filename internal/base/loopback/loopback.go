// Package loopback finds loopback addresses for servers that will start later.
package loopback

import (
	"errors"
	"fmt"
	"net"
)

// Reserve returns count free loopback addresses: consecutive ports from first on, or any ports if
// first is 0.
//
// A port that is merely found free may be given to another socket before the server starts. So
// each port is left in TIME_WAIT. For a minute the kernel does not assign such a port
// automatically, but a listener may still bind the port by number.
func Reserve(first, count int) (addresses []string, err error) {
	for i := range count {
		port := 0
		if first != 0 {
			port = first + i
		}
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		if err := leaveInTimeWait(listener); err != nil {
			return nil, err
		}
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

// leaveInTimeWait makes a connection, and ends the listener's side of it first, because that side enters TIME_WAIT.
// Closing is not enough for that: a process that is being started holds a copy of each socket.
func leaveInTimeWait(listener net.Listener) error {
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	accepted, err := listener.Accept()
	if err == nil {
		err = errors.Join(accepted.(*net.TCPConn).CloseWrite(), accepted.Close())
	}
	return errors.Join(err, dialled.Close())
}
