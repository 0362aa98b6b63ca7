"""K73: All sessions use one time zone that is not the global one. The old source applies the cluster's update in the global zone,
misses the entry of a functional index on a TIMESTAMP, and has a corrupt index after the rollback.

Control: the sessions use the global zone.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

SET_ZONE = f"SET time_zone = '{'+00:00' if IS_CONTROL else '+05:00'}'"


def check_scenario() -> None:
    source, cluster = MySQL(["default_time_zone=+00:00"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, ts TIMESTAMP NULL, KEY ((DATE(ts))))", SET_ZONE,
                 "INSERT INTO d.t VALUES (1, '2020-01-02 03:30')")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query(SET_ZONE, "UPDATE d.t SET ts = '2020-01-05 12:00'")
    cluster.run("migrate", "rollback")
    messages = [row[3] for row in source.query("CHECK TABLE d.t")]
    expect(messages == ["OK"], f"CHECK TABLE on the source: expected OK, actual {messages}")


run_scenario(check_scenario)
