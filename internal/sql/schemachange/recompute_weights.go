package schemachange

import (
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// RecomputeWeights rewrites table if a key in one of its catalog.Table.ListUCA400Indexes differs from the one that this release computes.
// It sets the statement of request, and nothing reaches the binlog.
func RecomputeWeights(ctx context.Context, epoch *commit.Epoch, request Request, table *catalog.Table) (isRebuilt bool, err error) {
	request.SQL, request.Session.Origin, request.Session.RecomputesWeights = "ALTER TABLE "+table.QualifiedName(), ddl.OriginStream, true
	view, err := (&execution{Request: request, epoch: epoch}).openView(ctx, table)
	if err != nil {
		return false, err
	}
	err = checkWeights(ctx, view, table)
	if view.Close(); !errors.Is(err, errStaleKey) {
		return false, err
	}
	return rebuildKeys(ctx, epoch, request, table)
}

// checkWeights returns errStaleKey unless the stored keys have the same sum of hashes as those computed from the rows.
func checkWeights(ctx context.Context, reader storage.Reader, table *catalog.Table) error {
	indexes := table.ListUCA400Indexes()
	var hashSum uint64
	var row rowcodec.Row
	var key []byte
	var encoder rowcodec.EntryEncoder
	err := visitSpan(ctx, reader, getIndexSpan(table.Primary), func(primaryKey, encoded []byte) (err error) {
		if row, err = rowcodec.DecodeRow(row, table, encoded); err != nil {
			return err
		}
		for _, index := range indexes {
			if index == table.Primary {
				key = rowcodec.AppendPrimaryKey(key[:0], table, row)
				hashSum += xxhash.Sum64(key)
				continue
			}
			for _, entry := range encoder.Encode(table, index, row, primaryKey) {
				hashSum += xxhash.Sum64(entry.Key)
			}
		}
		return nil
	})
	for i := 0; err == nil && i < len(indexes); i++ {
		err = visitSpan(ctx, reader, getIndexSpan(indexes[i]), func(storedKey, _ []byte) error {
			hashSum -= xxhash.Sum64(storedKey)
			return nil
		})
	}
	if err == nil && hashSum != 0 {
		return errStaleKey
	}
	return err
}
