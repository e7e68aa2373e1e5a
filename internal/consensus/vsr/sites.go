package vsr

import (
	"slices"
	"strings"
)

// Unified gives each site one spelling, that of its lowest slot, so that == compares sites.
func (s *Sites) Unified() *Sites {
	var unified Sites
	for slot, site := range s {
		first := slices.IndexFunc(s[:], func(other string) bool { return sameSite(site, other) })
		unified[slot] = strings.TrimSpace(s[first])
	}
	return &unified
}

// sameSite ignores case and surrounding spaces. People type these names, and a slip must not hide that one site holds a majority.
func sameSite(a, b string) bool { return strings.EqualFold(strings.TrimSpace(a), strings.TrimSpace(b)) }
