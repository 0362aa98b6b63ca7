"""P10, MIG-14: after DISCARD PARTITION ... TABLESPACE on MySQL 5.7.20, the automatic recopy crashes the source, although no application reads the table.

Cause: the recopy sends `SELECT id FROM t FORCE INDEX (PRIMARY) ORDER BY id LIMIT 1`, an ordered scan of all partitions, and mysqld aborts in
ha_innobase::index_read (a MySQL bug). HasDiscardedTablespace (source/tablespace.go) runs only after a read has failed. Also on afe241f.
Probing first is no fix: the new probe, `SELECT 1 FROM t PARTITION (p2) LIMIT 1`, crashes 5.7.20 too.
--control pauses the migration, so that it sends no query after the DISCARD.
"""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_source_survives() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 3", "INSERT INTO d.t VALUES (1), (2), (3)")
    cluster.follow(source)
    if IS_CONTROL:
        cluster.run("migrate", "pause")
    source.query("ALTER TABLE d.t DISCARD PARTITION p2 TABLESPACE")
    time.sleep(5)
    expect(source.is_running(), f"mysqld crashed: {[line for line in source.log_path.read_text().splitlines() if line.startswith('Query')]}")


run_scenario(check_source_survives)
