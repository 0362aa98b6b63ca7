package catalog

import (
	"bytes"
	"slices"
	"strings"

	"vitess.io/vitess/go/mysql/collations"
	"vitess.io/vitess/go/mysql/collations/colldata"
)

const lastBMPCharacter, lastBMPWeights = '\uffff', "\xfb\xc1\xff\xff"

// uca400Collation is a collation of UCA 4.0.0, such as utf8mb4_unicode_ci. colldata ignores lastBMPCharacter in them, and MySQL
// gives it the implicit weights of an unassigned character.
type uca400Collation struct {
	colldata.Collation
	// lastCharacter is lastBMPCharacter in the collation's character set.
	lastCharacter []byte
}

// uca400Collations is indexed by the collation's ID, and has nil for the others.
var uca400Collations = func() (byID [256]*uca400Collation) {
	for id := range byID {
		if base, isUCA := colldata.Lookup(collations.ID(id)).(*colldata.Collation_uca_legacy); isUCA && !strings.Contains(base.Name(), "_520_") {
			encoded := make([]byte, base.Charset().MaxWidth())
			byID[id] = &uca400Collation{base, encoded[:base.Charset().EncodeRune(encoded, lastBMPCharacter)]}
		}
	}
	return byID
}()

// IsUCA400 reports whether c has the weights of UCA 4.0.0. Releases up to 96ea947 computed other keys for U+FFFF in such a collation.
func (c Collation) IsUCA400() bool {
	return int(c) < len(uca400Collations) && uca400Collations[c] != nil
}

// WeightString does not pad, which no caller requests.
func (c *uca400Collation) WeightString(dst, text []byte, _ int) []byte {
	if !bytes.Contains(text, c.lastCharacter) {
		return c.Collation.WeightString(dst, text, 0)
	}
	for offset := 0; offset < len(text); {
		code, size, isValid := c.Charset().DecodeRune(text[offset:])
		switch {
		case !isValid:
			text = text[:offset]
		case code == lastBMPCharacter:
			dst = append(c.Collation.WeightString(dst, text[:offset], 0), lastBMPWeights...)
			text, offset = text[offset+size:], 0
		default:
			offset += size
		}
	}
	return c.Collation.WeightString(dst, text, 0)
}

func (c *uca400Collation) Collate(left, right []byte, isPrefix bool) int {
	if !bytes.Contains(left, c.lastCharacter) && !bytes.Contains(right, c.lastCharacter) {
		return c.Collation.Collate(left, right, isPrefix)
	}
	leftWeights, rightWeights := c.WeightString(nil, left, 0), c.WeightString(nil, right, 0)
	if isPrefix && bytes.HasPrefix(leftWeights, rightWeights) {
		return 0
	}
	return bytes.Compare(leftWeights, rightWeights)
}

// ListUCA400Indexes returns the stored indexes of t with a part in a collation for which IsUCA400 is true.
func (t *Table) ListUCA400Indexes() []*Index {
	return slices.DeleteFunc(slices.Clone(t.ListStoredIndexes()), func(index *Index) bool {
		return index.Kind == IndexRowHash || !slices.ContainsFunc(index.Parts, func(part IndexPart) bool { return t.GetPartType(&part).Collation.IsUCA400() })
	})
}
