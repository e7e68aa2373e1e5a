package apitest

import (
	"errors"
	"net"
)

// FreeAddress returns a loopback address for a server that will start later.
//
// A port that is merely found free may be given to another socket before the server starts. So
// this port is left in TIME_WAIT. For a minute the kernel does not assign it automatically, but a
// listener may still bind it by number.
func FreeAddress() (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	defer listener.Close()
	address := listener.Addr().String()
	dialled, err := net.Dial("tcp", address)
	if err != nil {
		return "", err
	}
	accepted, err := listener.Accept()
	if err == nil {
		err = accepted.Close() // the end that closes first enters TIME_WAIT
	}
	return address, errors.Join(err, dialled.Close())
}
