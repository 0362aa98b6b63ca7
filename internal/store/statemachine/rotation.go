package statemachine

import "github.com/transload/transload/internal/store/logentry"

// rotationRecordName is never stored. Its deletion makes every member call Observer.Rotate.
const rotationRecordName = "binlog_rotation"

// NewRotation returns the transaction that ends the binlog file of every member.
func NewRotation() *logentry.Transaction {
	return &logentry.Transaction{Records: []logentry.RecordWrite{{Name: rotationRecordName}}}
}

func isRotation(t *logentry.Transaction) bool {
	return len(t.Records) > 0 && t.Records[0].Name == rotationRecordName
}
