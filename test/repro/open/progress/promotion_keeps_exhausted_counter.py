"""After `migrate promote` from MySQL 5.7, inserts fail if an UPDATE has once stored the largest id.

Control: one transaction stores that id and replaces it.
Cause: each committed row advances the cluster's counter, and only a cutover can read the source's lower one.
"""
# Depends on timing.
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

LARGEST_ID = 2**31 - 1


def scenario() -> None:
    source, cluster = MySQL(["log_slave_updates"], "MYSQL57_PREFIX"), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY AUTO_INCREMENT)", "INSERT INTO d.t VALUES (2)")
    cluster.follow(source)
    for ids in [[LARGEST_ID, 1]] if IS_CONTROL else [[LARGEST_ID], [1]]:
        source.query("BEGIN", *(f"UPDATE d.t SET id = {new_id}" for new_id in ids), "COMMIT")
        wait_until(lambda: node.query("SELECT id FROM d.t") == [(ids[-1],)], "the update")
    source.kill()
    cluster.run("migrate", "promote", "--external-fence", "--accept-data-loss", "--accept-differences")
    try:
        node.query("INSERT INTO d.t VALUES ()", "INSERT INTO d.t VALUES ()")
    except pymysql.MySQLError as error:
        expect(False, f"an insert after the promotion failed: {error}")


run_scenario(scenario)
