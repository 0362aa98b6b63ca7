package builtin

import (
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"hash"
	"hash/crc32"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/scalar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var encodingDefinitions = map[string]definition{
	"hex":           {1, 1, bindHex},
	"unhex":         {1, 1, bindUnhex},
	"conv":          {3, 3, func(b *binder) *Function { return bindBaseConversion(b, 0) }},
	"bin":           {1, 1, func(b *binder) *Function { return bindBaseConversion(b, 2) }},
	"oct":           {1, 1, func(b *binder) *Function { return bindBaseConversion(b, 8) }},
	"char":          {1, anyCount, bindCharacters},
	"format":        {2, 3, bindFormat},
	"to_base64":     {1, 1, bindToBase64},
	"from_base64":   {1, 1, bindFromBase64},
	"md5":           defineDigest(md5.New),
	"sha":           defineDigest(sha1.New),
	"sha2":          {2, 2, bindSHA2},
	"weight_string": {1, 1, bindWeightString},
	"random_bytes":  {1, 1, bindRandomBytes},
	"crc32": {1, 1, func(*binder) *Function {
		return newStrict(sqlvalue.NewInteger(10, true), func(c *Call) datum { return uint64(crc32.ChecksumIEEE(sqlvalue.ViewBytes(c.getBytes(0)))) })
	}},
}

func bindHex(b *binder) *Function {
	return newStrict(b.newASCIIType(max(2*b.types[0].GetMaxSize(), 16)), func(c *Call) datum {
		v := c.get(0)
		if !v.Type.IsNumber() {
			if text := c.getBytes(0); c.fitsPacket("hex", 2*len(text)) {
				return strings.ToUpper(hex.EncodeToString(sqlvalue.ViewBytes(text)))
			}
			return nil
		}
		return strings.ToUpper(strconv.FormatUint(c.getInteger(0).Bits, 16))
	})
}

func bindUnhex(b *binder) *Function {
	return newStrict(newBinaryType((b.types[0].GetMaxSize()+1)/2), func(c *Call) datum {
		text := c.getBytes(0)
		decoded, err := hex.DecodeString(strings.Repeat("0", len(text)%2) + text)
		if err != nil {
			return c.warnIncorrectString("unhex", text)
		}
		return string(decoded)
	})
}

const messageIncorrectString = "Incorrect string value: '%.128s' for function %s"

func (c *Call) warnIncorrectString(name, text string) datum {
	return c.Warn(sqlerror.WrongValueForType, messageIncorrectString, text, name)
}

// bindBaseConversion converts from base 10 to fixedBase, or between the bases in the arguments if that is 0.
func bindBaseConversion(b *binder, fixedBase int) *Function {
	if t := b.types[0]; t.Kind.IsTemporal() || t.HasMixedSources && t.Kind.IsString() {
		return b.reject("%s of a value that may be a date or time", b.name)
	}
	return newOrdered(b.newASCIIType(65).With(markNonASCII), []step{asIs(0), asInteger(1), asInteger(2)}, func(c *Call) datum {
		from, to := 10, fixedBase
		if fixedBase == 0 {
			from, to = int(int32(c.getInteger(1).Bits)), int(int32(c.getInteger(2).Bits))
		}
		text := c.getUTF8(0)
		if min(max(from, -from), max(to, -to)) < 2 || max(from, -from, to, -to) > 36 || text == "" {
			return nil
		}
		var number uint64
		if t := c.get(0).Type; t.Kind == catalog.KindBit || t.IsBitLiteral {
			number = c.getInteger(0).Bits
		} else {
			number = c.parseInBase(text, from)
		}
		if to < 0 {
			return strings.ToUpper(strconv.FormatInt(int64(number), -to))
		}
		return strings.ToUpper(strconv.FormatUint(number, to))
	})
}

// parseInBase reads the leading digits of text, as a signed number if base is negative.
func (c *Call) parseInBase(text string, base int) uint64 {
	digits, isNegative := strings.CutPrefix(strings.TrimLeft(text, " \t\n\v\f\r"), "-")
	if !isNegative {
		digits = strings.TrimPrefix(digits, "+")
	}
	digitSet := "0123456789abcdefghijklmnopqrstuvwxyz"[:max(base, -base)]
	digits = digits[:len(digits)-len(strings.TrimLeft(digits, digitSet+strings.ToUpper(digitSet)))]
	number, err := strconv.ParseUint(digits, len(digitSet), 64)
	limit := uint64(math.MaxUint64)
	if base < 0 {
		if limit = math.MaxInt64; isNegative {
			limit++
		}
	}
	if err != nil || number > limit {
		if c.WarnTruncated("DECIMAL", text); isNegative && base > 0 && strings.Trim(digits[:len(digits)-len(strings.TrimLeft(digits, "0123456789"))], "0") != "" {
			return 0
		}
		return min(number, limit)
	}
	if isNegative {
		return -number
	}
	return number
}

func bindCharacters(b *binder) *Function {
	return newLazy(newBinaryType(4*len(b.arguments)), func(c *Call) datum {
		var result []byte
		for i := range c.count() {
			if !c.get(i).IsNull() {
				code := binary.BigEndian.AppendUint32(nil, uint32(c.getInteger(i).Bits))
				result = append(append(result, strings.TrimLeft(string(code[:3]), "\x00")...), code[3])
			}
		}
		return string(result)
	})
}

func bindFormat(b *binder) *Function {
	if locale, _ := b.getKnownText(2); len(b.arguments) == 3 && !strings.EqualFold(locale, "en_US") {
		return b.reject("FORMAT with a locale other than en_US")
	}
	return newOrdered(b.newASCIIType(b.types[0].Length*4/3+32), []step{asInteger(1), asIs(0)}, func(c *Call) datum {
		scale := min(max(int(int32(c.getInteger(1).Bits)), 0), sqlvalue.MaxScale)
		var text string
		if class := c.get(0).Type.Class(); class == sqlvalue.ClassInteger || class == sqlvalue.ClassDecimal {
			text = c.getDecimal(0).StringFixed(int32(scale))
		} else {
			text = string(scalar.AppendFixed(nil, roundDouble(c.getDouble(0), scale, false), scale))
		}
		grouped := []byte(text)
		for offset := len(text) - scale - min(scale, 1) - 3; offset > 0 && text[offset-1] != '-'; offset -= 3 {
			grouped = slices.Insert(grouped, offset, ',')
		}
		return string(grouped)
	})
}

func bindToBase64(b *binder) *Function {
	const bytesPerLine = 57
	return newStrict(b.newASCIIType(b.types[0].GetMaxSize()*7/5+4), func(c *Call) datum {
		var lines []string
		for line := range slices.Chunk(sqlvalue.ViewBytes(c.getBytes(0)), bytesPerLine) {
			lines = append(lines, base64.StdEncoding.EncodeToString(line))
		}
		if text := strings.Join(lines, "\n"); c.fitsPacket("to_base64", len(text)) {
			return text
		}
		return nil
	})
}

func bindFromBase64(b *binder) *Function {
	return newStrict(newBinaryType(b.types[0].GetMaxSize()*3/4), func(c *Call) datum {
		if decoded, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(c.getUTF8(0)), "")); err == nil {
			return string(decoded)
		}
		return nil
	})
}

