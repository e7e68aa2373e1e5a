// Package rate decides how fast a rebuild copies, and how its donors share the work.
//
// The goal is to use nearly all of the link while adding almost nothing to the latency of
// commits. The types here do no I/O and read no clock: the caller supplies samples and the
// time, and reads back a limit. All rates are in bytes a second.
//
// The receiver has one [Scheduler], which is the place to start reading. The Scheduler shares
// the work among the donors by fixed weights, and keeps the sum of their rates between the configured limits. It has one [Flow]
// for each donor, and each Flow has:
//
//   - a [Controller], a delay-based congestion controller that finds the rate of the path;
//   - a [Window], which keeps enough requests outstanding for that rate, and times them out.
//
// A [Throughput] meter notices when the followers are too slow, and the primary must help.
//
// Three more types watch for costs that network delay doesn't show. Every replica has a
// [LatencyGuard], which reports that a copy has slowed its commits, a [DepthLimit], which keeps its disk's
// queue short, and a [DiskLimit], which stops receivers from taking all of its disk's reads.
package rate
