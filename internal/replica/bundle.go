package replica

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
	"github.com/ledgerlog/ledgerlog/internal/consensus/clock"
	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// A Bundle is several messages that share one frame's header. Each has a prefix: its channel, and
// its length in two little-endian bytes. It means the same as those messages in frames of their own.
type Bundle []byte

const bundlePrefixBytes = 3

// messages yields each message's channel and bytes. A malformed rest is yielded on channel zero, which does not exist.
func (b Bundle) messages() iter.Seq2[channel, []byte] {
	return func(yield func(channel, []byte) bool) {
		for rest := b; len(rest) > 0; {
			end := bundlePrefixBytes
			if len(rest) >= end {
				end += int(binary.LittleEndian.Uint16(rest[1:]))
			}
			if len(rest) < end {
				yield(0, nil)
				return
			}
			if !yield(channel(rest[0]), rest[bundlePrefixBytes:end:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// Unbundle returns a frame for each of a frame's messages, so that a test's network can treat each by its kind.
func Unbundle(frame []byte) (frames [][]byte) {
	ch, body, err := decodeHeader(frame, new(vsr.Sender), new(clock.Reading))
	if err != nil || ch != bundleChannel {
		return [][]byte{frame}
	}
	header := frame[1 : len(frame)-len(body)]
	for ch, message := range Bundle(body).messages() {
		frames = append(frames, slices.Concat([]byte{byte(ch)}, header, message))
	}
	return frames
}

// decodeHeader reads a frame's header, and returns its channel and the bytes that follow.
func decodeHeader(frame []byte, from *vsr.Sender, reading *clock.Reading) (ch channel, body []byte, err error) {
	if len(frame) == 0 {
		return 0, nil, wire.ErrMalformed
	}
	c := wire.Decoder(frame[1:])
	walkHeader(&c, from, reading)
	body = c.Rest()
	return channel(frame[0]), body, c.Finish()
}
