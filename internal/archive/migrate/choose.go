package migrate

import (
	"fmt"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
)

// An End says where one stopped replica's log ends. The directories are on different machines, so the
// operator carries each End as text to the machine that migrates.
type End struct {
	Slot vsr.Slot
	Log  uint32    // the first bytes of the log's id
	Head vsr.Point // without its hash
}

const endLayout = "%d:%08x:%d@v%d"

func (e End) String() string { return fmt.Sprintf(endLayout, e.Slot, e.Log, e.Head.Index, e.Head.View) }

// UnmarshalText reads what [End.String] wrote.
func (e *End) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), endLayout, &e.Slot, &e.Log, &e.Head.Index, &e.Head.View)
	if err != nil || e.String() != string(text) {
		return fmt.Errorf("%q is not the end of a log: `ledgerlog migrate DIR` prints one, such as 2:26ef08f1:104@v3", text)
	}
	return nil
}

// CheckBest returns nil if the directory holds every committed entry, by the rule of a view change: no log of a
// quorum beats its log. Each member must have its end in ends, or be named in without.
func (s *Source) CheckBest(members vsr.SlotSet, ends []End, without vsr.SlotSet) error {
	if unlisted := (s.members | vsr.SetOf(s.slot)) &^ members; unlisted != 0 {
		return fmt.Errorf("the old cluster had replicas %v, which the cluster file does not list as members: change the members after the migration", unlisted)
	}
	own := s.End()
	best, heard := own, vsr.SlotSet(0)
	for _, end := range ends {
		switch {
		case !members.Has(end.Slot) || (heard | without).Has(end.Slot):
			return fmt.Errorf("replica %d is named twice, or is not a member", end.Slot)
		case end.Log != own.Log:
			return fmt.Errorf("%v is the end of another log than this directory's, which is %v", end, s.log)
		case end.Slot == own.Slot && end != own:
			return fmt.Errorf("this directory's log ends at %v, not %v: keep the cluster stopped, and read every end again", own, end)
		case end.Head.Beats(best.Head):
			best = end
		}
		heard |= vsr.SetOf(end.Slot)
	}
	quorum := vsr.Membership{Members: members}.Quorum()
	switch missing := members &^ heard; {
	case best != own:
		return fmt.Errorf("replica %d holds more of the log: migrate its directory instead", best.Slot)
	case missing&^without != 0 || missing.Has(own.Slot):
		return fmt.Errorf("replicas %v may hold acknowledged writes: give their ends in --ends, or name those that are lost or damaged in --without", missing)
	case heard.Len() < quorum:
		return fmt.Errorf("only the logs of %d replicas are sure to hold every acknowledged write, and %d are given", quorum, heard.Len())
	}
	return nil
}
