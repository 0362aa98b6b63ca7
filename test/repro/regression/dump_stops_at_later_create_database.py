"""A dump loads if the source has created a database since."""
import subprocess

from harness import DIRECTORY, IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def make_dump(source: MySQL, *options: str) -> str:
    path = DIRECTORY / "dump.sql"
    subprocess.run([f"{source.prefix}/bin/mysqldump", "--no-defaults", "--host=127.0.0.1", f"--port={source.port}", f"--user={source.user}",
                    f"--password={PASSWORD}", "--single-transaction", "--source-data=2", "--set-gtid-purged=ON", f"--result-file={path}", *options],
                   check=True, capture_output=True)
    return str(path)


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)", "INSERT INTO d.orders VALUES (1)")
    path = make_dump(source, "--all-databases")
    source.query("CREATE DATABASE reports", "CREATE TABLE reports.totals (id INT PRIMARY KEY)")
    if IS_CONTROL:
        path = make_dump(source, "--all-databases")
    cluster.run("migrate", "start", "--source", source.url, "--dump", path)
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, result.stderr.strip().splitlines()[-1])
    cluster.run("migrate", "verify")


run_scenario(scenario)
