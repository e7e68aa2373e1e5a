package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerlog/ledgerlog/internal/consensus/vsr"
	"github.com/ledgerlog/ledgerlog/internal/server/config"
)

// The primary refuses a change for which [vsr.SiteGain] names any member, unless the command allows that.
func TestTheManualsDemotionSuitsTheSampleLayout(t *testing.T) {
	page, err := os.ReadFile("../../docs/membership.md")
	must(t, err)
	command := regexp.MustCompile("`ledgerlog member demote ([0-4]) ([0-4])[^`]*`").FindStringSubmatch(string(page))
	if command == nil {
		t.Fatal("the page shows no demotion")
	}
	sample, err := config.Load("../../deploy/cluster.toml")
	must(t, err)
	var sites vsr.Sites
	for slot, replica := range sample.Replicas {
		sites[slot] = replica.Site
	}
	before := vsr.FirstSlots(5)
	after := before
	for _, digit := range command[1:] {
		after &^= vsr.SetOf(vsr.Slot(digit[0] - '0'))
	}
	if gained := vsr.SiteGain(before, after, &sites, &sites); gained != 0 && !strings.Contains(command[0], "--allow-site-majority") {
		t.Errorf("%s is refused: %v", command[0], vsr.Refusal{Reason: vsr.SiteMajority, Slots: gained})
	}
}
