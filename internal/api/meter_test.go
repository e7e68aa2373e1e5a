package api

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

type countingMeter struct{ bytes int }

func (m *countingMeter) Take(bytes int) bool { m.bytes += bytes; return true }
func (m *countingMeter) Give(bytes int)      { m.bytes -= bytes }

func http2Frame(kind, flags byte, stream uint32, payload ...byte) []byte {
	b := binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(kind))
	return append(binary.BigEndian.AppendUint32(append(b, flags), stream), payload...)
}

func TestStreamsAreChargedUntilTheirLastFrameIsWritten(t *testing.T) {
	const pingFrame, body = 6, 16 << 10
	for _, pieceBytes := range []int{1, 2, 7, 9, 13, 1 << 20} {
		charged := new(countingMeter)
		m := &http2Meter{meter: charged}
		step := func(what string, direction func([]byte), cost int, frames ...[]byte) {
			for piece := range slices.Chunk(slices.Concat(frames...), pieceBytes) {
				direction(piece)
			}
			if want := max(cost-freeStreamBytes, 0); charged.bytes != want {
				t.Errorf("in pieces of %d, after %s: %d bytes are charged, want %d", pieceBytes, what, charged.bytes, want)
			}
		}
		step("four requests", m.received, 4*streamCost+body+6*queuedFrameCost,
			http2Frame(headersFrame, 0, 1, 0), http2Frame(headersFrame, 0, 3), http2Frame(headersFrame, 0, 5), http2Frame(headersFrame, 0, 7),
			http2Frame(dataFrame, 0, 1, make([]byte, body)...), http2Frame(headersFrame, endStreamFlag, 1))
		step("the start of an answer", m.sent, 4*streamCost+body, http2Frame(headersFrame, 0, 1, 0))
		step("flow-control credit", m.sent, 4*streamCost, http2Frame(windowUpdateFrame, 0, 0, 0, 0, body>>8, 0))
		step("the end of an answer", m.sent, 3*streamCost, http2Frame(dataFrame, endStreamFlag, 1))
		step("a refusal", m.sent, 2*streamCost, http2Frame(resetFrame, 0, 3, 0, 0, 0, 0))
		step("a cancellation", m.received, streamCost+queuedFrameCost, http2Frame(resetFrame, 0, 5, 0, 0, 0, 0))
		pings := bytes.Repeat(http2Frame(pingFrame, 0, 0, make([]byte, 8)...), 1000)
		step("pings", m.received, streamCost+1001*queuedFrameCost, pings)
		step("their answers", m.sent, streamCost+queuedFrameCost, pings)
	}
}

func TestTLSThatYieldsNoDataIsCutOff(t *testing.T) {
	g, client := connAndClient(t)
	go client.Write(make([]byte, 256<<10)) //nolint:errcheck // it is cut off
	var err error
	read := 0
	for n := 0; err == nil && read < 256<<10; read += n {
		n, err = g.Read(make([]byte, 4096)) // as crypto/tls would, for a long handshake message
	}
	if read > 2*maxRecordBytes {
		t.Errorf("it read %d bytes, and got %v", read, err)
	}
}
