"""MIG-7: a MyISAM table that the application keeps updating follows the source, also beside a function that creates a temporary table."""

import time

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def run():
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.hits (id INT PRIMARY KEY, total INT) ENGINE=MyISAM", "INSERT INTO shop.hits VALUES (1, 0)")
    if not IS_CONTROL:  # The function is never called.
        source.query("CREATE FUNCTION shop.build_report() RETURNS INT READS SQL DATA BEGIN CREATE TEMPORARY TABLE report (a INT); RETURN 1; END")
    cluster.follow(source)
    with source.connect() as connection:
        deadline = time.monotonic() + 8
        while time.monotonic() < deadline:
            query(connection, "UPDATE shop.hits SET total = total + 1")
            time.sleep(0.002)
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, result.stderr[-500:])
    expect("must be copied again" not in cluster.nodes[0].log_path.read_text(), "the equal table shop.hits was invalidated")
    cluster.run("migrate", "cutover")
    expect(cluster.nodes[0].query("TABLE shop.hits") == source.query("TABLE shop.hits"), "shop.hits differs")


run_scenario(run)
