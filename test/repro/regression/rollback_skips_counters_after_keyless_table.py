"""A rollback must raise every InnoDB AUTO_INCREMENT counter of the source to the cluster's (K44).

With sql_require_primary_key=ON, the ALTER TABLE of an older keyless table failed, and ended the script of all later tables.
--control leaves sql_require_primary_key off.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_rollback() -> None:
    source = MySQL()
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.audit (id INT AUTO_INCREMENT, KEY (id))", "CREATE TABLE shop.orders (id INT PRIMARY KEY AUTO_INCREMENT)",
                 f"SET GLOBAL sql_require_primary_key = {int(not IS_CONTROL)}")
    cluster = Cluster(1)
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    used_id = cluster.nodes[0].query("BEGIN", "INSERT INTO shop.audit VALUES ()", "INSERT INTO shop.orders VALUES ()",
                                     "ROLLBACK", "SELECT LAST_INSERT_ID()")[0][0]
    cluster.run("migrate", "rollback")
    new_id = source.query("INSERT INTO shop.orders VALUES ()", "SELECT LAST_INSERT_ID()")[0][0]
    expect(new_id > used_id, f"the cluster gave out id {used_id} of shop.orders, and the source gave out id {new_id} after the rollback")


run_scenario(check_rollback)
