// Package localuser identifies the user at the other end of a loopback TCP connection.
package localuser

import (
	"fmt"
	"net/netip"
	"os"
)

// firstRegularUID is UID_MIN of the common distributions. Only the administrator runs programs under a lower one.
const firstRegularUID = 1000

// CheckClient returns an error if the socket at client belongs to a user other than root and this process's.
func CheckClient(server, client netip.AddrPort) error { return checkPeer(server, client, 1) }

// CheckServer returns an error if the socket at server, which must have been accepted, belongs to another regular user.
func CheckServer(client, server netip.AddrPort) error {
	return checkPeer(client, server, firstRegularUID)
}

// checkPeer accepts this process's user and those below firstUntrustedUID. It accepts any peer whose owner the system does not report.
func checkPeer(local, peer netip.AddrPort, firstUntrustedUID uint32) error {
	if uid, isKnown := findOwner(peer, local); isKnown && uid >= firstUntrustedUID && int(uid) != os.Geteuid() {
		return fmt.Errorf("the process at %s runs as another user (uid %d)", peer, uid)
	}
	return nil
}
