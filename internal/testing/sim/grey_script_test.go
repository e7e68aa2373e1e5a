package sim

import (
	"slices"
	"time"

	"github.com/ledgerlog/ledgerlog/internal/base/work"
)

// greyCommand runs a script's command if it begins or ends a grey fault.
func (s *script) greyCommand(verb string, words []string) (known bool) {
	known = true
	s.quietly(func() {
		switch verb {
		case "thin":
			s.thinLink(s.route(words[1:]), int64(s.number(words[0])))
		case "lose-large":
			s.loseLargeFrames(s.route(words[1:]), s.number(words[0]))
		case "block-large":
			s.blockLargeFrames(s.route(words[1:]), s.number(words[0]))
		case "lose":
			s.loseFrames(s.route(words[1:]), float64(s.number(words[0]))/100)
		case "slow-processor":
			for slot := range s.slots(words[0]).each {
				s.slowProcessor(s.machines[slot], processorLimit{stepTime: time.Duration(s.number(words[1])) * election / 100})
			}
		case "slow-disk":
			for slot := range s.slots(words[0]).each {
				s.machines[slot].slowness[work.Log] = time.Duration(s.number(words[1])) * election / 100
			}
		case "end-grey":
			s.removeBottlenecks()
			for _, m := range s.machines {
				m.endSlowness()
			}
		default:
			known = false
		}
	})
	return known
}

// route parses "SET -> SET [CLASS]".
func (s *script) route(words []string) route {
	p := route{s.slots(words[0]), s.slots(words[2]), allClasses}
	for _, class := range [...]trafficClass{protocolClass, urgentClass, bulkClass} {
		if slices.Contains(words, class.String()) {
			p.classes = class
		}
	}
	return p
}
