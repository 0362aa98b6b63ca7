//go:build !linux

package localuser

import "net/netip"

func findOwner(_, _ netip.AddrPort) (uid uint32, isKnown bool) { return 0, false }
