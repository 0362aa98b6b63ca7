"""CUT-8: the old source applies an update from another time zone to a table with a functional index on a TIMESTAMP."""

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, ts TIMESTAMP NULL, KEY ((DATE(ts))))", "SET time_zone = '+00:00'",
                 "INSERT INTO d.t VALUES (1, '2020-01-01 23:30')")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query(f"SET time_zone = '{'+00:00' if IS_CONTROL else '+05:00'}'", "UPDATE d.t SET ts = '2020-01-01 12:00'")
    result = cluster.run("migrate", "rollback", "--timeout", "20s", check=False)
    errors = [line[:160] for line in source.log_path.read_text(errors="replace").splitlines() if "Assertion failure" in line or "not found on update" in line]
    expect(not errors, f"the old source logged {errors}")
    expect(result.returncode == 0, result.stderr.strip())


run_scenario(scenario)
