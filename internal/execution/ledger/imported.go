package ledger

// ImporterName is the name of the writer of imported records.
const ImporterName = "import"

// MayBeImported reports whether an expanded record may come from an import. A running cluster gives each entry a time of
// its own, so its records of one time lie in one segment. Imported records may share a time across any number of segments.
func (r *Record) MayBeImported() bool { return r.Writer.Name == ImporterName }
