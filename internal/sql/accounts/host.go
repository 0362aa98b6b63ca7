package accounts

import (
	"cmp"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// Match returns the account that a connection of user from address authenticates as, or nil.
// Host names are not resolved; "localhost" matches loopback addresses.
func (s *Set) Match(user string, address netip.Addr) *Account {
	for _, account := range s.listByUser(user, "") {
		if matchesHost(account.Host, address.Unmap()) {
			return account
		}
	}
	return nil
}

// NeedsNameResolution reports whether the host part is a host name, which no connection matches.
func (n Name) NeedsNameResolution() bool {
	return n.Host != "localhost" && !strings.Contains(n.Host, ":") && strings.Trim(n.Host, "0123456789./%_") != ""
}

func matchesHost(host string, address netip.Addr) bool {
	if host == "" || host == "localhost" && address.IsLoopback() {
		return true
	}
	if network, ok := parseNetwork(host); ok {
		// MySQL compares the masked address with the unmasked network, so a network with host bits matches nothing.
		return network == network.Masked() && network.Contains(address)
	}
	return matchesPattern(host, address.String())
}

// parseNetwork parses 10.0.0.0/8 and 10.0.0.0/255.0.0.0.
func parseNetwork(host string) (netip.Prefix, bool) {
	base, mask, ok := strings.Cut(host, "/")
	if !ok {
		return netip.Prefix{}, false
	}
	if network, err := netip.ParsePrefix(host); err == nil {
		return network, true
	}
	baseAddress, baseErr := netip.ParseAddr(base)
	maskAddress, maskErr := netip.ParseAddr(mask)
	ones, width := net.IPMask(maskAddress.AsSlice()).Size()
	return netip.PrefixFrom(baseAddress, ones), baseErr == nil && maskErr == nil && width != 0
}

// matchesPattern matches text against a LIKE pattern, in time proportional to the product of their lengths.
func matchesPattern(pattern, text string) bool {
	patternIndex, textIndex := 0, 0
	retryPatternIndex, retryTextIndex := -1, 0
	for textIndex < len(text) {
		if patternIndex < len(pattern) {
			symbol, width := pattern[patternIndex], 1
			if symbol == '%' {
				patternIndex++
				retryPatternIndex, retryTextIndex = patternIndex, textIndex
				continue
			}
			if symbol == '\\' && patternIndex+1 < len(pattern) {
				symbol, width = pattern[patternIndex+1], 2
			}
			if symbol == text[textIndex] || symbol == '_' && width == 1 {
				patternIndex, textIndex = patternIndex+width, textIndex+1
				continue
			}
		}
		if retryPatternIndex < 0 {
			return false
		}
		retryTextIndex++
		patternIndex, textIndex = retryPatternIndex, retryTextIndex
	}
	return strings.Trim(pattern[patternIndex:], "%") == ""
}

const literalRank = 1 << 16

// rankPattern is larger for a more specific pattern: a literal, then the longest text before the first wildcard.
func rankPattern(pattern string) int {
	for index := 0; index < len(pattern); index++ {
		switch pattern[index] {
		case '\\':
			index++
		case '%', '_':
			return 1 + 2*index + min(1, len(pattern)-1)
		}
	}
	return min(1, len(pattern)) * literalRank
}

// rankHost follows MySQL, which tries the networks in CIDR notation from the shortest prefix on, and then those with a mask from the longest.
func rankHost(host string) int {
	if network, err := netip.ParsePrefix(host); err == nil {
		return literalRank - 1 - network.Bits()
	}
	if network, ok := parseNetwork(host); ok {
		return literalRank/2 + network.Bits()
	}
	return rankPattern(host)
}

// compareSpecificity orders accounts as MySQL matches them: by host, then named users before the anonymous one.
func compareSpecificity(left, right *Account) int {
	return cmp.Or(
		cmp.Compare(rankHost(right.Host), rankHost(left.Host)),
		cmp.Compare(right.User, left.User),
		cmp.Compare(left.Host, right.Host),
	)
}

// HaveSamePrivileges reports whether two accounts exist and have equal grants and roles.
func (s *Set) HaveSamePrivileges(leftName, rightName Name) bool {
	left, right := s.Lookup(leftName), s.Lookup(rightName)
	return left != nil && right != nil && left.AllDynamic == right.AllDynamic && maps.Equal(left.Dynamic, right.Dynamic) &&
		haveSameElements(left.Grants, right.Grants) && haveSameElements(left.Roles, right.Roles) && haveSameElements(left.DefaultRoles, right.DefaultRoles)
}

// haveSameElements requires lists without duplicates.
func haveSameElements[T comparable](left, right []T) bool {
	return slices.Equal(left, right) ||
		len(left) == len(right) && !slices.ContainsFunc(left, func(element T) bool { return !slices.Contains(right, element) })
}
