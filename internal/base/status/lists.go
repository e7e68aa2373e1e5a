package status

// Lists describes a replica's posting lists, which make statements fast.
type Lists struct {
	Bytes int64 `json:"bytes"`
	// UnlistedRecords are retained and in no list, so a statement must scan them.
	UnlistedRecords uint64 `json:"unlisted_records"`
}
