"""A source without an option file refuses writes, after a restart, to a database that was created after the cutover."""
import signal

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.kill(signal.SIGTERM)
    source.command = [source.command[0], "--no-defaults", *(f"--{option}" for option in source.option_path.read_text().splitlines()[1:])]
    source.start()
    source.query("CREATE DATABASE d", "CREATE TABLE d.first (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    database, node = "d" if IS_CONTROL else "tenant", cluster.nodes[0]
    node.query(f"CREATE DATABASE IF NOT EXISTS {database}")
    node.query(f"CREATE TABLE {database}.t (id INT PRIMARY KEY, side TEXT)", f"INSERT INTO {database}.t VALUES (1, 'cluster')")
    wait_until(lambda: source.query(f"SELECT * FROM {database}.t"), "the reverse stream")
    print(cluster.run("migrate", "finish").stdout)
    source.kill(signal.SIGTERM)
    source.start()
    node.query(f"INSERT INTO {database}.t VALUES (2, 'cluster')")
    try:
        source.query(f"INSERT INTO {database}.t VALUES (2, 'source')")
    except pymysql.MySQLError as error:
        assert error.args[0] in (1290, 3989), error
        return
    expect(False, f"both sides acknowledged an insert of id 2 into {database}.t")


run_scenario(scenario)
