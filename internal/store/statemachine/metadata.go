package statemachine

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
)

// formatVersion is the version of the key space and of the metadata values.
const formatVersion = 1

// compressedRowsFormatVersion replaces formatVersion once rows may be compressed, so that earlier releases refuse the state.
const compressedRowsFormatVersion = 2

// functionsFormatVersion replaces compressedRowsFormatVersion once keys may have functions version 3, so that release
// 96ea947 refuses the state. It would compute other keys, which no later check would find.
const functionsFormatVersion = 3

// functionsVersion3EntryFormatVersion is the first entry format whose keys may have functions version 3.
const functionsVersion3EntryFormatVersion = 11

// compressedLogsFormatVersion stores State.HasAppliedVersion12, so that release 89daf07a refuses the state.
const compressedLogsFormatVersion = 4

// The metadata keys, all below storage.FirstDataByte.
const (
	// firstMetadataKey is a lower bound. With the race detector, Pebble panics at an empty one.
	firstMetadataKey = "\x00"
	positionKey      = "\x01position"
	configurationKey = "\x01configuration"
	catalogKey       = "\x01catalog"
	accessPolicyKey  = "\x01gate"
	identityKey      = "\x01identity"
	sourceKey        = "\x01upstream"
	receiptPeriodKey = "\x01receipt_period"
	recordPrefix     = "\x02"
	counterPrefix    = "\x03"
	receiptPrefix    = "\x04"
)

// position is the value of positionKey, which every batch and ingestion writes.
type position struct {
	FormatVersion          uint8
	Index, Term            uint64
	ClientTransactionCount uint64
	HashRequestCount       uint64
}

// storedIdentity is the value of identityKey.
type storedIdentity struct {
	logentry.Identity
	FormerGTIDs gtid.Set
}

// decodePosition returns the zero position for an empty value.
func decodePosition(value []byte) (decoded position, err error) {
	if len(value) == 0 {
		return decoded, nil
	}
	if value[0] < formatVersion || value[0] > compressedLogsFormatVersion {
		return decoded, fmt.Errorf("stored state has format version %d, expected %d to %d", value[0], formatVersion, compressedLogsFormatVersion)
	}
	_, err = binary.Decode(value, binary.BigEndian, &decoded)
	return decoded, err
}

func getCounterKey(id uint32) []byte { return binary.BigEndian.AppendUint32([]byte(counterPrefix), id) }

// metadataChanges maps metadata keys to their new values; nil deletes.
type metadataChanges map[string][]byte

// addTransaction records the metadata that t changed to give the state after.
func (m metadataChanges) addTransaction(t *logentry.Transaction, after *State, retiredIDs []uint32) (err error) {
	for _, record := range t.Records {
		m[recordPrefix+record.Name] = record.Value
	}
	for _, counter := range t.Counters {
		m[string(getCounterKey(counter.ID))] = binary.BigEndian.AppendUint64(nil, counter.Value)
	}
	for _, id := range retiredIDs {
		m[string(getCounterKey(id))] = nil
	}
	if t.AccessPolicy != nil {
		if m[accessPolicyKey], err = json.Marshal(after.AccessPolicy); err != nil {
			return err
		}
	}
	if t.Identity != nil {
		if m[identityKey], err = json.Marshal(storedIdentity{after.Identity, after.formerGTIDs}); err != nil {
			return err
		}
	}
	return nil
}

// drain writes the changes and the position of state in key order, and empties m.
func (m metadataChanges) drain(writer storage.Writer, state *State) (err error) {
	var version uint8 = formatVersion
	if state.HasAppliedVersion12 {
		version = compressedLogsFormatVersion
	} else if state.hasFunctionsVersion3 {
		version = functionsFormatVersion
	} else if state.CompressesRows {
		version = compressedRowsFormatVersion
	}
	m[positionKey], err = binary.Append(nil, binary.BigEndian, position{
		FormatVersion: version, Index: state.AppliedIndex, Term: state.AppliedTerm,
		ClientTransactionCount: state.ClientTransactionCount, HashRequestCount: state.HashRequestCount,
	})
	if err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if err := writeKey(writer, []byte(key), m[key]); err != nil {
			return err
		}
	}
	clear(m)
	return nil
}

// writeKey sets key, or deletes it if value is nil.
func writeKey(writer storage.Writer, key, value []byte) error {
	if value == nil {
		return writer.Delete(key)
	}
	return writer.Set(key, value)
}

func loadState(reader storage.Reader) (*State, error) {
	state := &State{Catalog: catalog.New()}
	return state, state.loadSpan(reader, firstMetadataKey, counterPrefix)
}

// loadSpan loads the metadata keys from start to before end.
func (s *State) loadSpan(reader storage.Reader, start, end string) error {
	if err := visitSpan(reader, start, end, func(key, value []byte) error { return s.loadKey(string(key), bytes.Clone(value)) }); err != nil {
		return fmt.Errorf("load replicated state: %w", err)
	}
	return nil
}

// visitSpan visits the keys from start to before end. The arguments of visit are valid only during the call.
func visitSpan(reader storage.Reader, start, end string, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIterator([]byte(start), []byte(end))
	if err != nil {
		return err
	}
	for err == nil && iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(iterator.Close(), err)
}

func (s *State) loadKey(key string, value []byte) (err error) {
	switch key {
	case positionKey:
		var stored position
		stored, err = decodePosition(value)
		s.AppliedIndex, s.AppliedTerm = stored.Index, stored.Term
		s.CompressesRows, s.hasFunctionsVersion3 = stored.FormatVersion >= compressedRowsFormatVersion, stored.FormatVersion >= functionsFormatVersion
		s.HasAppliedVersion12 = stored.FormatVersion >= compressedLogsFormatVersion
		s.ClientTransactionCount, s.HashRequestCount = stored.ClientTransactionCount, stored.HashRequestCount
	case configurationKey:
		s.Configuration = value
	case catalogKey:
		s.Catalog, err = catalog.DecodeCatalog(value)
	case accessPolicyKey:
		err = json.Unmarshal(value, &s.AccessPolicy)
	case identityKey:
		var stored storedIdentity
		err = json.Unmarshal(value, &stored)
		s.Identity, s.formerGTIDs = stored.Identity, stored.FormerGTIDs
	case receiptPeriodKey:
		_, err = binary.Decode(value, binary.BigEndian, &s.receiptPeriod)
	case sourceKey:
		s.sourceGTIDSet, err = gtid.DecodeBinary(value)
	case recentSourceKey:
		s.recentSourceGTIDs, err = gtid.DecodeBinary(value)
		s.sourceGTIDSet.AddSet(s.recentSourceGTIDs)
	default:
		if strings.HasPrefix(key, catalogChangePrefix) {
			return s.loadCatalogChange(value)
		}
		name, isRecord := strings.CutPrefix(key, recordPrefix)
		if !isRecord {
			return fmt.Errorf("unknown metadata key %q", key)
		}
		s.tree.Set(name, append([]byte{}, value...))
	}
	return err
}
