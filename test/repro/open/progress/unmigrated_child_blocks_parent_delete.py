"""Until `finish`, the cluster refuses to delete a parent row that an excluded table references with ON DELETE CASCADE.
While the old source is unreachable, it also refuses to delete an unreferenced row.

Control: the foreign key is dropped before the cutover.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def collect_delete_errors(node: Server, row_id: int) -> list[str]:
    try:
        node.query(f"DELETE FROM d.parent WHERE id = {row_id}")
    except pymysql.MySQLError as error:
        return [f"the DELETE of row {row_id} got {error}"]
    return []


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE parent (id INT PRIMARY KEY)", "INSERT INTO parent VALUES (1), (2)",
                 "CREATE TABLE child (id INT PRIMARY KEY, CONSTRAINT k FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE)", "INSERT INTO child VALUES (1)",
                 "ALTER TABLE child DROP FOREIGN KEY k" if IS_CONTROL else "DO 0")
    cluster.follow(source, "--exclude-tables", "d.child")
    cluster.run("migrate", "cutover")
    errors = collect_delete_errors(cluster.nodes[0], 1)
    source.kill()
    errors += collect_delete_errors(cluster.nodes[0], 2)
    expect(not errors, "\n".join(errors))


run_scenario(check_scenario)
