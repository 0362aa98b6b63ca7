"""A view that root creates, and that calls a stored function, stops a MySQL replica of the cluster with error 1449.

The binlog names the definer root@%, but omits that account, so no replica has it.

BINLOG-1: a replica follows the cluster.
Control: another administrator, whose account the binlog has, creates the view.
"""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    replica, node = MySQL(), Cluster(1).get_leader()
    node.query(f"CREATE USER operator IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON *.* TO operator")
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {node.port}, SOURCE_USER = 'operator', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", "START REPLICA")
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE FUNCTION increment(n INT) RETURNS INT DETERMINISTIC RETURN n + 1",
               "CREATE VIEW v AS SELECT increment(id) AS next_id FROM t", "INSERT INTO t VALUES (1)", user="operator" if IS_CONTROL else "root")

    def list_errors() -> list[tuple]:
        return replica.query("SELECT last_error_message FROM performance_schema.replication_applier_status_by_worker WHERE last_error_number <> 0")

    wait_until(lambda: list_errors() or replica.query("SELECT id FROM d.t"), "the row or an error on the replica")
    expect(not list_errors(), f"the replica stopped: {list_errors()}")


run_scenario(check_scenario)
