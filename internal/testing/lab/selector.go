//go:build linux

package lab

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerlog/ledgerlog/internal/base/status"
)

// A selector picks replicas by their current state. A replica must match every word, "!" negates
// a word, and commas separate alternatives:
//
//	one follower near-site    primary, victim    two running !slot-0
//
// A count draws that many of the matches with the scenario's seed.

var counts = map[string]int{"one": 1, "two": 2, "three": 3}

// count returns how many replicas a word draws, or zero if it is not a count.
func (s *Scenario) count(word string) int {
	if word == "minority" { // as many as may fail
		return s.founding().Faults()
	}
	return counts[word]
}

// roles holds the selector words that don't depend on the scenario.
var roles = map[string]func(c *cluster, m *member) bool{
	"all":       func(*cluster, *member) bool { return true },
	"running":   func(_ *cluster, m *member) bool { return m.running() },
	"down":      func(_ *cluster, m *member) bool { return !m.instance.alive() },
	"previous":  func(c *cluster, m *member) bool { return slices.Contains(c.previous, m) },
	"untouched": func(_ *cluster, m *member) bool { return m.running() && !m.touched },
	"primary":   func(c *cluster, m *member) bool { return m == c.primary() },
	"follower":  func(_ *cluster, m *member) bool { return m.role() == status.Follower },
	"standby":   func(_ *cluster, m *member) bool { return m.role() == status.Standby },
	"outside":   func(_ *cluster, m *member) bool { return m.outside },
	"rebuilder": func(_ *cluster, m *member) bool { return m.running() && m.instance.rebuilding() },
	"donor": func(c *cluster, m *member) bool {
		return m.running() && slices.ContainsFunc(c.members, func(to *member) bool {
			return to.running() && to.instance.rebuilding() && to.instance.copied[m.slot] > 0
		})
	},
	"primary-site": func(c *cluster, m *member) bool { return c.siteRank(m.site) == 0 },
	"near-site":    func(c *cluster, m *member) bool { return c.siteRank(m.site) == 1 },
	"far-site":     func(c *cluster, m *member) bool { return c.siteRank(m.site) == 2 },
}

// siteRank ranks a site by its round trip from the primary. The primary's own site is 0. The result
// is -1 while there is no primary.
func (c *cluster) siteRank(site string) int {
	primary := c.primary()
	if primary == nil {
		return -1
	}
	others := slices.Compact(slices.Sorted(slices.Values(c.scenario.Sites)))
	others = slices.DeleteFunc(others, func(s string) bool { return s == primary.site })
	slices.SortStableFunc(others, func(a, b string) int {
		return int(c.scenario.shape(primary.site, a).RoundTrip.Duration - c.scenario.shape(primary.site, b).RoundTrip.Duration)
	})
	return 1 + slices.Index(others, site)
}

func slotWord(slot int) string { return "slot-" + strconv.Itoa(slot) }

func (s *Scenario) checkSelector(selector string, depth int) error {
	if depth > len(s.Names) {
		return fmt.Errorf("the names in %q refer to each other in a circle", selector)
	}
	places := slices.Clone(s.Sites)
	for slot := range s.Sites {
		places = append(places, slotWord(slot))
	}
	for word := range strings.FieldsSeq(strings.ReplaceAll(selector, ",", " ")) {
		bare := strings.TrimPrefix(word, "!")
		if named, ok := s.Names[bare]; ok {
			if err := s.checkSelector(named, depth+1); err != nil {
				return err
			}
		} else if s.count(word) == 0 && roles[bare] == nil && !slices.Contains(places, bare) {
			return fmt.Errorf("%q picks no replica; use a slot such as slot-0, a site, one of the scenario's names, or %s",
				word, strings.Join(slices.Sorted(maps.Keys(roles)), ", "))
		}
	}
	return nil
}

// pick resolves a selector. It reports false if any alternative has too few matches.
func (c *cluster) pick(selector string) (picked []*member, ok bool) {
	for alternative := range strings.SplitSeq(selector, ",") {
		matches, count := slices.Clone(c.members), 0
		for word := range strings.FieldsSeq(alternative) {
			if drawn := c.scenario.count(word); drawn > 0 {
				count = drawn
				continue
			}
			word, negated := strings.CutPrefix(word, "!")
			if !c.bind(word) {
				return nil, false
			}
			matches = slices.DeleteFunc(matches, func(m *member) bool { return c.matches(m, word) == negated })
		}
		if len(matches) < max(count, 1) {
			return nil, false
		}
		if count > 0 {
			c.random.Shuffle(len(matches), func(i, j int) { matches[i], matches[j] = matches[j], matches[i] })
			matches = matches[:count]
		}
		picked = append(picked, matches...)
	}
	slices.SortFunc(picked, func(a, b *member) int { return a.slot - b.slot })
	return slices.Compact(picked), true
}

// bind resolves one of the scenario's names when it is first used, and keeps the result.
func (c *cluster) bind(word string) (ok bool) {
	selector, isName := c.scenario.Names[word]
	if !isName || c.names[word] != nil {
		return true
	}
	c.names[word], ok = c.pick(selector)
	return ok
}

func (c *cluster) matches(m *member, word string) bool {
	if named := c.names[word]; named != nil {
		return slices.Contains(named, m)
	}
	if role := roles[word]; role != nil {
		return role(c, m)
	}
	return word == m.site || word == slotWord(m.slot)
}
