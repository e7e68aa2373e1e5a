package apitest

import (
	"errors"
	"net"
)

// FreeAddress returns a loopback address for a server that will start later.
//
// A port that was merely found free can be given to any other socket meanwhile.
// So this one is left in TIME_WAIT: for a minute the kernel picks it for nobody,
// but a listener may still ask for it by number.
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
		err = accepted.Close() // the end that closes first is the one that waits
	}
	return address, errors.Join(err, dialled.Close())
}
