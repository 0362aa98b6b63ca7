"""A relay that loses its established connections without a reset, as a NAT or load balancer does at a failover."""
import contextlib
import ctypes
import socket
import struct
import time

from harness import IS_CONTROL, Link

SO_ATTACH_FILTER = 26
DROP_PROGRAM = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # BPF: return 0.


class DroppingLink(Link):
    """After `trigger` has passed, the kernel drops each packet that the nodes send on the existing connections, without an acknowledgement."""

    trigger, drop_time, node_sockets = None, 0.0, []

    def _relay(self, origin, destination):
        if origin.getsockname()[1] == self.port:
            self.node_sockets.append(origin)
        with contextlib.suppress(OSError):
            while data := origin.recv(1 << 18):
                if self.trigger and self.trigger in data[:60]:
                    self.trigger, self.drop_time = None, time.monotonic()
                    self.drop_connections()
                destination.sendall(data)
        for endpoint in origin, destination:
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)

    def drop_connections(self):
        for node_socket in list(self.node_sockets):
            with contextlib.suppress(OSError):
                if IS_CONTROL:
                    node_socket.shutdown(socket.SHUT_RDWR)
                else:
                    node_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_PROGRAM)))
