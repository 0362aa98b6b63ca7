"""MIG-2: a table is blocked if its tablespace becomes encrypted, or if it inherits encryption and is renamed while the stream lags.

The recopy of the first table can restart the stream just as that applies the rename of the second.
"""
import os

from harness import DIRECTORY, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source = MySQL([f"plugin_dir={os.environ['MYSQL80_PREFIX']}/lib/plugin", "early_plugin_load=keyring_file.so",
                    f"loose_keyring_file_data={DIRECTORY}/keyring/keys"], "MYSQL80_PREFIX")
    cluster = Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLESPACE shared ADD DATAFILE 'shared.ibd'", "CREATE TABLE d.plain (id INT PRIMARY KEY)",
                 "CREATE TABLE d.cards (id INT PRIMARY KEY) TABLESPACE shared")
    cluster.follow(source)
    cluster.run("migrate", "pause")
    executed = source.query("USE d", "ALTER TABLESPACE shared ENCRYPTION='Y'", "ALTER DATABASE d ENCRYPTION='Y'", "CREATE TABLE staged (id INT PRIMARY KEY)",
                            "RENAME TABLE plain TO renamed, staged TO tokens", "INSERT INTO tokens VALUES (1)", "SELECT @@global.gtid_executed")[0][0]
    cluster.run("migrate", "resume")
    wait_until(lambda: cluster.get_status().get("migration", {}).get("applied_gtid_set") == executed, "the stream")
    names = sorted(table["name"] for table in cluster.get_status()["migration"].get("invalid_tables", []))
    expect(names == ["cards", "tokens"], f"the invalid tables are {names}")


run_scenario(scenario)
