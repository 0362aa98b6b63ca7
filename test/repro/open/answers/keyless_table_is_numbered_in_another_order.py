"""P3, MIG-14: DDL that the cluster cannot repeat invalidates its table, which is copied again unaided.

Trigger: two transactions insert into a table without a key and commit in the opposite order. The source then adds an AUTO_INCREMENT
primary key, which is the preflight's own remedy for such a table. Control: they commit in the order of their inserts.
Expected: each row has the source's id, or the table refuses reads until it is copied again, as a partitioned one does.
Actual: the cluster serves the rows under swapped ids. Nothing repairs that: the comparison after DDL only refuses the cutover
until a manual `migrate recopy`.
Cause (proven by the control): InnoDB numbers rows in the order of insertion, and internal/migration/stream/rows.go:167 assigns row IDs
in the order of commits. planNumbering in internal/sql/ddl/numbering.go:48 does not refuse a streamed statement on a table with row IDs.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.scans (barcode VARCHAR(10))")
    cluster.follow(source)
    with source.connect() as first:
        query(first, "DO 0" if IS_CONTROL else "BEGIN", "INSERT INTO d.scans VALUES ('first')")
        source.query("INSERT INTO d.scans VALUES ('second')")
        query(first, "COMMIT")
    executed = source.query("ALTER TABLE d.scans ADD id INT AUTO_INCREMENT PRIMARY KEY", "SELECT @@global.gtid_executed")[0][0]
    wait_until(lambda: cluster.get_status()["migration"]["applied_gtid_set"] == executed, "the stream")
    cluster.run("migrate", "wait")
    expected, actual = (server.query("SELECT id, barcode FROM d.scans ORDER BY id") for server in (source, cluster.get_leader()))
    expect(actual == expected, f"the cluster has {actual} and the source {expected}")


run_scenario(scenario)
