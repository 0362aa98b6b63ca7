"""CUT-1, MIG-24: AUTO_INCREMENT continues at the source's counter.

Trigger: on MySQL 5.7, three transactions swap two ids through the largest value.
Actual: inserts fail after the cutover, until `migrate finish` and ALTER TABLE ... AUTO_INCREMENT = 1.
Cause: an UPDATE does not advance the counter there. On the cluster each committed row does, and a cutover only raises counters.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates"], "MYSQL57_PREFIX")
    cluster = Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY AUTO_INCREMENT, v INT)", "INSERT INTO d.t (v) VALUES (1), (2)")
    cluster.follow(source)
    if not IS_CONTROL:
        source.query("UPDATE d.t SET id = 2147483647 WHERE id = 1", "DO SLEEP(1)",
                     "UPDATE d.t SET id = 1 WHERE id = 2", "UPDATE d.t SET id = 2 WHERE id > 2")
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    try:
        actual = cluster.nodes[0].query("INSERT INTO d.t (v) VALUES (3)", "INSERT INTO d.t (v) VALUES (4)", "SELECT MAX(id) FROM d.t")
    except pymysql.MySQLError as error:
        actual = error
    expect(actual == [(4,)], f"two inserts after the cutover: expected MAX(id) = 4, got {actual!r}")


run_scenario(scenario)
