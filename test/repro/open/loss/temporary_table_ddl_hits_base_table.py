"""P3, MIG-14: a statement from a session in statement format invalidates what it may change, and no read shows a state that never existed.

Trigger: such a session (STATEMENT on 8.4, also MIXED on 5.7) creates a temporary table that hides a migrated table, and truncates it.
Control: the temporary table has another name.
Expected: the base table keeps its rows, or refuses reads until it is copied again.
Actual: the cluster truncates the base table, and serves it empty; ALTER TABLE is misapplied likewise. Nothing repairs it: the
comparison after DDL only refuses the cutover until a manual `migrate recopy`.
Cause (proven): internal/migration/stream/statement.go:54 classifies DDL by its text alone. internal/mysql/binlog/statement.go:76
drops the event's flag LOG_EVENT_THREAD_SPECIFIC_F, which marks a statement on a temporary table.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)", "INSERT INTO d.orders VALUES (1), (2)")
    cluster.follow(source)
    name = "d.scratch" if IS_CONTROL else "d.orders"
    executed = source.query("SET binlog_format = STATEMENT", f"CREATE TEMPORARY TABLE {name} (id INT)", f"TRUNCATE {name}",
                            f"DROP TEMPORARY TABLE {name}", "SELECT @@global.gtid_executed")[0][0]
    wait_until(lambda: cluster.get_status()["migration"]["applied_gtid_set"] == executed, "the stream")
    cluster.run("migrate", "wait")
    expected, actual = (server.query("SELECT * FROM d.orders ORDER BY id") for server in (source, cluster.get_leader()))
    expect(actual == expected, f"the cluster has the orders {actual} and the source {expected}")


run_scenario(scenario)
