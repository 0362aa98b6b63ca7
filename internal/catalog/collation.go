package catalog

import (
	"strings"

	"vitess.io/vitess/go/mysql/collations"
	"vitess.io/vitess/go/mysql/collations/charset"
	"vitess.io/vitess/go/mysql/collations/colldata"
)

// Collation is MySQL's collation ID. Zero means that a type has no character set.
type Collation uint16

// Collations that the code refers to by name.
const (
	CollationLatin1German2  Collation = 31
	CollationUTF8MB3General Collation = 33
	CollationUTF8MB4Binary  Collation = 46
	CollationBinary         Collation = 63
	CollationUTF8MB3Binary  Collation = 83
	// CollationDefault is utf8mb4_0900_ai_ci.
	CollationDefault Collation = 255
)

var collationEnvironment = collations.MySQL8()

// LookupCollation returns the collation with the given name. It reports false for a name that
// MySQL does not know and for a collation without exact weights (see IsKnownCollation).
func LookupCollation(name string) (Collation, bool) {
	name = strings.ToLower(name)
	id := collationEnvironment.LookupByName(name)
	if id == collations.Unknown {
		name = strings.Replace(name, "utf8_", "utf8mb3_", 1)
		if own := findOwnCollation(func(own colldata.Collation) bool { return own.Name() == name }); own != nil {
			id = own.ID()
		}
	}
	return Collation(id), id != collations.Unknown
}

// IsKnownCollation reports whether MySQL has a collation with the given name.
func IsKnownCollation(name string) bool {
	id, _ := collationEnvironment.LookupID(strings.ToLower(name))
	return id != collations.Unknown
}

// LookupDefaultCollation returns the default collation of a character set.
func LookupDefaultCollation(charsetName string) (Collation, bool) {
	id := collationEnvironment.DefaultCollationForCharset(strings.ToLower(charsetName))
	return Collation(id), id != collations.Unknown
}

// IsSupported reports whether c has exact weights. The other methods require that it does.
func (c Collation) IsSupported() bool { return c.Implementation() != nil }

// Implementation returns the comparison and weight functions of c.
func (c Collation) Implementation() colldata.Collation {
	if c.IsUCA400() {
		return uca400Collations[c]
	}
	if implementation := colldata.Lookup(collations.ID(c)); implementation != nil {
		return implementation
	}
	return findOwnCollation(func(own colldata.Collation) bool { return own.ID() == collations.ID(c) })
}

// Charset returns the encoder and decoder of the character set of c.
func (c Collation) Charset() charset.Charset { return c.Implementation().Charset() }

// Name returns the name of c, such as utf8mb3_general_ci.
func (c Collation) Name() string {
	name := c.Implementation().Name()
	if suffix, ok := strings.CutPrefix(name, "utf8_"); ok {
		return "utf8mb3_" + suffix
	}
	return name
}

// CharsetName returns the name of the character set of c, such as utf8mb3.
func (c Collation) CharsetName() string {
	name, _, _ := strings.Cut(c.Name(), "_")
	return name
}

// IsSwe7 reports whether c belongs to swe7, the only character set that has letters at the bytes of ASCII punctuation.
func (c Collation) IsSwe7() bool {
	const swe7SwedishCI, swe7Bin = 10, 82
	return c == swe7SwedishCI || c == swe7Bin
}

// IsDefault reports whether c is the default collation of its character set.
func (c Collation) IsDefault() bool {
	defaultCollation, _ := LookupDefaultCollation(c.CharsetName())
	return defaultCollation == c
}

// PadsSpace reports whether c compares strings as if the shorter one were padded with spaces.
func (c Collation) PadsSpace() bool {
	return c != CollationBinary && !strings.Contains(c.Name(), "_0900_")
}

// MaxBytesPerCharacter returns the length of the longest character of the character set of c.
func (c Collation) MaxBytesPerCharacter() int {
	switch c.CharsetName() {
	case "utf8mb4", "utf16", "utf16le", "utf32", "gb18030":
		return 4
	case "utf8mb3", "ujis", "eucjpms":
		return 3
	case "ucs2", "sjis", "cp932", "euckr", "gb2312":
		return 2
	default:
		return 1
	}
}
