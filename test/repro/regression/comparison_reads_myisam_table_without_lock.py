"""Writes to a table that default_storage_engine has made MyISAM cause no difference that would block the cutover."""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    source.query("SET default_storage_engine = MyISAM", "CREATE TABLE d.hits (id INT PRIMARY KEY, hit_count INT)" + (" ENGINE=MyISAM" if IS_CONTROL else ""),
                 "INSERT INTO d.hits VALUES (1, 0)")
    with source.connect() as connection:
        deadline = time.monotonic() + 12
        while time.monotonic() < deadline:
            query(connection, "UPDATE d.hits SET hit_count = hit_count + 1")
    wait_until(lambda: cluster.nodes[0].query("TABLE d.hits") == source.query("TABLE d.hits"), "equal rows")
    result = cluster.run("migrate", "cutover", check=False)
    expect("differ" not in result.stderr, f"the rows are equal, but: {result.stderr.strip()[-400:]}")
    assert result.returncode == 0, result.stderr


run_scenario(scenario)
