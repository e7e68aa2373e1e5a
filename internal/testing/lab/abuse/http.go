package abuse

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"

	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// unfinishedHeaders sends tiny headers, each of which takes far more as a map entry.
func unfinishedHeaders(size int) func(net.Conn) {
	request := tinyHeaders(size)
	return func(conn net.Conn) { write(conn, request) }
}

// pipelinedHeaders gets past the limit on headers, which leaves out what net/http has already buffered.
func pipelinedHeaders(conn net.Conn) {
	write(conn, append([]byte("GET /livez HTTP/1.1\r\nHost: x\r\n\r\n"), tinyHeaders(12<<10-64)...))
}

func tinyHeaders(size int) []byte {
	request := []byte("GET /livez HTTP/1.1\r\n")
	for i := int64(0); len(request) < size-8; i++ {
		request = append(strconv.AppendInt(request, i, 36), ":\n"...)
	}
	return request
}

func unsentBody(conn net.Conn) {
	write(conn, []byte("POST /nowhere HTTP/1.1\r\nHost: x\r\nContent-Length: 1000000\r\n\r\n"))
}

// largeField sends one ping with a field of a mebibyte, and is then idle.
func largeField(conn net.Conn) {
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", streamcodec.UpgradePath, streamcodec.UpgradeProtocol)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusSwitchingProtocols {
		write(conn, streamcodec.AppendFrame(nil, &pb.StreamRequest{Tag: 1, Verb: pb.Verb_VERB_PING, LogId: make([]byte, 1<<20)}))
		_, _ = conn.Read(make([]byte, 1))
	}
}

// The parts of HTTP/2 that the attacks use, from RFC 9113.
const (
	dataFrame     = 0
	headersFrame  = 1
	resetFrame    = 3
	settingsFrame = 4
	pingFrame     = 6

	endStream  = 1
	endHeaders = 4

	maxStreams = 250 // that net/http allows by default
)

func frame(kind, flags byte, stream int, payload []byte) []byte {
	b := binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(kind))
	return append(binary.BigEndian.AppendUint32(append(b, flags), uint32(stream)), payload...)
}

// preface begins a connection on which no answer gets any flow-control window.
func preface() []byte {
	initialWindowOfZero := []byte{0, 4, 0, 0, 0, 0}
	return append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), frame(settingsFrame, 0, 0, initialWindowOfZero)...)
}

// get returns the header block of a GET. Further headers are short names and values in turn.
func get(path string, headers ...string) []byte {
	const methodGet, schemeHTTPS, pathField, authorityField = 0x82, 0x87, 4, 1 // from HPACK's static table
	block := slices.Concat([]byte{methodGet, schemeHTTPS, authorityField, 1, 'x', pathField, byte(len(path))}, []byte(path))
	for i, text := range headers {
		if i%2 == 0 {
			block = append(block, 0) // a literal field
		}
		block = append(append(block, byte(len(text))), text...)
	}
	return block
}

func unreadAnswers(path string, headers ...string) func(net.Conn) {
	return func(conn net.Conn) {
		write(conn, preface())
		var requests []byte
		for i := range maxStreams {
			requests = append(requests, frame(headersFrame, endStream|endHeaders, 2*i+1, get(path, headers...))...)
			if i == 30 { // so that a port that allows few bytes has these to work on
				write(conn, requests)
				requests = nil
			}
		}
		write(conn, requests)
	}
}

// unreadBody fills the server's flow-control window, on a stream whose body nobody reads.
func unreadBody(conn net.Conn) {
	write(conn, append(preface(), frame(headersFrame, endHeaders, 1, get("/nowhere"))...))
	write(conn, bytes.Repeat(frame(dataFrame, 0, 1, make([]byte, 16<<10)), 63))
}

// resetStreams is the attack that is known as rapid reset.
func resetStreams(conn net.Conn) {
	requests := preface()
	for i := range 4 * maxStreams {
		requests = append(requests, frame(headersFrame, endStream|endHeaders, 2*i+1, get("/livez"))...)
		requests = append(requests, frame(resetFrame, 0, 2*i+1, make([]byte, 4))...)
	}
	write(conn, requests)
}

func pings(conn net.Conn) {
	write(conn, append(preface(), bytes.Repeat(frame(pingFrame, 0, 0, make([]byte, 8)), 1000)...))
}