func computeDigest(digest hash.Hash, text string) datum {
	digest.Write(sqlvalue.ViewBytes(text))
	return hex.EncodeToString(digest.Sum(nil))
}

func defineDigest(newDigest func() hash.Hash) definition {
	return definition{1, 1, func(b *binder) *Function {
		return newStrict(b.newASCIIType(2*newDigest().Size()), func(c *Call) datum { return computeDigest(newDigest(), c.getBytes(0)) })
	}}
}

func bindSHA2(b *binder) *Function {
	digests := map[int]func() hash.Hash{0: sha256.New, 224: sha256.New224, 256: sha256.New, 384: sha512.New384, 512: sha512.New}
	b.checkConstants(asInteger(1))
	return newStrict(b.newASCIIType(2*sha512.Size), func(c *Call) datum {
		if newDigest := digests[c.getInt(1)]; newDigest != nil {
			return computeDigest(newDigest(), c.getBytes(0))
		}
		return c.Advise(sqlerror.WrongParametersToNativeFunction, "Incorrect parameters in the call to native function 'sha2'")
	})
}

func bindWeightString(b *binder) *Function {
	t := b.types[0]
	if t.Class() != sqlvalue.ClassString || t.Kind.HasLabels() {
		return b.reject("WEIGHT_STRING of a value that is not a string")
	}
	b.recordCollation(t.Collation)
	return newStrict(sqlvalue.NewString(catalog.CollationBinary, t.Coercibility, 16*t.Length), func(c *Call) datum {
		return string(t.Collation.Implementation().WeightString(nil, sqlvalue.ViewBytes(c.getBytes(0)), 0))
	})
}

func bindRandomBytes(*binder) *Function {
	const maxLength = 1024
	return markVolatile(newStrict(newBinaryType(maxLength), func(c *Call) datum {
		length := c.getInt(0)
		if length < 1 || length > maxLength {
			return c.Fail(sqlerror.DataOutOfRange, "length value is out of range in 'random_bytes'")
		}
		result := make([]byte, length)
		_, _ = rand.Read(result) // never fails
		return string(result)
	}))
}
