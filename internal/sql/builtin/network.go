package builtin

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var networkDefinitions = map[string]definition{
	"inet_aton":  {1, 1, bindAddressToNumber},
	"inet_ntoa":  {1, 1, bindNumberToAddress},
	"inet6_aton": {1, 1, bindAddressToBytes},
	"inet6_ntoa": {1, 1, bindBytesToAddress},
	"is_ipv4":    defineAddressTest(func(text string, _ bool) bool { return len(parseAddress(text)) == 4 }),
	"is_ipv6":    defineAddressTest(func(text string, _ bool) bool { return len(parseAddress(text)) == 16 }),
	"is_ipv4_compat": defineAddressTest(func(address string, isBinary bool) bool {
		return isBinary && len(address) == 16 && strings.HasPrefix(address, compatiblePrefix) && address[12:] > "\x00\x00\x00\x01"
	}),
	"is_ipv4_mapped": defineAddressTest(func(address string, isBinary bool) bool {
		return isBinary && len(address) == 16 && strings.HasPrefix(address, mappedPrefix)
	}),
}

// The first 12 bytes of the IPv6 addresses that end with an IPv4 address.
var (
	compatiblePrefix = strings.Repeat("\x00", 12)
	mappedPrefix     = strings.Repeat("\x00", 10) + "\xff\xff"
)

// defineAddressTest defines a predicate that is false for an argument that is no string.
func defineAddressTest(test func(content string, isBinary bool) bool) definition {
	return definition{1, 1, func(b *binder) *Function {
		t := b.types[0]
		if sqlvalue.IsWide(sqlvalue.GetTextRule(t).Collation) {
			return b.reject("%s in the character set %s", b.name, t.Collation.CharsetName())
		}
		return newStrict(sqlvalue.TypeBoolean, func(c *Call) datum {
			return sqlvalue.NewBoolean(!t.IsNumber() && test(c.getBytes(0), t.IsBinaryString()))
		})
	}}
}

// parseAddress returns the 4 or 16 bytes of an address, or nil. Unlike package netip, MySQL accepts leading zeros in
// decimal parts, and no zone.
func parseAddress(text string) []byte {
	const maxLength = len("ffff:ffff:ffff:ffff:ffff:ffff:255.255.255.255")
	if len(text) > maxLength {
		return nil
	}
	prefixLength := strings.LastIndexByte(text, ':') + 1
	if parts := strings.Split(text[prefixLength:], "."); len(parts) > 1 {
		for i, part := range parts {
			if len(part) > 1 && len(part) <= 3 {
				parts[i] = strings.TrimLeft(part[:len(part)-1], "0") + part[len(part)-1:]
			}
		}
		text = text[:prefixLength] + strings.Join(parts, ".")
	}
	address, err := netip.ParseAddr(text)
	if err != nil || address.Zone() != "" {
		return nil
	}
	return address.AsSlice()
}

func bindAddressToBytes(b *binder) *Function {
	return newStrict(newBinaryType(16), func(c *Call) datum {
		if address := parseAddress(c.getUTF8(0)); address != nil && b.types[0].Class() == sqlvalue.ClassString {
			return string(address)
		}
		return c.warnIncorrectString(b.name, c.getUTF8(0))
	})
}

func bindBytesToAddress(b *binder) *Function {
	return newStrict(b.newASCIIType(39), func(c *Call) datum {
		switch address := c.getBytes(0); {
		case !b.types[0].IsBinaryString() || len(address) != 4 && len(address) != 16:
			return c.warnIncorrectString(b.name, sqlvalue.FormatBytes(address, 32))
		case len(address) == 4:
			return formatIPv4(address)
		case strings.HasPrefix(address, mappedPrefix):
			return "::ffff:" + formatIPv4(address[12:])
		case strings.HasPrefix(address, compatiblePrefix) && address[12:14] != "\x00\x00":
			return "::" + formatIPv4(address[12:])
		default:
			return formatIPv6(sqlvalue.ViewBytes(address))
		}
	})
}

func formatIPv4(address string) string { return netip.AddrFrom4([4]byte([]byte(address))).String() }

// formatIPv6 omits the first longest run of zero groups. Unlike RFC 5952, MySQL also omits a single group.
func formatIPv6(address []byte) string {
	var groups []string
	var runLength, longestLength, longestEnd int
	for i := range 8 {
		group := binary.BigEndian.Uint16(address[2*i:])
		if runLength++; group != 0 {
			runLength = 0
		} else if runLength > longestLength {
			longestLength, longestEnd = runLength, i+1
		}
		groups = append(groups, fmt.Sprintf("%x", group))
	}
	if longestLength == 0 {
		return strings.Join(groups, ":")
	}
	return strings.Join(groups[:longestEnd-longestLength], ":") + "::" + strings.Join(groups[longestEnd:], ":")
}

// bindAddressToNumber also reads the short forms a.d and a.b.d.
func bindAddressToNumber(*binder) *Function {
	return newStrict(sqlvalue.TypeUnsigned, func(c *Call) datum {
		text := c.getUTF8(0)
		parts := strings.Split(text, ".")
		var address uint64
		for i, part := range parts {
			isLast := i == len(parts)-1
			number, err := strconv.ParseUint("0"+part, 10, 8)
			if err != nil || len(parts) > 4 || isLast && part == "" {
				return c.warnIncorrectString("inet_aton", text)
			}
			if !isLast {
				number <<= 8 * (3 - i)
			}
			address |= number
		}
		return address
	})
}

func bindNumberToAddress(b *binder) *Function {
	return newStrict(b.newASCIIType(31), func(c *Call) datum {
		number := c.getInteger(0).Bits
		if number > math.MaxUint32 {
			return c.Warn(sqlerror.WrongValueForType, "Incorrect integer value: '%s' for function inet_ntoa", c.getUTF8(0))
		}
		return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(number)))).String()
	})
}
