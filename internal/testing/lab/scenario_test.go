//go:build linux

package lab

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/ledgerlog/ledgerlog/internal/load"
)

func scenarioPath(name string) string {
	return filepath.Join("..", "..", "..", "scenarios", name+".toml")
}

func mustRead(t *testing.T, name string, overrides ...string) *Scenario {
	t.Helper()
	s, err := ReadScenario(scenarioPath(name), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// A target with a misspelt figure would otherwise be found only after a long run.
func TestEveryScenarioReadsAndItsTargetsHaveFigures(t *testing.T) {
	paths, _ := filepath.Glob(scenarioPath("*"))
	hostile, _ := filepath.Glob(scenarioPath("hostile/*"))
	targets, _ := filepath.Glob(scenarioPath("targets/*"))
	targets = slices.DeleteFunc(targets, func(path string) bool { return path == scenarioPath("targets/profile") })
	if len(paths) == 0 || len(hostile) == 0 || len(targets) == 0 {
		t.Fatal("found no scenarios")
	}
	for _, path := range slices.Concat(paths, hostile, targets) {
		s, err := ReadScenario(path)
		if err != nil {
			t.Fatal(err)
		}
		r := &Report{Phases: map[string]*Phase{}, Rebuilds: []*Rebuild{{Seconds: 1}, {}, {}}, Restarts: []Restart{{}}, Replicas: []Replica{{}}, Capacity: 1}
		r.Rebuilds[0].Milestones = []Milestone{{Copied: 1}}
		r.Applied = map[string]int64{"holds": 1, "posts": 1, "cuts": 1}
		for _, step := range s.Steps {
			r.Phases[step.Phase] = &Phase{PrimarySite: "east", Sites: map[string]load.Summary{"east": {}, "west": {}, "south": {}}}
			for _, neighbour := range s.Load.Neighbours {
				r.Phases[step.Phase].Sites[neighbour.Certificate] = load.Summary{}
			}
		}
		if len(s.Baseline) > 0 {
			r.Baseline = new(*r)
		}
		r.evaluateTargets(s.Targets)
		for _, outcome := range r.Targets {
			if outcome.Error != "" {
				t.Errorf("%s: %s", s.Name, outcome.Error)
			}
		}
	}
}

func TestAScenarioExtendsAnotherAndTakesOverrides(t *testing.T) {
	s := mustRead(t, "rebuild-far-site", "load.rate=5", "step.2.after=7s", "seed=9", "replica.rebuild.max_rate=10MB")
	if s.Names["victim"] != "one follower far-site" || s.Preload.Size != 4e9 || s.shape("south", "east").Bandwidth != 125e6 {
		t.Errorf("the three files gave %+v", s)
	}
	if s.Load.Rate != 5 || s.Load.Zipf != 1.1 || s.Steps[1].After.Duration != 7*time.Second || s.Load.Seed != 9 || s.Replica.Rebuild.MaxRate != 10e6 {
		t.Errorf("the overrides gave %+v", s)
	}
	if near, far := s.quorumRoundTrip(0), s.quorumRoundTrip(4); near != 2*time.Millisecond || far != 12*time.Millisecond {
		t.Errorf("the nearest quorums are %v and %v away", near, far)
	}
}

func TestMistakesAreFoundBeforeTheRun(t *testing.T) {
	for override, want := range map[string]string{
		"load.rat=1":               `unknown key "load.rat"`,
		"step.9.after=1s":          "lists count from 1",
		"step.3.do=wip":            `step 3: there is no action "wip"`,
		`step.3.on=""`:             "say whom to wipe",
		"step.3.on=one folower":    `"folower" picks no replica`,
		"step.3.phase=steady":      "already a phase",
		"step.4.when=votes == 5":   "unknown name votes",
		"names.victim=victim":      "in a circle",
		"link.1.bandwidth=1GB":     "is not a bandwidth",
		"link.1.between=['a','b']": `no site "a"`,
		"target.1.at_least='1'":    "either at_most or at_least",
		"sites=['east']":           "3, 5 or 7",
	} {
		if _, err := ReadScenario(scenarioPath("rebuild"), override); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %s", override, err, want)
		}
	}
	if _, err := ReadScenario(scenarioPath("targets/floor"), "step.3.do=drop-clients"); err == nil || !strings.Contains(err.Error(), "direct_clients = false") {
		t.Errorf("a fault that direct clients would escape gave %v", err)
	}
}

func TestOnlyARequiredTargetFailsARun(t *testing.T) {
	r := &Report{Lost: 3, Phases: map[string]*Phase{}}
	r.evaluateTargets([]Target{
		{Name: "met", Figure: "lost", AtLeast: "3", Required: true},
		{Name: "missed", Figure: "lost", AtMost: "1 + 1"},
		{Name: "absent", Figure: "rebuilds[0].seconds", AtMost: "1", Required: true},
	})
	if !r.Targets[0].Met || r.Targets[1].Met || r.Targets[2].Met || len(r.Failures) != 1 {
		t.Errorf("got %+v and the failures %q", r.Targets, r.Failures)
	}
}

func TestChaosStaysWithinThePromises(t *testing.T) {
	s, plan := mustRead(t, "chaos"), chaosPlan{rand.New(rand.NewPCG(1, 1)), 5}
	for range 300 {
		steps, forgotten := plan.episode(), 0
		for _, step := range steps {
			if err := s.checkStep(step); err != nil {
				t.Fatal(err)
			}
			if step.Do == "wipe" || step.Do == "replace" || step.Do == "restore-image" || step.Do == "flip-bits" {
				forgotten++
			}
		}
		if forgotten > 2 || forgotten > 0 && !strings.Contains(steps[0].When, "voters == 5") {
			t.Fatalf("too many disks may have forgotten in %+v", steps)
		}
	}
}

func FuzzScenario(f *testing.F) {
	f.Add("sites = ['a','a','b']\nnames.x = 'one a'\nstep = [{do = 'kill', on = 'x', when = 'leader'}]", "step.1.after=1s")
	f.Fuzz(func(_ *testing.T, text, override string) {
		if tables := map[string]any{}; toml.Unmarshal([]byte(text), &tables) == nil {
			_, _ = decodeScenario(tables, []string{override})
		}
	})
}
