package balancer

import (
	"bytes"
	"io"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/front/streamcodec"
	pb "github.com/ledgerlog/ledgerlog/proto/ledgerlog/v1"
)

// A server lists its fronts only once on a stream, and an announcement may overtake the response to the first ping.
func TestAPingKeepsTheFrontsOfAnAnnouncementThatOvertookIt(t *testing.T) {
	list := &pb.Fronts{Announced: []*pb.FrontAddress{{Address: "front:1"}}}
	frames := streamcodec.AppendFrame(nil, &pb.StreamResponse{Health: &pb.Health{Fronts: list}})
	frames = streamcodec.AppendFrame(frames, &pb.StreamResponse{Tag: PingTag, Health: &pb.Health{Slot: 3}})
	conn := &connection{socket: new(guardedSocket), reader: streamcodec.NewReader(bytes.NewReader(frames), streamcodec.MaxResponseBytes)}
	conn.stream = struct {
		io.Reader
		io.Writer
	}{nil, io.Discard}
	health, err := conn.ping()
	if err != nil || health.GetSlot() != 3 || len(health.GetFronts().GetAnnounced()) != 1 {
		t.Errorf("got %v and %v", health, err)
	}
}
