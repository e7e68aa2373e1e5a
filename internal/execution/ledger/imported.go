package ledger

// ImporterName is the name of the writer of imported records.
const ImporterName = "import"

// Importer returns the writer of the records that an import puts in a party's space of ids.
// It is an admin in space 0, which tells such an import from one that named no senders.
func Importer(sender Party) Writer {
	return Writer{Name: ImporterName, Admin: sender == 0, Party: sender}
}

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

// ImportedWithoutSenders is [Directory.Imported] if the import put every id in space 0, whoever had sent it. Otherwise it is zero.
func (d Directory) ImportedWithoutSenders(last Position) Position {
	if d.Writers() > 0 && d.writers.rows[0].Writer == Importer(0) {
		return 0
	}
	return d.Imported(last)
}
