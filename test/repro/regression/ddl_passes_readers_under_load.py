"""K33, K109: beside overlapping transactions, DDL passed some of them, whose second read then had other columns or got error 1412.

Control: no DDL runs.
"""
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pymysql

from harness import IS_CONTROL, Cluster, Server, expect, query, run_scenario

DEADLOCK = 1213
STATEMENTS = ["ALTER TABLE t ADD extra INT", "CREATE INDEX n ON t (n)", "ALTER TABLE t DROP extra", "DROP INDEX n ON t",
              "RENAME TABLE t TO old, u TO t, old TO u", "ALTER TABLE t MODIFY n BIGINT", "ALTER TABLE t MODIFY n INT",
              "ALTER TABLE t ADD serial INT AUTO_INCREMENT UNIQUE", "ALTER TABLE t DROP serial", "RENAME TABLE t TO old, u TO t, old TO u"]


def run_transactions(node: Server, row_id: int, stopped: threading.Event) -> list[str]:
    """Returns the anomalies. Only this session writes the row row_id."""
    anomalies, read = [], f"SELECT * FROM t WHERE id = {row_id}"
    with node.connect(database="d") as connection:
        for isolation, writes in itertools.cycle(itertools.product(["READ COMMITTED", "REPEATABLE READ"], [False, True])):
            if stopped.is_set():
                break
            try:
                first = query(connection, f"SET TRANSACTION ISOLATION LEVEL {isolation}", "BEGIN", read)
                second = query(connection, "DO SLEEP(0.02)", f"UPDATE t SET n = n WHERE id = {row_id}" if writes else "DO 0", read)
                if first != second:
                    anomalies.append(f"{isolation} read {first} and then {second}")
            except pymysql.MySQLError as error:
                # As in MySQL, a reader that writes can deadlock with DDL that excludes writers throughout.
                if error.args[0] != DEADLOCK or not writes:
                    anomalies.append(f"{isolation} got {error}")
            query(connection, "COMMIT")
    return anomalies


def check_scenario() -> None:
    cluster, stopped = Cluster(), threading.Event()
    leader = cluster.get_leader()
    leader.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "CREATE TABLE u LIKE t",
                 "INSERT INTO t VALUES " + ", ".join(f"({row_id}, 1)" for row_id in range(6)), "INSERT INTO u SELECT id, 2 FROM t")
    with ThreadPoolExecutor(6) as executor:
        results = [executor.submit(run_transactions, node, row_id, stopped) for row_id, node in enumerate(cluster.nodes * 2)]
        try:
            leader.query("USE d", "DO SLEEP(0.2)", *([] if IS_CONTROL else STATEMENTS * 2))
        finally:
            stopped.set()
    anomalies = [anomaly for result in results for anomaly in result.result()]
    expect(not anomalies, f"{len(anomalies)} anomalies, such as {anomalies[:3]}")


run_scenario(check_scenario)
