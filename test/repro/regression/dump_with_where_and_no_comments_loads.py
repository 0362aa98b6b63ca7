"""A cutover does not succeed without the rows that mysqldump --where --skip-comments has omitted."""
import subprocess

from harness import DIRECTORY, IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def make_dump(source: MySQL, *options: str) -> str:
    path = DIRECTORY / "dump.sql"
    subprocess.run([f"{source.prefix}/bin/mysqldump", "--no-defaults", "--host=127.0.0.1", f"--port={source.port}", f"--user={source.user}",
                    f"--password={PASSWORD}", "--single-transaction", "--source-data=2", "--set-gtid-purged=ON", f"--result-file={path}", *options],
                   check=True, capture_output=True)
    return str(path)


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)", "INSERT INTO d.orders VALUES (1), (2), (3)")
    path = make_dump(source, "--where=id < 2", "--comments" if IS_CONTROL else "--skip-comments", "--databases", "d")
    for command in (["start", "--source", source.url, "--dump", path], ["wait"], ["cutover"]):
        if cluster.run("migrate", *command, check=False).returncode:
            return
    row_count = cluster.get_leader().query("SELECT COUNT(*) FROM d.orders")[0][0]
    expect(row_count == 3, f"after the cutover the cluster has {row_count} of 3 rows")


run_scenario(scenario)
