"""After a cutover from MySQL 5.7 by release 637b8e9, utf8mb4 in a view has the collation that it had on the source.

--control migrates with this release.
"""
import os
import signal

from harness import IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX")
    cluster = Cluster(1, binary=TRANSLOAD if IS_CONTROL else os.environ["TRANSLOAD_637B8E9"])
    expected = source.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (name VARCHAR(9) PRIMARY KEY)", "INSERT INTO t VALUES ('a ')",
                            "CREATE VIEW v AS SELECT CONVERT(name USING utf8mb4) = 'a' AS is_equal FROM t", "SELECT * FROM v")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    node = cluster.nodes[0]
    node.kill(signal.SIGTERM)
    node.command[0] = TRANSLOAD
    cluster.start()
    actual = node.query("TABLE d.v")
    expect(actual == expected, f"the source returned {expected}, and the cluster returns {actual}")


run_scenario(scenario)
