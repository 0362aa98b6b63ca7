"""The stream follows a switchover that leaves the old server writable. With a limited account, the status says that the lag is unknown."""
import time

from harness import Cluster, Link, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    demoted, promoted, cluster = MySQL(), MySQL(), Cluster(1)
    demoted.query("CREATE DATABASE d")
    promoted.query(f"SET gtid_next = '{demoted.query('SELECT @@gtid_executed')[0][0]}'", "CREATE DATABASE d")
    link = Link(demoted.port)
    demoted.url = demoted.url.replace(demoted.address, f"127.0.0.1:{link.port}")
    cluster.follow(demoted)
    link.target_port = promoted.port
    promoted.query("CREATE TABLE d.t (id INT PRIMARY KEY)")
    time.sleep(2)
    expect(cluster.get_status()["migration"]["stream"]["lag_seconds"] or cluster.nodes[0].query("SHOW TABLES FROM d"), "the lag is 0 without the new table")
    cluster.run("migrate", "wait")
    expect(not cluster.get_status()["migration"]["stream"].get("lag_is_unknown"), "the lag is unknown although logins succeed")
    promoted.query("SET sql_log_bin = 0", "CREATE USER limited IDENTIFIED BY 'secret' WITH MAX_CONNECTIONS_PER_HOUR 1000", "GRANT ALL ON *.* TO limited")
    cluster.run("migrate", "resume", "--source", f"mysql://limited:secret@{promoted.address}")
    wait_until(lambda: cluster.get_status()["migration"]["stream"].get("lag_is_unknown"), "lag_is_unknown")


run_scenario(scenario)
