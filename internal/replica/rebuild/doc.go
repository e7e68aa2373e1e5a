// Package rebuild fetches the committed data that a replica lacks, and serves the same data to
// other replicas. It is what Raft calls snapshot transfer and log catch-up. One mechanism meets
// five needs:
//
//   - A replica that is a little behind pulls the log from its peers.
//   - A replica whose next entry no peer still has copies a checkpoint: first the kept receipts and
//     the segments, newest first, and then the state together with the log that follows it.
//   - A replica with a corrupt blob fetches the bad chunks again.
//   - A replica that is blocked by corruption which no peer can repair copies a newer checkpoint.
//   - A voter that lacks many posting lists downloads them.
//
// The [Receiver] drives everything. It polls its peers, which answer with an inventory of what
// they hold, and it requests one piece of a blob, or one range of entries, at a time. A [Donor]
// keeps no session, only a lease on one checkpoint, so either side may restart at any point,
// and no primary is needed. All the data is committed history, which is the same on every
// replica and carries its own hashes. So a reply is valid however late it comes, and whoever sent it.
//
// Every replica is both a donor and a receiver. An [Agent] holds one of each, and routes
// messages and ticks to them. Package [rate] decides how fast to copy.
//
// Start with message.go, then donor.go, lease.go and receiver.go. The receiver's parts are:
//
//   - peers.go: which peer holds what, and which to ask;
//   - archive.go: the archive as one more donor;
//   - copy_phase.go, copy_plan.go, pin.go and copy.go: copying a checkpoint;
//   - download.go, download_queue.go, chunks.go, small_blobs.go and repair_list.go: fetching blobs, for a copy or a repair;
//   - pull.go, range_queue.go and staging_queue.go: fetching log entries;
//   - lists.go: fetching posting lists;
//   - disk_space.go: staying within the disk's free space, and making more;
//   - progress.go: the figures for the status report.
package rebuild
