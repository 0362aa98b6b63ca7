"""F2: the stream's queries for orphans share round trips. With 60 foreign keys and 20 ms for each round trip, separate queries need over 19 s.

--control deletes parents without children.
"""
import contextlib
import socket
import time

from harness import IS_CONTROL, PASSWORD, Cluster, Link, MySQL, expect, run_scenario, wait_until


class DelayedLink(Link):
    def _relay(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                time.sleep(0.01)
                destination.sendall(data)
        for endpoint in source, destination:
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.url = f"mysql://admin:{PASSWORD}@127.0.0.1:{DelayedLink(source.port).port}?ssl-mode=disabled"
    source.query("CREATE DATABASE d", "CREATE TABLE d.parent (id INT PRIMARY KEY)", "INSERT INTO d.parent VALUES " + ",".join(f"({number})" for number in range(40)))
    for index in range(60):
        source.query(f"CREATE TABLE d.child{index} (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES d.parent (id) ON DELETE CASCADE)",
                     f"INSERT INTO d.child{index} SELECT id FROM d.parent WHERE id < 20")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    source.query(f"DELETE FROM d.parent WHERE id {'>=' if IS_CONTROL else '<'} 20")
    start_time = time.monotonic()
    wait_until(lambda: cluster.nodes[0].query("SELECT COUNT(*) FROM d.parent") == [(20,)], "the DELETE")
    duration = time.monotonic() - start_time
    expect(duration < 15, f"a DELETE of 20 parents took {duration:.1f} s to apply")


run_scenario(scenario)
