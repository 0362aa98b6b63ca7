package statemachine

import (
	"encoding/binary"

	"github.com/transload/transload/internal/catalog"
)

// The stored catalog is the value of catalogKey, followed by the changes under catalogChangePrefix. Which of them a change
// writes depends only on the log, because all members must store the same bytes.
const catalogChangePrefix = catalogKey + "/"

// catalogEndKey follows every key of the stored catalog.
const catalogEndKey = catalogKey + "0"

func getCatalogChangeKey(index int) string {
	return string(binary.BigEndian.AppendUint32([]byte(catalogChangePrefix), uint32(index)))
}

// addCatalogChange stores change, whose result is after.Catalog, and updates after.catalogChangeCount. If isIncremental, the
// whole catalog is rewritten only after as many changes as it has definitions, so each costs two definitions on average.
func (m metadataChanges) addCatalogChange(change *catalog.Change, after *State, isIncremental bool) (err error) {
	if isIncremental && after.catalogChangeCount < after.Catalog.CountDefinitions() {
		m[getCatalogChangeKey(after.catalogChangeCount)], err = change.AppendBinary(nil)
		after.catalogChangeCount++
		return err
	}
	for ; after.catalogChangeCount > 0; after.catalogChangeCount-- {
		m[getCatalogChangeKey(after.catalogChangeCount-1)] = nil
	}
	m[catalogKey], err = after.Catalog.AppendBinary(nil)
	return err
}

func (s *State) loadCatalogChange(encoded []byte) error {
	change, err := catalog.DecodeChange(encoded)
	if err == nil {
		s.Catalog, err = s.Catalog.Apply(change)
		s.catalogChangeCount++
	}
	return err
}
