"""CUT-8: a rollback that raises an AUTO_INCREMENT counter must not change the table's columns.

With explicit_defaults_for_timestamp=OFF on the source, its ALTER TABLE gave a TIMESTAMP NOT NULL column ON UPDATE CURRENT_TIMESTAMP.
--mysql57 uses MySQL 5.7, where OFF is the default. --control leaves out the failed insert that advances the cluster's counter.
"""
import contextlib
import sys

import pymysql
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_rollback() -> None:
    is_mysql57 = "--mysql57" in sys.argv
    if is_mysql57:
        source = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX")
    else:
        source = MySQL(["explicit_defaults_for_timestamp=OFF"])
    source.query("CREATE DATABASE shop", "SET explicit_defaults_for_timestamp = ON",
                 "CREATE TABLE shop.orders (id INT PRIMARY KEY AUTO_INCREMENT, code INT UNIQUE, paid_at TIMESTAMP NOT NULL)",
                 "INSERT INTO shop.orders (code, paid_at) VALUES (1, '2020-01-02 03:04:05')")
    cluster = Cluster(1)
    cluster.follow(source)
    cluster.run("migrate", "cutover", *(["--source-restarts-read-only"] if is_mysql57 else []))
    if not IS_CONTROL:
        with contextlib.suppress(pymysql.IntegrityError):
            cluster.nodes[0].query("INSERT INTO shop.orders (code, paid_at) VALUES (1, NOW())")
    cluster.run("migrate", "rollback")
    paid_at = str(source.query("UPDATE shop.orders SET code = 2", "SELECT paid_at FROM shop.orders")[0][0])
    expect(paid_at == "2020-01-02 03:04:05", f"after the rollback, an UPDATE of another column overwrote paid_at with {paid_at}")
    new_id = source.query("INSERT INTO shop.orders (code, paid_at) VALUES (3, NOW())", "SELECT LAST_INSERT_ID()")[0][0]
    expect(IS_CONTROL or new_id > 2, f"the source gave out id {new_id} again")


run_scenario(check_rollback)
