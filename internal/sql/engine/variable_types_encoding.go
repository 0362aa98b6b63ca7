package engine

import (
	"fmt"
	"maps"
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// exportedVariableTypes is the part of variableTypes that outlasts a statement.
type exportedVariableTypes struct {
	RoutineReads                    []exportedVariableRead `json:",omitempty"`
	RoutineCatalogVersion, DDLCount uint64                 `json:",omitempty"`
}

type exportedVariableRead struct {
	variableRead
	Type expression.EncodedVariableType
}

func (v *variableTypes) exportTypes() exportedVariableTypes {
	exported := exportedVariableTypes{DDLCount: v.ddlCount}
	for read, t := range v.routineTypes {
		exported.RoutineReads = append(exported.RoutineReads, exportedVariableRead{read, expression.EncodeVariableType(t)})
		exported.RoutineCatalogVersion = v.routineCatalogVersion
	}
	return exported
}

func (v *variableTypes) importTypes(exported exportedVariableTypes) {
	v.routineTypes, v.routineCatalogVersion, v.ddlCount = map[variableRead]*sqlvalue.Type{}, exported.RoutineCatalogVersion, exported.DDLCount
	for _, read := range exported.RoutineReads {
		v.routineTypes[read.variableRead] = read.Type.Decode()
	}
}

// encode returns the history of a handle without placeholders. An earlier release ignores its bytes.
func (p *preparedTypes) encode() []byte {
	encoded := wire.AppendLength(wire.AppendLength(nil, p.schemaVersion), uint64(len(p.types)))
	for _, name := range slices.Sorted(maps.Keys(p.types)) {
		t := expression.EncodeVariableType(p.types[name])
		encoded = append(wire.AppendString(encoded, name), t.Index, generic.IfElse[byte](t.IsCoercible, 1, 0))
		encoded = wire.AppendLength(encoded, uint64(t.Collation))
	}
	return encoded
}

// decodePreparedTypes returns nil if encoded is empty.
func decodePreparedTypes(encoded []byte) (decoded *preparedTypes, _ error) {
	if len(encoded) > 0 {
		decoder := wire.NewDecoder(encoded)
		decoded = &preparedTypes{types: map[string]*sqlvalue.Type{}, schemaVersion: decoder.ReadLength()}
		for range min(decoder.ReadLength(), uint64(len(encoded))) {
			name := string(decoder.ReadString())
			decoded.types[name] = expression.EncodedVariableType{
				Index: uint8(decoder.ReadUint(1)), IsCoercible: decoder.ReadUint(1) != 0, Collation: catalog.Collation(decoder.ReadLength()),
			}.Decode()
		}
		if err := decoder.Err(); err != nil {
			return nil, fmt.Errorf("decode the types of a prepared statement's user variables: %w", err)
		}
	}
	return decoded, nil
}
