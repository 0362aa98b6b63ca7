"""CUT-8, EVENT-2: ALTER EVENT from a latin1 session on the cluster must not turn the event's literals into question marks after a rollback.

Control: the statement alters the event from a utf8mb4 session.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.log (id INT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(40))",
                 "CREATE TABLE d.jobs (state VARCHAR(40) PRIMARY KEY)", "INSERT INTO d.jobs VALUES ('??')",
                 "CREATE EVENT d.e ON SCHEDULE EVERY 1 SECOND DO BEGIN DELETE FROM d.jobs WHERE state = '完了'; INSERT INTO d.log (note) VALUES ('完了'); END")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    try:
        node.query(f"SET NAMES {'utf8mb4' if IS_CONTROL else 'latin1'}", "ALTER EVENT d.e COMMENT 'nightly'")
    except pymysql.MySQLError as error:
        expect(error.args[0] == 1235 and not IS_CONTROL, f"ALTER EVENT failed: {error}")
    node.query("SET NAMES latin1", "CREATE EVENT d.plain ON SCHEDULE EVERY 1 DAY DO DO 'a'", "ALTER EVENT d.plain DISABLE")
    wait_until(lambda: node.query("SELECT 1 FROM d.log"), "a run")
    state_query = "SELECT note, (SELECT COUNT(*) FROM d.jobs) FROM d.log ORDER BY id DESC LIMIT 1"
    before = node.query(state_query)[0]
    cluster.run("migrate", "rollback")
    last_id = source.query("SELECT MAX(id) FROM d.log")[0][0]
    wait_until(lambda: source.query(f"SELECT 1 FROM d.log WHERE id > {last_id}"), "a run on the source")
    after = source.query(state_query)[0]
    expect(after[0] != "??" and after[1] == 1, f"note and remaining job count: {before} on the cluster, {after} after the rollback")


run_scenario(check_scenario)
