"""CUT-8: MySQL 5.7 applies keyless rows, mixed engines and changes of the time zone in one transaction of the cluster."""

from harness import Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(["log_slave_updates", "master_info_repository=TABLE", "relay_log_info_repository=TABLE"], "MYSQL57_PREFIX"), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (instant TIMESTAMP NULL, hour INT AS (HOUR(instant)) STORED, state TEXT)",
                 "CREATE TABLE d.visits (id INT) ENGINE = MyISAM")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    insert = "INSERT INTO d.t (instant, state) VALUES ('2026-01-01 05:00', 'a')"
    node.query("BEGIN", "INSERT INTO d.visits VALUES (1)", "SET time_zone = '+10:00'", insert, "UPDATE d.t SET state = 'b'", "UPDATE d.t SET state = 'c'",
               "SET time_zone = '-07:00'", insert, "COMMIT")
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr)
    for statement in "SELECT * FROM d.t", "SELECT * FROM d.visits":
        expect(source.query(statement) == node.query(statement), f"{statement} gives {source.query(statement)} on the source")


run_scenario(scenario)
