package binlog

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"slices"
)

// storedTransaction has a Transaction without the fields that package gob cannot encode, and those fields as bytes.
type storedTransaction struct {
	Transaction *transactionFields
	RowsEvents  []byte
	// Details has one element for each rows event.
	Details []rowsEventDetails
}

// rowsEventDetails has the fields that AppendRowsEvents omits.
type rowsEventDetails struct {
	StatementTables [][]byte
	ExtraData       []byte
}

// transactionFields has the fields of Transaction other than RowsEvents and IsIdle.
type transactionFields struct {
	GTIDEvent               GTIDEvent
	FileName, XID           string
	ServerVersion, Size     int
	Digest, JoinedCount     uint64
	Kind                    Kind
	Statement               *Statement
	StatementWrites         []*Statement
	IsContinuation, HasMore bool
}

// EncodeTransactions returns the input of DecodeTransactions.
func EncodeTransactions(transactions []*Transaction) ([]byte, error) {
	stored := make([]storedTransaction, len(transactions))
	for index, t := range transactions {
		stored[index] = storedTransaction{RowsEvents: AppendRowsEvents(nil, t.RowsEvents), Transaction: &transactionFields{
			GTIDEvent: t.GTIDEvent, FileName: t.FileName, XID: t.XID, ServerVersion: t.ServerVersion, Size: t.Size, Digest: t.Digest,
			JoinedCount: t.JoinedCount, Kind: t.Kind, Statement: t.Statement, StatementWrites: t.StatementWrites,
			IsContinuation: t.IsContinuation, HasMore: t.HasMore,
		}}
		for _, event := range t.RowsEvents {
			details := rowsEventDetails{ExtraData: event.extraData}
			for _, table := range event.StatementTables {
				details.StatementTables = append(details.StatementTables, table.encoded)
			}
			stored[index].Details = append(stored[index].Details, details)
		}
	}
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(stored)
	return buffer.Bytes(), err
}

// DecodeTransactions reverses EncodeTransactions.
func DecodeTransactions(encoded []byte) (transactions []*Transaction, err error) {
	var stored []storedTransaction
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&stored); err != nil {
		return nil, fmt.Errorf("decode stored transactions: %w", err)
	}
	for _, entry := range stored {
		events, err := DecodeRowsEvents(entry.RowsEvents)
		if err != nil {
			return nil, err
		}
		fields := entry.Transaction
		if fields == nil || len(entry.Details) != len(events) {
			return nil, newCorruptError("a stored transaction is incomplete")
		}
		for index, details := range entry.Details {
			if err := events[index].restoreDetails(details); err != nil {
				return nil, err
			}
		}
		transactions = append(transactions, &Transaction{
			GTIDEvent: fields.GTIDEvent, FileName: fields.FileName, XID: fields.XID, ServerVersion: fields.ServerVersion, Size: fields.Size, Digest: fields.Digest,
			JoinedCount: fields.JoinedCount, Kind: fields.Kind, Statement: fields.Statement, StatementWrites: fields.StatementWrites, RowsEvents: events,
			IsContinuation: fields.IsContinuation, HasMore: fields.HasMore,
		})
	}
	return transactions, nil
}

func (e *RowsEvent) restoreDetails(details rowsEventDetails) (err error) {
	e.extraData = details.ExtraData
	for _, encoded := range details.StatementTables {
		table := e.Table
		if !slices.Equal(encoded, table.encoded) {
			if table, err = parseTableMap(encoded); err != nil {
				return err
			}
		}
		e.StatementTables = append(e.StatementTables, table)
	}
	return nil
}
