package sim

import (
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

func TestStatusAdvisesOnlyWhatRestartsTheCluster(t *testing.T) {
	t.Parallel()
	const (
		standIn  = "on an empty directory if its disk is gone, and the cluster will resume by itself"
		resume   = "resume --without"
		counts   = "will resume without"
		seatless = "kill 4\nawait roster 0,1,2,3\nwrite w at 0\npower-cut all\nstart 2,3,4"
	)
	for name, c := range map[string]struct {
		options, events string
		says, omits     []string
	}{
		"four disks":             {"", "power-cut all\nstart 1,2,3,4", []string{standIn, resume + " 0`", counts + " replica 0 in 4m5"}, nil},
		"three disks":            {"", "power-cut all\nstart 2,3,4", []string{standIn, resume + " 0,1`"}, []string{counts}},
		"a seatless third":       {"impatient", seatless, []string{standIn, resume + " 0,1`"}, []string{counts}},
		"the same, at version 7": {"impatient version-7", seatless, []string{standIn}, []string{resume, counts}},
		"two blank, one silent":  {"", "wipe 0,1\nkill 2\nstart 0,1", []string{"at least 1 more of the members"}, []string{"empty directory", resume, counts}},
		"two disks":              {"", "power-cut all\nstart 3,4", []string{"at least 1 more of the members"}, []string{"empty directory", resume, counts}},
		"three silent standbys":  {"standbys=3", "power-cut all\nstart 1,2,3,4", []string{"also start replicas 5, 6 and 7"}, []string{standIn, counts}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &script{t: t}
			s.playAll("cluster 5 watermarks " + c.options + "\nawait vouched all\n" + c.events + "\nwait 15")
			var reports []status.Report
			for p := range s.running {
				reports = append(reports, status.Report{Replica: new(p.replica.Status())})
			}
			advice := strings.Join(status.Assess(reports...).Advice, "\n")
			for _, text := range c.says {
				if !strings.Contains(advice, text) {
					t.Errorf("the advice lacks %q:\n%s", text, advice)
				}
			}
			for _, text := range c.omits {
				if strings.Contains(advice, text) {
					t.Errorf("the advice has %q:\n%s", text, advice)
				}
			}
		})
	}
}
