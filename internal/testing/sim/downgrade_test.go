package sim

import (
	"bytes"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/wire"
)

// A replica must stop when a peer sends it an entry of an unknown kind. It must not
// drop the message as damaged, or blame the peer and ask another.
func TestAnUnknownKindFromAPeerStopsTheReplica(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, after, want string }{
		"from the primary": {after: "write w at 0", want: "a message from replica 0"},
		"in a rebuild":     {before: "wipe 2; write w at 0", after: "start 2; wait 10", want: "the log copied from replica"},
	} {
		t.Run(name, func(t *testing.T) {
			s := &script{t: t}
			s.play([]string{"cluster", "3"})
			for line := range strings.SplitSeq(c.before, ";") {
				s.play(strings.Fields(line))
			}
			s.intercept(func(p *packet) bool {
				if p.to == 2 && p.bulk == (c.before != "") {
					p.frame = s.withFutureKinds(p.frame)
				}
				return false
			})
			violation := s.catchViolation(func() {
				for line := range strings.SplitSeq(c.after, ";") {
					words := strings.Fields(line)
					s.command(words[0], words[1:])
				}
			})
			// The simulator takes any stop that no fault explains for a violation.
			for _, want := range []string{"replica 2 stopped", c.want, "unknown kind", wire.ErrUnknownFormat.Error()} {
				if violation == nil || !strings.Contains(violation.Detail, want) {
					t.Fatalf("got %v, want %q", violation, want)
				}
			}
			if held := s.holdings(s.machines[2].process); held != "no named write" {
				t.Errorf("the replica took %s into its log", held)
			}
		})
	}
}

// withFutureKinds replaces each batch of operations in a frame with an intact entry of
// an unknown kind.
func (w *world) withFutureKinds(frame []byte) []byte {
	for _, e := range w.oracle.entries {
		if e.Roster == nil && len(e.Body) > 0 {
			future := *e
			future.Kind = futureKind
			frame = bytes.ReplaceAll(frame, e.Encoded(), future.Seal(e.Body).Encoded())
		}
	}
	return frame
}
