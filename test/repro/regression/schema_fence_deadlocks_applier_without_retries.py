"""The ALTER SCHEMA with which a rollback lifts the fence deadlocks the old source's applier, which stops if it has no retries.

Control: the source keeps its default replica_transaction_retries.
"""
import threading

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

TABLE_COUNT = 20


def check_scenario() -> None:
    source, cluster = MySQL([] if IS_CONTROL else ["replica_transaction_retries=0"]), Cluster(1)
    source.query("CREATE DATABASE d", *(f"CREATE TABLE d.t{index:02} (id INT AUTO_INCREMENT PRIMARY KEY)" for index in range(TABLE_COUNT)))
    [(retry_count,)] = source.query("SELECT @@replica_transaction_retries")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    has_written = threading.Event()

    def write_until_fenced() -> None:
        with cluster.nodes[0].connect() as connection:
            try:
                while True:  # ALTER SCHEMA locks the tables in ascending order.
                    query(connection, "BEGIN", *(f"INSERT INTO d.t{index:02} VALUES " + ", ".join(["()"]*100) for index in reversed(range(TABLE_COUNT))), "COMMIT")
                    has_written.set()
            except pymysql.MySQLError:
                return

    for _ in range(2):
        threading.Thread(target=write_until_fenced, daemon=True).start()
    has_written.wait(60)
    result = cluster.run("migrate", "rollback", "--timeout=60s", check=False, timeout=240)
    expect(result.returncode == 0, f"the rollback has failed: {result.stderr}")
    expect("applier has failed" not in cluster.nodes[0].log_path.read_text(), "the applier has failed")
    expect(source.query("SELECT @@replica_transaction_retries") == [(retry_count,)], "replica_transaction_retries has changed")


run_scenario(check_scenario)
