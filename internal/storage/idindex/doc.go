// Package idindex is the deduplication index. It maps an operation's id, which is its idempotency
// key, to the position at which that id was used before.
//
// The index is a log-structured merge tree (LSM) that is specialised for one workload: every
// operation looks its id up, is nearly always told "absent", and then adds the id. So the design is
// about answering "absent" without reading the disk.
//
// # Guarantee
//
// The index returns candidate positions, which the caller confirms against the records. A candidate
// may be a false positive, but there are no false negatives. If the index cannot be sure of that,
// [Index.Find] returns [ErrDamaged], and the caller adds the missing segments again. All of the
// index can be derived from the segments, and it is never copied between replicas.
//
// # Compared with RocksDB
//
//	RocksDB                 Here
//	key, value              a 48-bit hash of the id, and a position (key.go)
//	memtable                memtable, but a hash table that is sorted at flush (memtable.go)
//	write stall             Index.Full
//	SST file, sorted run    run: one file, for one range of positions (run.go)
//	index block             none: a key's page is computed from its hash
//	column family           class: random ids and time-ordered ids are stored apart
//	Bloom filter            up to five small filters for each class of a run (filter.go)
//	block cache             none for data; filters are ranked within a budget (budget.go)
//	universal compaction    size-tiered compaction of adjacent runs (compaction.go)
//	rate limiter            pacer, which is refilled by new ids and not by time (pacer.go)
//	background threads      none: the caller calls Index.Work (background.go)
//	delete, TTL             Index.Expire, which drops whole runs as FIFO compaction does
//	WAL                     none: a restart adds the recent ids again
//	MANIFEST                none: a run's file name gives its range of positions
//
// Keys are hashes, so every run spans the whole key space, as a file in level 0 does, and a random
// id must be checked against every run. The number of such checks for the average new id is the
// read amplification, and it is what triggers compaction. Two mechanisms that RocksDB lacks keep
// the read amplification low without compaction:
//
//   - Shared Bloom filters. While memory is plentiful, one filter covers some fifty adjacent runs,
//     and a miss in that filter skips them all (sharedfilter.go).
//   - Timelines. Each run records the times in its UUIDv7 ids, and a lookup skips the runs that
//     hold no id from the same second (timeline.go).
//
// Each run also has parity blocks, from which a corrupt block is repaired in place (parity.go). A
// run with more corruption than that is deleted.
//
// Start reading at index.go for writes, find.go for reads, and background.go for everything else.
// journal/id-index-of-immutable-runs.md compares this design with Pebble by measurement.
package idindex
