"""The source crashes in a rollback, after its events are enabled and before its persisted fence is removed. A one-time event then runs on neither side.

--control crashes the source at the next statement, after that removal.
"""
import contextlib
import socket
import subprocess
import threading
import time

from harness import IS_CONTROL, PASSWORD, Cluster, Link, MySQL, expect, run_scenario, wait_until

is_armed, has_crashed = threading.Event(), threading.Event()


class CrashingLink(Link):
    """Kills `source` instead of forwarding RESET PERSIST, or with --control the statement after it."""

    def _relay(self, origin, destination):
        is_due = False
        with contextlib.suppress(OSError):
            while data := origin.recv(1 << 18):
                is_match = is_armed.is_set() and b"RESET PERSIST" in data[:30]
                if is_due or is_match and not IS_CONTROL:
                    is_armed.clear()
                    self.source.kill()
                    has_crashed.set()
                    break
                is_due = is_match
                destination.sendall(data)
        for endpoint in origin, destination:
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)


def run_rollback():
    source = MySQL()
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.runs (id INT PRIMARY KEY)")
    cluster, link = Cluster(1), CrashingLink(source.port)
    link.source = source
    cluster.run("migrate", "start", "--source", f"mysql://admin:{PASSWORD}@127.0.0.1:{link.port}?ssl-mode=disabled")
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query("CREATE EVENT shop.once ON SCHEDULE AT NOW() + INTERVAL 6 SECOND DO INSERT INTO shop.runs VALUES (1)")
    is_armed.set()
    command = subprocess.Popen([cluster.binary, "migrate", "rollback", "--cluster", cluster.addresses], stdout=subprocess.DEVNULL)
    wait_until(has_crashed.is_set, "the crash")
    time.sleep(6)
    source.start()
    print("exit code of the rollback:", command.wait(60))
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: source.query("SELECT * FROM shop.runs"), "the run")
    rows, events = source.query("SELECT * FROM shop.runs"), source.query("SELECT EVENT_NAME, STATUS FROM information_schema.EVENTS")
    expect(rows, f"the event ran on neither side; events of the source: {events}; {[line for line in source.log_path.read_text().splitlines() if 'shop.once' in line][:1]}")


run_scenario(run_rollback)
