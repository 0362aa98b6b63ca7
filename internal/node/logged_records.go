package node

import (
	"bytes"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// readLoggedRecords returns the applied records after the writes in the unapplied part of the log.
func (n *node) readLoggedRecords() (statemachine.Records, error) {
	var decoder logentry.Decoder
	var transaction logentry.Transaction
	var writes []logentry.RecordWrite
	err := n.consensus.VisitUnappliedEntries(func(data []byte) error {
		for decoder.Reset(data); decoder.Next(&transaction); {
			for _, record := range transaction.Records {
				writes = append(writes, logentry.RecordWrite{Name: record.Name, Value: bytes.Clone(record.Value)})
			}
		}
		return decoder.Err()
	})
	return n.machine.State().ApplyWrites(writes), err
}
