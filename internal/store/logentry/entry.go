// Package logentry defines what the replicated log carries: entries, the
// transactions inside them, and their encoding.
package logentry

// Entry is one committed log entry, as the state machine receives it.
type Entry struct {
	Index, Term uint64
	// Data holds encoded transactions. It is empty in the entries that
	// consensus itself appends.
	Data []byte
	// StoredWrites is nil, or the result of statemachine.PrepareWrites for Data.
	StoredWrites *StoredWrites
	// FilePaths are the local paths of the files that were proposed with the
	// entry. The state machine links them and never removes them.
	FilePaths []string
	// Configuration is non-nil when the entry changes the consensus
	// membership. The state machine stores it without interpreting it.
	Configuration []byte
}

// StoredWrites are the changes of an entry in their stored form.
type StoredWrites struct {
	Writes []Write
	// RowFormatVersion is the result of storage.DB.GetRowFormatVersion for which they are valid.
	RowFormatVersion uint64
}

// FileReference names a file that a quorum of members has synced.
type FileReference struct {
	ID       string
	Size     int64
	Checksum uint64
}
