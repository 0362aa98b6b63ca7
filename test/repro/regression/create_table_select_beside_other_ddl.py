"""DDL-1, UPG-2, BINLOG-1: concurrent CREATE TABLE ... SELECT statements create whole tables, and two releases derive the same binlog."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import TRANSLOAD, Cluster, expect, run_scenario


def scenario() -> None:
    # With this memory budget, a transaction of more than 4 MiB is committed as files.
    cluster = Cluster(flags=["--memory=256MiB"], binary=os.environ["TRANSLOAD_89DAF07A"])
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (n INT, instant TIMESTAMP NULL, day DATE AS (DATE(instant)) STORED)", "INSERT INTO d.t (n) VALUES (1), (2)")

    def create_table(number: int) -> None:
        name, size = f"d.copy{number // 2}", 2_500_000 if number % 20 < 2 else 1
        rows = node.query(f"CREATE TABLE IF NOT EXISTS {name} (id SERIAL) SELECT REPEAT('x', {size}) AS body FROM d.t", "UPDATE d.t SET n = n + 1, instant = NOW()",
                          f"SELECT id FROM {name}")
        expect(rows == [(1,), (2,)], f"{name} has {rows}")

    for index, upgraded in enumerate(cluster.nodes):
        upgraded.kill(signal.SIGTERM)
        upgraded.command[0] = TRANSLOAD
        cluster.start()
        cluster.run("member", "transfer-leader", node.address)
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(create_table, range(40 * index, 40 * index + 40)))
        positions = {other.query("TABLE d.t", "SHOW BINARY LOG STATUS")[0] for other in cluster.nodes}
        expect(len(positions) == 1 and node.query("SELECT @@gtid_purged") == [("",)], f"the binlogs end at {positions}")
    cluster.run("member", "check")


run_scenario(scenario)
