package builtin

import (
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// identifierDefinitions are the functions on UUIDs and GTID sets.
var identifierDefinitions = map[string]definition{
	"uuid":          {0, 0, bindUUID},
	"uuid_to_bin":   {1, 2, bindUUIDToBinary},
	"bin_to_uuid":   {1, 2, bindBinaryToUUID},
	"gtid_subset":   defineGTIDFunction(func(*binder) *sqlvalue.Type { return sqlvalue.TypeSigned }, isGTIDSubset),
	"gtid_subtract": defineGTIDFunction(func(b *binder) *sqlvalue.Type { return b.newASCIIType(maxBlobWidth) }, subtractGTIDs),
	"is_uuid": {1, 1, func(*binder) *Function {
		return newStrict(sqlvalue.TypeBoolean, func(c *Call) datum {
			_, isValid := parseUUID(c.getBytes(0))
			return sqlvalue.NewBoolean(isValid)
		})
	}},
}

func bindUUID(*binder) *Function {
	rule := sqlvalue.TextRule{Collation: catalog.CollationUTF8MB3General, Coercibility: sqlvalue.CoercibilityLiteral, IsASCII: true}
	return markVolatile(newStrict(rule.NewString(36), func(c *Call) datum {
		id, err := uuid.NewUUID()
		c.FailWith(err)
		return id.String()
	}))
}

func parseUUID(text string) (id [16]byte, isValid bool) {
	if len(text) == 38 && text[0] == '{' && text[37] == '}' {
		text = text[1:37]
	}
	id, err := gtid.ParseUUID(text)
	return id, err == nil
}

func bindUUIDToBinary(*binder) *Function {
	return newLazy(newBinaryType(16), func(c *Call) datum {
		id, isValid := parseUUID(c.getBytes(0))
		switch {
		case c.get(0).IsNull():
			return nil
		case !isValid:
			return c.Fail(sqlerror.WrongValueForType, messageIncorrectString, c.getUTF8(0), "uuid_to_bin")
		case c.count() == 2 && c.getInteger(1).Bits != 0:
			return string(slices.Concat(id[6:8], id[4:6], id[:4], id[8:]))
		default:
			return string(id[:])
		}
	})
}

func bindBinaryToUUID(b *binder) *Function {
	return newLazy(b.newASCIIType(36), func(c *Call) datum {
		id := []byte(c.getBytes(0))
		switch {
		case c.get(0).IsNull():
			return nil
		case len(id) != 16:
			return c.Fail(sqlerror.WrongValueForType, messageIncorrectString, sqlvalue.FormatBytes(string(id), 32), "bin_to_uuid")
		case c.count() == 2 && c.getInteger(1).Bits != 0:
			id = slices.Concat(id[4:8], id[2:4], id[:2], id[8:])
		}
		return gtid.FormatUUID([16]byte(id))
	})
}

func isGTIDSubset(a, b gtid.Set) datum { return sqlvalue.NewBoolean(b.ContainsSet(a)) }
func subtractGTIDs(a, b gtid.Set) datum {
	return strings.ReplaceAll(a.Subtract(b).String(), ",", ",\n")
}

func defineGTIDFunction(getType func(*binder) *sqlvalue.Type, apply func(a, b gtid.Set) datum) definition {
	return definition{2, 2, func(b *binder) *Function {
		return newStrict(getType(b), func(c *Call) datum {
			var sets [2]gtid.Set
			for i := range sets {
				var err error
				if sets[i], err = gtid.Parse(c.getUTF8(i)); err != nil {
					return c.Fail(sqlerror.MalformedGTIDSetSpecification, "Malformed GTID set specification '%.200s'.", c.getUTF8(i))
				}
			}
			return apply(sets[0], sets[1])
		})
	}}
}
