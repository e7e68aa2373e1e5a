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
// # The life of a random id
//
//	memtable ──flush──► unpartitioned runs ──split──► young runs of ──full compaction──► the partition's
//	                    (one shared filter)           its partition                       one large run
//
// There are 32 partitions of the hashes, and they are compacted one at a time. Full compactions
// happen only when memory is short. They bring the cost of a new id down to about one read with
// almost no memory, and to a quarter of a read with four bits for each retained id.
//
// While memory is ample, the shared filter is widened to cover the partitions too (widening.go).
//
// Time-ordered ids (UUIDv7) need none of that. Each run records the times in its ids, and a lookup
// skips the runs that hold no id from the same second (timeline.go).
//
// # Compared with RocksDB
//
//	RocksDB             Here
//	key, value          a 48-bit hash of the id, and a position (key.go, page.go)
//	memtable            memtable, but a hash table that is sorted at flush (memtable.go)
//	write stall         Index.Full, and Index.Backlog for whole segments
//	SST file            run: one file, for one range of positions and of hashes (run.go)
//	level 0             the unpartitioned runs (runs.go, sharedfilter.go)
//	index block         none: a key's page is computed from its hash
//	column family       class: random ids and time-ordered ids are stored apart
//	Bloom filter        up to seven small filters for each class of a run (filter.go)
//	block cache         none for data; filters are ranked within a budget (filtercache.go)
//	compaction style    tiered, over one leveled run (policy.go, split.go)
//	rate limiter        pacer, which is refilled by new ids and not by time (pacer.go)
//	background threads  none: the caller calls Index.Work (background.go)
//	delete, TTL         Index.Expire: whole runs are dropped, and compactions leave old entries out
//	compaction filter   Index.Thin: the entries of ids that left no kept receipt are removed (thinning.go)
//	WAL                 none: a restart adds the recent ids again
//	MANIFEST            none: a run's file name gives its positions and its partition
//
// Each run also has parity blocks, from which a corrupt block is repaired in place (parity.go). A
// run with more corruption than that is deleted. A flipped bit in memory can add candidates
// or cost a run, but hides no id (failsafe.go).
//
// Start reading at index.go for writes, find.go for reads, and background.go for everything else.
// journal/partitioned-id-index.md has the measurements behind this design, and
// journal/id-index-of-immutable-runs.md compares it with Pebble.
package idindex
