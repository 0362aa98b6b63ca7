"""On MySQL 5.7, the programs of database `Shop` are taken for those of `shop`, so a valid source cannot be migrated.

information_schema.ROUTINES, TRIGGERS and EVENTS of MySQL 5.7 compare database names without case. `migrate start --databases shop`
then reads `SHOW CREATE PROCEDURE shop.other`, which does not exist.

MIG-1, MIG-3, MIG-24.
Control: the second database is named `Shop2`.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

OTHER_DATABASE = "Shop2" if IS_CONTROL else "Shop"


def check_scenario() -> None:
    source, cluster = MySQL(["log_slave_updates=ON", "binlog_format=ROW"], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
                 f"CREATE DATABASE {OTHER_DATABASE}", f"CREATE PROCEDURE {OTHER_DATABASE}.other() SELECT 1")
    result = cluster.run("migrate", "start", "--source", source.url, "--databases", "shop", check=False)
    expect(result.returncode == 0, f"migrate start --databases shop failed: {result.stderr.strip()}")
    cluster.run("migrate", "wait")


run_scenario(check_scenario)
