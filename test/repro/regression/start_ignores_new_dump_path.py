"""After `abort`, `start` reads the dump that it is given."""
import gzip
import subprocess

from harness import DIRECTORY, IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def run_mysqldump(source: MySQL) -> str:
    path = str(DIRECTORY / "dump.sql")
    subprocess.run([f"{source.prefix}/bin/mysqldump", "--no-defaults", "--host=127.0.0.1", f"--port={source.port}", f"--user={source.user}",
                    f"--password={PASSWORD}", "--single-transaction", "--source-data=2", "--set-gtid-purged=ON", f"--result-file={path}",
                    "--databases", "d"], check=True, capture_output=True)
    return path


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)", "INSERT INTO d.orders VALUES (1)")
    complete_path, truncated_path = run_mysqldump(source), DIRECTORY / "truncated.sql.gz"
    with open(complete_path, "rb") as content:
        truncated_path.write_bytes(gzip.compress(content.read()[:-300]))
    cluster.run("migrate", "start", "--source", source.url, "--dump", str(truncated_path))
    assert cluster.run("migrate", "wait", check=False).returncode
    cluster.run("migrate", "abort", *(["--discard"] if IS_CONTROL else []))
    if cluster.run("migrate", "start", "--source", source.url, "--dump", complete_path, check=IS_CONTROL).returncode:
        return
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, f"start accepted dump.sql, and then: {result.stderr[-100:]}")


run_scenario(scenario)
