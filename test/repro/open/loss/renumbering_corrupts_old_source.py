"""CUT-8, DDL-6, BINLOG-1: DDL after the cutover gives the same rows on the old source, or is refused.

Trigger: an insert is rolled back on the cluster; then an ALTER moves AUTO_INCREMENT to a new primary key,
and one row is deleted. Control: no rolled-back insert.
Expected: both sides have the same rows, and the rollback succeeds.
Actual: the old source numbers the rows from a lower counter, the reverse stream continues and deletes
another row there, and the rollback is refused until a manual repair.
Cause (a lead): the numbering starts at the table's counter, which a rolled-back insert raises on the cluster
only, and the logged statement does not carry it. docs/migration.md "Comparison after DDL" states the effect.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, name CHAR(1))",
                 "INSERT INTO d.t VALUES (1, 'a'), (2, 'b'), (3, 'c')")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    if not IS_CONTROL:
        node.query("BEGIN", "INSERT INTO d.t (name) VALUES ('x')", "ROLLBACK")
    try:
        node.query("ALTER TABLE d.t MODIFY id INT NOT NULL, DROP PRIMARY KEY, ADD number BIGINT AUTO_INCREMENT PRIMARY KEY")
    except pymysql.MySQLError as error:
        print("refused:", error)
    node.query("DELETE FROM d.t WHERE name = 'a'")
    result = cluster.run("migrate", "rollback", check=False)
    source_rows, cluster_rows = (server.query("SELECT * FROM d.t ORDER BY id") for server in (source, node))
    expect(source_rows == cluster_rows and result.returncode == 0,
           f"the old source has {source_rows}, the cluster {cluster_rows}; the rollback exits {result.returncode}")


run_scenario(scenario)
