package ddl

import (
	"cmp"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

func (b *tableBuilder) checkIndex(index *catalog.Index, isOld bool) {
	keySize, arrayCount := 0, 0
	for i := range index.Parts {
		part := &index.Parts[i]
		if part.Expression != "" {
			b.checkExpression(indexContext, index.Name, b.parseStored(part.Expression), isOld)
			if arrayCount += countArrayCasts(part.Expression); arrayCount > 1 {
				b.reject("more than one multi-valued key part per index")
			}
			continue
		}
		column := &b.table.Columns[part.Column]
		switch t := &column.Type; {
		case (index.Kind == catalog.IndexFullText || index.Kind == catalog.IndexSpatial) && column.IsVirtual():
			b.fail(sqlerror.UnsupportedActionOnGeneratedColumn, "'Fulltext or spatial index on virtual generated column' is not supported for generated columns.")
		case index.Kind == catalog.IndexSpatial && len(index.Parts) > 1:
			b.fail(sqlerror.TooManyKeyParts, "Too many key parts specified; max 1 parts allowed")
		case index.Kind == catalog.IndexFullText:
			if !t.Kind.IsText() || t.Collation != b.table.Columns[index.Parts[0].Column].Type.Collation {
				b.fail(sqlerror.BadFulltextColumn, "Column '%s' cannot be part of FULLTEXT index", column.Name)
			}
		case index.Kind == catalog.IndexSpatial && t.Kind != catalog.KindGeometry:
			b.fail(sqlerror.SpatialMustHaveGeometryColumn, "A SPATIAL index may only contain a geometrical type column")
		case index.Kind == catalog.IndexSpatial:
			if column.Nullable {
				b.fail(sqlerror.SpatialCannotHaveNull, "All parts of a SPATIAL index must be NOT NULL")
			}
		case t.Kind == catalog.KindJSON:
			b.fail(sqlerror.JSONUsedAsKey, "JSON column '%s' supports indexing only via generated columns on a specified JSON path.", column.Name)
		case t.Kind == catalog.KindGeometry, t.Kind == catalog.KindVector:
			b.fail(sqlerror.SpatialUniqueIndex, "Column '%s' of type %s cannot be part of this index", column.Name, t.Name())
		case t.Kind.IsLargeObject() && part.PrefixLength == 0:
			b.fail(sqlerror.BlobKeyWithoutLength, "BLOB/TEXT column '%s' used in key specification without a key length", column.Name)
		case t.MaxSize() == 0:
			b.fail(sqlerror.WrongKeyColumn, "The used storage engine can't index column '%s'", column.Name)
		default:
			keySize += b.limitPartSize(index, part, t)
		}
	}
	if keySize > maxKeySize {
		b.failForClient(sqlerror.TooLongKey, "Specified key was too long; max key length is %d bytes", maxKeySize)
	}
}

// ValidateFunctionalIndex checks the types of the expressions of index, which resolveType returns.
func ValidateFunctionalIndex(table *catalog.Table, index *catalog.Index, resolveType func(expression string) (catalog.Type, error)) error {
	keySize := 0
	for _, part := range index.Parts {
		if part.Expression == "" {
			keySize += getPartSize(table, part)
			continue
		} else if countArrayCasts(part.Expression) > 0 {
			continue
		}
		t, err := resolveType(part.Expression)
		switch {
		case err != nil:
			return describeKeyError(index, err)
		case t.Kind == catalog.KindJSON || t.Kind == catalog.KindGeometry:
			return sqlerror.New(sqlerror.FunctionalIndexOnJSONOrGeometryFunction, "Cannot create a functional index on a function that returns a JSON or GEOMETRY value.")
		case t.Kind == catalog.KindText || t.Kind == catalog.KindBlob:
			return sqlerror.New(sqlerror.FunctionalIndexOnLOB, "Cannot create a functional index on an expression that returns a BLOB or TEXT. Please consider using CAST.")
		case t.MaxSize() == 0:
			return sqlerror.New(sqlerror.WrongKeyColumnFunctionalIndex, "The used storage engine cannot index the expression '%s'.", part.Expression)
		}
		keySize += t.MaxSize()
	}
	if keySize > maxKeySize {
		return sqlerror.New(sqlerror.TooLongKey, "Specified key was too long; max key length is %d bytes", maxKeySize)
	}
	return nil
}

// limitPartSize returns the bytes of a part. Outside strict mode MySQL shortens a long part of a
// non-unique index.
func (b *tableBuilder) limitPartSize(index *catalog.Index, part *catalog.IndexPart, t *catalog.Type) int {
	if !t.Kind.IsString() {
		return t.MaxSize()
	}
	characterSize := t.Collation.MaxBytesPerCharacter()
	limit := maxKeySize
	if t.Kind.IsLargeObject() {
		limit = min(limit, t.Length)
	}
	if size := cmp.Or(part.PrefixLength, t.Length) * characterSize; size <= limit {
		return size
	} else if index.Unique {
		b.failForClient(sqlerror.TooLongKey, "Specified key was too long; max key length is %d bytes", limit)
		return size
	}
	b.failIfStrict(sqlerror.TooLongKey, "Specified key was too long; max key length is %d bytes", limit)
	part.PrefixLength = limit / characterSize
	return part.PrefixLength * characterSize
}
