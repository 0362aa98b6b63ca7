package storage

import (
	"fmt"

	"github.com/transload/transload/internal/types/rowcodec"
)

func isCompressedRow(key, stored []byte) bool {
	return rowcodec.IsCompressedRow(stored) && len(key) > 0 && (key[0] == FirstDataByte || key[0] == LargeCellByte)
}

func isSeparatedRow(key, stored []byte) bool {
	return rowcodec.IsSeparatedRow(stored) && isIndexKey(key)
}

// appendDecompressed appends the unjoined value that is stored under key.
func appendDecompressed(dst, key, stored []byte) ([]byte, error) {
	if isCompressedRow(key, stored) {
		return rowcodec.AppendDecompressedRow(dst, stored)
	}
	return append(dst, stored...), nil
}

// searchFunction is UnjoinedReader.GetUnjoined.
type searchFunction func(dst, key []byte) (value []byte, found bool, err error)

// readRow is Reader.Get.
func readRow(search searchFunction, dst, key []byte) (value []byte, found bool, err error) {
	if value, found, err = search(dst, key); found && isSeparatedRow(key, value[len(dst):]) {
		copied := append(appendLargeCellKey(make([]byte, 0, len(key)+len(value)-len(dst)), key), value[len(dst):]...)
		if value, err = joinRow(search, dst, copied[:len(key)], copied[len(key):]); err != nil {
			return dst, false, err
		}
	}
	return value, found, err
}

func joinRow(search searchFunction, dst, largeCellKey, stored []byte) ([]byte, error) {
	row, err := rowcodec.AppendJoinedRow(dst, stored, func(dst []byte) (cells []byte, err error) {
		cells, _, err = search(dst, largeCellKey)
		return cells, err
	})
	if err != nil {
		return nil, fmt.Errorf("read key %x: %w", largeCellKey, err)
	}
	return row, nil
}

// AppendRow appends the row whose Iterator.StoredValue in reader is stored.
func AppendRow(dst []byte, reader Reader, key, stored []byte) ([]byte, error) {
	if isSeparatedRow(key, stored) {
		return joinRow(reader.Get, dst, appendLargeCellKey(make([]byte, 0, len(key)), key), stored)
	}
	return appendDecompressed(dst, key, stored)
}

// GetUnjoined is UnjoinedReader.GetUnjoined, or Get for another reader.
func GetUnjoined(reader Reader, dst, key []byte) ([]byte, bool, error) {
	if unjoined, isUnjoined := reader.(UnjoinedReader); isUnjoined {
		return unjoined.GetUnjoined(dst, key)
	}
	return reader.Get(dst, key)
}
