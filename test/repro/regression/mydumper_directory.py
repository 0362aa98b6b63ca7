"""A directory of mydumper 0.10 loads despite a dot in a database's name, ANSI_QUOTES and an omitted column, and is refused under NO_BACKSLASH_ESCAPES."""
import subprocess

from harness import DIRECTORY, PASSWORD, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    # With cached statistics, MySQL 8.0.21 blocks mydumper behind its own read lock.
    source, cluster = MySQL(["information_schema_stats_expiry=0", "sql_mode=ANSI_QUOTES"], "MYSQL80_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE `shop.example`", "USE `shop.example`", "CREATE TABLE notes (id INT PRIMARY KEY, note TEXT)", "INSERT INTO notes VALUES (1, 'a')",
                 "CREATE TABLE orders (id INT PRIMARY KEY, created_at DATETIME DEFAULT CURRENT_TIMESTAMP)", "INSERT INTO orders VALUES (1, '2020-01-01')")
    path = str(DIRECTORY / "dump")
    subprocess.run(["mydumper", "--host=127.0.0.1", f"--port={source.port}", f"--user={source.user}", f"--password={PASSWORD}",
                    "--database=shop.example", f"--outputdir={path}"], check=True)
    source.query("SET GLOBAL sql_mode = NO_BACKSLASH_ESCAPES")
    expect(cluster.run("migrate", "check", "--source", source.url, "--dump", path, check=False).returncode, "NO_BACKSLASH_ESCAPES is accepted")
    source.query("SET GLOBAL sql_mode = ANSI_QUOTES")
    cluster.run("migrate", "start", "--source", source.url, "--dump", path)
    for command in "wait", "verify":
        result = cluster.run("migrate", command, check=False)
        expect(result.returncode == 0, result.stderr[-400:])


run_scenario(scenario)
