"""The path to the source drops its established connections silently in a rollback, as a NAT or load balancer does at a failover.

New connections work, so the leader must give up the old one. --control resets the connections instead.
"""
import contextlib
import subprocess
import time

import pymysql

from dropping_link import DroppingLink
from harness import PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def is_writable(server):
    with contextlib.suppress(pymysql.MySQLError):
        server.query("INSERT INTO shop.orders VALUES (NULL)", user="app")
        return True


def run_rollback():
    source = MySQL()
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id SERIAL PRIMARY KEY)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON shop.* TO app")
    cluster, link = Cluster(1), DroppingLink(source.port)
    cluster.run("migrate", "start", "--source", f"mysql://admin:{PASSWORD}@127.0.0.1:{link.port}?ssl-mode=disabled")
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
