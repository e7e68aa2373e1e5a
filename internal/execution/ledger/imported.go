package ledger

// ImporterName is the name of the writer of imported records.
const ImporterName = "import"

// MayBeImported reports whether an expanded record may come from an import. A running cluster gives each entry a time of
// its own, so its records of one time lie in one segment. Imported records may share a time across any number of segments.
func (r *Record) MayBeImported() bool { return r.Writer.Name == ImporterName }

// Imported returns how many records an import has made, given the log's last position. They precede those of every other writer.
func (d Directory) Imported(last Position) Position {
	if d.Writers() == 0 || d.writers.rows[0].Name != ImporterName || d.writers.rows[0].first != 1 {
		return 0
	}
	for i := range d.writers.rows {
		if row := &d.writers.rows[i]; row.Name != ImporterName {
			return row.first - 1
		}
	}
	return last
}
