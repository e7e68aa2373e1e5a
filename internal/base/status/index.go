package status

// An Index describes a replica's id index. Its figures are up to a few seconds old.
type Index struct {
	// FalseReads counts the disk reads, since the process started, that found nothing. They are the
	// false positives of the Bloom filters, and so the price of having too little memory.
	FalseReads int64 `json:"false_reads"`
	// ReadsPerID is those reads for each operation that was executed in the last interval.
	ReadsPerID float64 `json:"reads_per_id"`

	RandomIDs   int64 `json:"random_ids"`   // retained ids that are not ordered by time
	MemoryBytes int64 `json:"memory_bytes"` // in use by filters and memtables
	// NeededBytes is the index_memory with which a new random id would cost a tenth of a read.
	NeededBytes int64 `json:"needed_bytes"`
	DiskBytes   int64 `json:"disk_bytes"`
	Files       int   `json:"files"`
}
