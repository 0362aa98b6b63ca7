package localuser

import (
	"encoding/binary"
	"math"
	"net/netip"

	"golang.org/x/sys/unix"
)

// socketID is inet_diag_sockid of sock_diag(7). Ports and addresses are in network order.
type socketID struct {
	LocalPort, RemotePort       [2]byte
	LocalAddress, RemoteAddress [16]byte
	Interface                   uint32
	Cookie                      uint64
}

// socketRequest is a netlink message with inet_diag_req_v2.
type socketRequest struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [2]byte
	States           uint32
	ID               socketID
}

// socketResponse is the start of a netlink message with inet_diag_msg.
type socketResponse struct {
	Header unix.NlMsghdr
	_      [4]byte
	_      socketID
	_      [3]uint32
	UID    uint32
}

// findOwner returns the user of the TCP socket that is bound to local and connected to remote. Unlike a read of /proc/net/tcp, the
// lookup does not scan all sockets.
func findOwner(local, remote netip.AddrPort) (uid uint32, isKnown bool) {
	request := socketRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: math.MaxUint32, ID: socketID{Cookie: math.MaxUint64}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if local.Addr().Unmap().Is4() {
		request.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(request.ID.LocalPort[:], local.Port())
	binary.BigEndian.PutUint16(request.ID.RemotePort[:], remote.Port())
	copy(request.ID.LocalAddress[:], local.Addr().Unmap().AsSlice())
	copy(request.ID.RemoteAddress[:], remote.Addr().Unmap().AsSlice())
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, false
	}
	defer unix.Close(descriptor)
	message, err := binary.Append(nil, binary.NativeEndian, request)
	if err == nil {
		_, err = unix.Write(descriptor, message) // The kernel queues its response before this returns.
	}
	var response socketResponse
	if message = make([]byte, binary.Size(response)); err == nil {
		_, err = unix.Read(descriptor, message)
	}
	if err == nil {
		_, err = binary.Decode(message, binary.NativeEndian, &response)
	}
	return response.UID, err == nil && response.Header.Type == unix.SOCK_DIAG_BY_FAMILY
}
