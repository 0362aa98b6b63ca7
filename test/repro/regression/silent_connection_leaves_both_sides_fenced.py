"""The path to the source drops its established connections silently in a rollback, as a NAT or load balancer does at a failover.

New connections work, so the leader must give up the old one. --control resets the connections instead.
"""
import contextlib
import ctypes
import socket
import struct
import subprocess
import time

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, Link, MySQL, expect, run_scenario, wait_until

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


def is_writable(server):
    with contextlib.suppress(pymysql.MySQLError):
        server.query("INSERT INTO shop.orders VALUES (NULL)", user="app")
        return True


def run_rollback():
    source = MySQL()
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id SERIAL PRIMARY KEY)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON shop.* TO app")
    cluster, link = Cluster(1), DroppingLink(source.port)
    cluster.run("migrate", "start", "--source", f"mysql://admin:{PASSWORD}@127.0.0.1:{link.port}")
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover")
    link.trigger = b"SET GLOBAL super_read_only = OFF"  # The next statement would turn read_only off.
    command = subprocess.Popen([cluster.binary, "migrate", "rollback", "--cluster", cluster.addresses], stdout=subprocess.DEVNULL)
    wait_until(lambda: link.drop_time, "the unfencing")
    try:
        wait_until(lambda: is_writable(source) or is_writable(cluster.nodes[0]), "a writable side", 75)
        print(f"writable after {time.monotonic() - link.drop_time:.1f} s")
    except TimeoutError:
        status = cluster.get_status()["migration"]
        abort = cluster.run("migrate", "abort", check=False)
        expect(False, f"no side has accepted writes for 75 s; phase {status['phase']}, retry_error {status.get('retry_error')}; abort: {abort.stderr.strip()}")
    finally:
        command.kill()


run_scenario(run_rollback)
