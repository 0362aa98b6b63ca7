"""After `recover` before the cutover, a proxied account is refused instead of reading the paused copy, until the proxy is enabled again."""
import subprocess

import pymysql

from harness import TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    cluster.run("migrate", "pause")  # Any lag has the same effect.
    node.query("INSERT INTO d.t VALUES (1)", user="admin")
    node.kill()
    subprocess.run([TRANSLOAD, "recover", *node.command[2:], "--accept-data-loss"], check=True, capture_output=True)
    cluster.start()

    def is_refused() -> bool:
        try:
            rows = node.query("SELECT * FROM d.t", user="admin")
        except pymysql.MySQLError as error:
            return "suspended the proxy" in str(error)
        expect(rows == [(1,)], f"the application reads {rows} after its acknowledged insert of 1")
        return False

    wait_until(is_refused, "the suspension of the proxy")
    cluster.run("migrate", "proxy", "--enable")
    expect(node.query("SELECT * FROM d.t", user="admin") == [(1,)], "the enabled proxy does not read the source")


run_scenario(scenario)
