"""MIG-2: a table is blocked if its tablespace becomes encrypted, or if it inherits encryption and is renamed while the stream lags."""
import os

from harness import DIRECTORY, Cluster, MySQL, expect, run_scenario, wait_until


def check_table_is_blocked(name: str, *statements: str) -> None:
    source = MySQL([f"plugin_dir={os.environ['MYSQL80_PREFIX']}/lib/plugin", "early_plugin_load=keyring_file.so",
                    f"loose_keyring_file_data={DIRECTORY}/keyring/{name}"], "MYSQL80_PREFIX")
    cluster = Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLESPACE shared ADD DATAFILE 'shared.ibd'", "CREATE TABLE d.plain (id INT PRIMARY KEY)",
                 "CREATE TABLE d.cards (id INT PRIMARY KEY) TABLESPACE shared")
    cluster.follow(source)
    cluster.run("migrate", "pause")
    executed = source.query("USE d", *statements, "SELECT @@global.gtid_executed")[0][0]
    cluster.run("migrate", "resume")
    wait_until(lambda: cluster.get_status().get("migration", {}).get("applied_gtid_set") == executed, "the stream")
    names = [table["name"] for table in wait_until(lambda: cluster.get_status().get("migration", {}).get("invalid_tables"), "an invalid table")]
    expect(names == [name], f"the invalid tables are {names}")


def scenario() -> None:
    check_table_is_blocked("cards", "ALTER TABLESPACE shared ENCRYPTION='Y'")
    check_table_is_blocked("tokens", "ALTER DATABASE d ENCRYPTION='Y'", "CREATE TABLE staged (id INT PRIMARY KEY)",
                           "RENAME TABLE plain TO renamed, staged TO tokens", "INSERT INTO tokens VALUES (1)")


run_scenario(scenario)
