package sim

import (
	"fmt"
	"testing"
)

// The limit from both sides. Replicas 0 to 2 are blank, keep no watermarks, and have cluster files that name no survivor.
func TestInitFoundsBesideSurvivorsOnlyIfNoBlankReplicaHasHeardOne(t *testing.T) {
	t.Parallel()
	for hearer, deaf := range map[string]string{"nobody": "0,1,2", "the founder": "1,2", "another replica": "0,1"} {
		t.Run(hearer, func(t *testing.T) {
			t.Parallel()
			s := &script{t: t}
			s.playAll(fmt.Sprintf(`cluster 3 late=2
				admit
				await votes all
				wait 1
				change at 0 promote=3,4 unvouched
				await members 0,1,2,3,4
				write w at 0
				wipe 0,1,2 over-budget
				cut 0,1,2 -> 3,4
				cut 4 -> 0,1,2
				cut 3 -> %s
				wait 1
				start 0,1,2
				wait 3`, deaf))
			// The oracle objects as soon as a second log has a primary.
			violation := s.catchViolation(func() {
				s.command("init", []string{"0"})
				s.command("never", []string{"leader", "0,1,2"})
			})
			if (violation != nil) != (hearer == "nobody") {
				t.Errorf("%s\nthe oracle says: %v", s.output.String(), violation)
			}
		})
	}
}
