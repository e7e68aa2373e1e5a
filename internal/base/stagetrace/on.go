//go:build trace

package stagetrace

// On says whether this build traces.
const On = true
