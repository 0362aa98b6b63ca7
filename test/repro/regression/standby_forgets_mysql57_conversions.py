"""STANDBY-1, STANDBY-3, UPG-1: `standby start` must keep transload_mysql_version of a cluster that 637b8e9 took over from MySQL 5.7.

Control: release 96ea947 makes the cutover, and stores the version as a setting.
"""
import subprocess

from fixtures import open_cluster, start_source
from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario, wait_until

SELECTS = "SELECT GREATEST(n, '9') FROM d.t WHERE id = 1", "SELECT n FROM d.t GROUP BY n LIMIT 1", "SELECT @@transload_mysql_version"


def take_over(primary: Cluster) -> None:
    source = start_source(prefix_variable="MYSQL57_PREFIX")
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 10), (2, 1)")
    primary.follow(source)
    primary.run("migrate", "cutover", "--no-reverse-stream", "--source-restarts-read-only")
    primary.run("migrate", "finish")


def check_scenario() -> None:
    primary, standby = open_cluster("mysql57-conversions", "96ea947" if IS_CONTROL else "637b8e9", take_over), Cluster(1, start=False)
    east, west = primary.nodes[0], standby.nodes[0]
    expected = [east.query(select)[0][0] for select in SELECTS]
    primary.run("backup", "--output", str(DIRECTORY / "backup"))
    subprocess.run([TRANSLOAD, "restore", "--data-dir", west.data_directory, "--input", DIRECTORY / "backup", "--read-only"], check=True, capture_output=True)
    west.command = [TRANSLOAD, "node", f"--data-dir={west.data_directory}", f"--listen={west.address}"]
    standby.start()
    standby.run("standby", "start", "--source", east.url)
    standby.run("migrate", "wait")
    wait_until(lambda: "rows compared" in west.log_path.read_text(), "the first comparison")
    east.kill()
    standby.run("migrate", "promote", "--external-fence")
    actual = [west.query(select)[0][0] for select in SELECTS]
    expect(actual == expected, f"{SELECTS} give {expected} on the primary, and {actual} on its promoted standby")


run_scenario(check_scenario)
