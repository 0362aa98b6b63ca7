package node

import (
	"bytes"

	"github.com/transload/transload/internal/store/logentry"
)

// readUnappliedRecord returns the last value that the unapplied part of the log gives the record, or nil.
func (n *node) readUnappliedRecord(name string) (value []byte, err error) {
	var decoder logentry.Decoder
	var transaction logentry.Transaction
	err = n.consensus.VisitUnappliedEntries(func(data []byte) error {
		for decoder.Reset(data); decoder.Next(&transaction); {
			for _, record := range transaction.Records {
				if record.Name == name {
					value = bytes.Clone(record.Value)
				}
			}
		}
		return decoder.Err()
	})
	return value, err
}
