//go:build !trace

package stagetrace

// On says whether this build traces. The build tag "trace" sets it.
//
// Gain: the lab's report splits each write's latency into ten stages, and shows what the slowest writes waited for.
// Off because the events cost processor time and about 10 MB a second. While it is off, the compiler drops every hook.
// Turn it on to find the cause of a tail.
// Journal: journal/lab-measures-the-server.md.
const On = false
