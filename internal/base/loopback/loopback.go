// Package loopback finds loopback addresses for servers that will start later.
package loopback

import (
	"errors"
	"fmt"
	"net"
)

// Reserve returns count free loopback addresses: consecutive ports from first on, or any ports if
// first is 0. They are held as by [Hold], for a minute.
func Reserve(first, count int) ([]string, error) {
	addresses, release, err := Hold(first, count)
	release()
	return addresses, err
}

// Hold is [Reserve] until a minute after release, which may also be called after an error.
//
// A port that is merely found free may be given to another socket while its server is not running. So each port keeps an
// accepted connection, and then its TIME_WAIT. The kernel does not assign such a port automatically, but a listener may bind it by number.
func Hold(first, count int) (addresses []string, release func(), err error) {
	var accepted, dialled []net.Conn
	release = func() {
		for i := range accepted {
			// The side that ends first enters TIME_WAIT. Closing is not enough: a process that is being started holds a copy of each socket.
			_ = errors.Join(accepted[i].(*net.TCPConn).CloseWrite(), accepted[i].Close(), dialled[i].Close())
		}
	}
	for i := range count {
		port := 0
		if first != 0 {
			port = first + i
		}
		server, client, err := connect(port)
		if err != nil {
			return nil, release, err
		}
		accepted, dialled, addresses = append(accepted, server), append(dialled, client), append(addresses, server.LocalAddr().String())
	}
	return addresses, release, nil
}

// connect returns both ends of a connection to a port, at which nothing listens afterwards.
func connect(port int) (accepted, dialled net.Conn, err error) {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if dialled, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		return nil, nil, err
	}
	if accepted, err = listener.Accept(); err != nil {
		return nil, nil, errors.Join(err, dialled.Close())
	}
	return accepted, dialled, nil
}
