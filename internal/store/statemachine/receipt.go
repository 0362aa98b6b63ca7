package statemachine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/store/logentry"
)

// A receipt is stored with its transaction's rows, under receiptPrefix, the number of the current period and its series. The receipts of
// the current and the previous period exist. Commit times only decide when a period ends. Log indexes decide whether a
// missing receipt may have been deleted, so a wrong clock cannot cause a wrong outcome.

// ReceiptRetention is the minimum length of a period.
const ReceiptRetention = 10 * time.Minute

// ErrReceiptExpired means that a receipt, if there was one, may have been deleted or replaced.
var ErrReceiptExpired = errors.New("the commit ID has expired")

// receiptPeriod is the value of receiptPeriodKey.
type receiptPeriod struct {
	Number          uint32
	StartTimeMicros int64
	StartIndex      uint64
	// PrunedIndex is the highest index whose receipts may be deleted.
	PrunedIndex uint64
}

// StoredReceipt describes the last commit of a statement.
type StoredReceipt struct {
	// LastGTIDNumber is the number of the last of the transaction's GTIDCount own GTIDs.
	LastGTIDNumber, GTIDCount uint64
	Response                  []byte
}

func appendReceiptKey(dst []byte, periodNumber uint32, series uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(append(dst, receiptPrefix...), periodNumber), series)
}

// addReceipt stores the receipt of t, if any, and starts a period in after when one is due.
func (a *applier) addReceipt(t *logentry.Transaction, after *State) (err error) {
	if t.Receipt.Sequence == 0 {
		return nil
	}
	period, isIngested := &after.receiptPeriod, len(t.Files) > 0
	if !isIngested && t.CommitTime.Sub(time.UnixMicro(period.StartTimeMicros)).Abs() >= ReceiptRetention {
		if err := a.batch.DeleteRange([]byte(receiptPrefix), appendReceiptKey(nil, period.Number, 0)); err != nil {
			return err
		}
		*period = receiptPeriod{Number: period.Number + 1, StartTimeMicros: t.CommitTime.UnixMicro(), StartIndex: after.AppliedIndex, PrunedIndex: period.StartIndex}
		if a.metadata[receiptPeriodKey], err = binary.Append(nil, binary.BigEndian, period); err != nil {
			return err
		}
	}
	buffer := appendReceiptKey(a.receiptBuffer[:0], period.Number, t.Receipt.Series)
	keySize := len(buffer)
	for _, number := range [...]uint64{t.Receipt.Sequence, after.ClientTransactionCount, t.CountGTIDs()} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	buffer = append(buffer, t.Receipt.Response...)
	if isIngested {
		a.metadata[string(buffer[:keySize])], a.receiptBuffer = buffer[keySize:], nil
		return nil
	}
	a.receiptBuffer = buffer
	return a.batch.Set(buffer[:keySize], buffer[keySize:])
}

// FindReceipt returns nil if the view has no commit of id, or ErrReceiptExpired.
func (v *View) FindReceipt(id logentry.CommitID) (*StoredReceipt, error) {
	for age := range min(v.receiptPeriod.Number+1, 2) {
		value, isFound, err := v.Get(nil, appendReceiptKey(nil, v.receiptPeriod.Number-age, id.Series))
		if err != nil {
			return nil, err
		} else if !isFound {
			continue
		}
		var receipt StoredReceipt
		var sequence uint64
		for _, number := range [...]*uint64{&sequence, &receipt.LastGTIDNumber, &receipt.GTIDCount} {
			var size int
			if *number, size = binary.Uvarint(value); size <= 0 {
				return nil, fmt.Errorf("the receipt of commit ID %s is truncated", id)
			}
			value = value[size:]
		}
		if receipt.Response = value; sequence == id.Sequence {
			return &receipt, nil
		} else if sequence > id.Sequence {
			return nil, ErrReceiptExpired
		}
	}
	if id.StartIndex < v.receiptPeriod.PrunedIndex {
		return nil, ErrReceiptExpired
	}
	return nil, nil
}
