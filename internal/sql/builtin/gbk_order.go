package builtin

import (
	_ "embed"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// gbkOrder has the characters of gbk that are not ASCII, ordered by WEIGHT_STRING(CONVERT(character USING gbk)) of MySQL 8.4.
//
//go:embed gbk_order.txt
var gbkOrder string

// getGBKWeights maps each character of gbk to a code point that sorts as the character does in gbk_chinese_ci.
var getGBKWeights = sync.OnceValue(func() map[rune]rune {
	weights := map[rune]rune{}
	for character := range rune(utf8.RuneSelf) {
		weights[character] = unicode.ToUpper(character)
	}
	weights['['], weights['\\'], weights[']'], weights['~'] = '\\', ']', '[', 'Y'
	for _, character := range strings.ReplaceAll(gbkOrder, "\n", "") {
		weights[character] = rune(len(weights))
	}
	return weights
})

// bindGBKSortKey binds CONVERT(text USING gbk) as a key of ORDER BY, by which applications sort Chinese by pinyin.
func bindGBKSortKey(b *binder) *Function {
	if b.types[0].Collation == catalog.CollationBinary {
		return b.reject("the character set gbk for a binary string")
	}
	return newStrict(sqlvalue.NewString(catalog.CollationUTF8MB4Binary, sqlvalue.CoercibilityImplicit, b.types[0].Length), func(c *Call) datum {
		weights := getGBKWeights()
		return strings.Map(func(character rune) rune {
			if weight, isConvertible := weights[character]; isConvertible {
				return weight
			}
			return '?'
		}, c.getUTF8(0))
	})
}
