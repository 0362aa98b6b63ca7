"""A load from a dump keeps the index of an ENUM value whose label occurs twice."""
import subprocess

from harness import DIRECTORY, IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "SET sql_mode = ''", "CREATE TABLE d.t (id INT PRIMARY KEY, e ENUM('a', 'b', 'a'))",
                 "INSERT INTO d.t VALUES (1, 3)")
    dump_path = DIRECTORY / "d.sql"
    subprocess.run([f"{source.prefix}/bin/mysqldump", "--no-defaults", "-h127.0.0.1", f"-P{source.port}", "-uadmin", f"-p{PASSWORD}",
                    "--single-transaction", "--source-data=2", "--set-gtid-purged=ON", "--default-character-set=utf8mb4",
                    "--databases", "d", "--result-file", dump_path], check=True, capture_output=True)
    cluster.follow(source, "--databases", "d", *([] if IS_CONTROL else ["--dump", str(dump_path)]))
    cluster.run("migrate", "cutover")
    expected, actual = (server.query("SELECT e + 0 FROM d.t") for server in (source, cluster.get_leader()))
    expect(actual == expected, f"after the cutover the cluster has {actual} and the source {expected}")


run_scenario(scenario)
