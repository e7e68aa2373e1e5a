package balancer

import (
	"errors"
	"net"
	"testing"
)

// The error is no denial, because a call that was under way may have taken effect.
func TestASocketThatARevocationHasClosedSaysWhy(t *testing.T) {
	conn, replica := net.Pipe()
	defer replica.Close()
	socket, why := &guardedSocket{Conn: conn}, errors.New("replica-4 is revoked")
	go socket.cut(why)
	_, readErr := socket.Read(make([]byte, 1))
	_, writeErr := socket.Write([]byte{0})
	for _, err := range []error{readErr, writeErr} {
		if err := DialError("host", err); !errors.Is(err, why) || errors.Is(err, ErrDenied) {
			t.Errorf("got %v", err)
		}
	}
}
