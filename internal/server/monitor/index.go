package monitor

func (s scrape) index() {
	x := &s.Index
	s.counter("index_false_reads_total", "Disk reads of the id index that found nothing.", x.FalseReads)
	s.gauge("index_reads_per_id", "Those reads for each operation, over the last five seconds.", x.ReadsPerID)
	s.gauge("index_random_ids", "Retained ids that are not ordered by time.", float64(x.RandomIDs))
	s.gauge("index_memory_bytes", "The memory that the id index uses.", float64(x.MemoryBytes))
	s.gauge("index_memory_needed_bytes", "The index_memory with which a new random id would cost a tenth of a read.", float64(x.NeededBytes))
	s.gauge("index_disk_bytes", "The size of the id index's files.", float64(x.DiskBytes))
	s.gauge("index_files", "The number of those files, each of which is kept open.", float64(x.Files))
	s.gauge("lists_bytes", "The size of the posting lists.", float64(s.Lists.Bytes))
	s.gauge("lists_unlisted_records", "Retained records that are in no posting list, and that a statement must scan.", float64(s.Lists.UnlistedRecords))
}
