"""MIG-10, MIG-24: DDL that MySQL 5.7 logged keeps its meaning after an in-place upgrade of the source. --control omits the upgrade."""
import os
import signal

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario():
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE shop")
    cluster.follow(source)
    cluster.run("migrate", "pause")
    source.query("CREATE TABLE shop.orders (id INT PRIMARY KEY CHECK (id > 5), note VARCHAR(9) CHARSET utf8mb4)", "INSERT INTO shop.orders VALUES (1, 'a')")
    source.kill(signal.SIGTERM)
    if not IS_CONTROL:
        prefix = os.environ["MYSQL80_PREFIX"]
        source.command[0] = f"{prefix}/bin/mysqld"
        source.option_path.write_text(source.option_path.read_text().replace(f"basedir={source.prefix}", f"basedir={prefix}"))
    source.start()
    cluster.run("migrate", "resume")
    cluster.run("migrate", "wait")
    select = "SELECT id FROM shop.orders WHERE note = 'a '"
    expected, actual = source.query(select), cluster.nodes[0].query(select)
    result = cluster.run("migrate", "verify", check=False)
    expect(actual == expected and result.returncode == 0, f"the cluster returns {actual}, the source {expected}; migrate verify exits with {result.returncode}")


run_scenario(scenario)
