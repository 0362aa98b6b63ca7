"""K97: After `migrate promote` from MySQL 5.7, inserts must succeed although an UPDATE has once stored the largest id.
They must not reuse an id that the source has inserted.

Control: one transaction stores that id and replaces it.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Violation, expect, run_scenario, wait_until

LARGEST_ID = 2**31 - 1
# The id of a deleted row in each table.
INSERTED_IDS = {"low": 1000, "high": 1_500_000_000}


def scenario() -> None:
    source, cluster = MySQL(["log_slave_updates"], "MYSQL57_PREFIX"), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d")
    for table in INSERTED_IDS:
        source.query(f"CREATE TABLE d.{table} (id INT PRIMARY KEY AUTO_INCREMENT)", f"INSERT INTO d.{table} VALUES (2)")
    cluster.follow(source)
    for table, inserted_id in INSERTED_IDS.items():
        for ids in [[LARGEST_ID, 1]] if IS_CONTROL else [[LARGEST_ID - (0 if table == "low" else 1000)], [1]]:
            source.query("BEGIN", *(f"UPDATE d.{table} SET id = {new_id}" for new_id in ids), "COMMIT")
            wait_until(lambda: node.query(f"SELECT id FROM d.{table}") == [(ids[-1],)], "the update")
        source.query(f"INSERT INTO d.{table} VALUES ({inserted_id})", f"DELETE FROM d.{table}")
        wait_until(lambda: not node.query(f"SELECT id FROM d.{table}"), "the delete")
    source.kill()
    cluster.run("migrate", "promote", "--external-fence", "--accept-data-loss", "--accept-differences")
    for table, inserted_id in INSERTED_IDS.items():
        try:
            [(first_id,)] = node.query(f"INSERT INTO d.{table} VALUES ()", f"INSERT INTO d.{table} VALUES ()", f"SELECT MIN(id) FROM d.{table}")
        except pymysql.MySQLError as error:
            raise Violation(f"an insert into d.{table} after the promotion failed: {error}") from error
        expect(first_id > inserted_id, f"d.{table}: the source has inserted id {inserted_id}, and the cluster gives out {first_id}")


run_scenario(scenario)
