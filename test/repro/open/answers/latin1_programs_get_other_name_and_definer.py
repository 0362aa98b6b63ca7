"""MIG-3: programs arrive exactly.

Trigger: before the load, a latin1 client has created a procedure with a non-ASCII name, and a trigger with a non-ASCII definer.
Expected: both work after the cutover, or the migration is refused.
Actual: the cutover succeeds. The procedure is named zÃ¤hlen (CALL gets 1305), and each INSERT into the trigger's table gets 1449.
Comments change likewise. `migrate verify` reports the name, but not the definer.
Control: a utf8mb4 client creates them.
Cause: inferred from the results: SHOW CREATE has the name, definer and comment in UTF-8 and only parameters and body in
character_set_client, but the load decodes the whole text as the latter. See also latin1_event_name_crashes_every_leader.py.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

STATEMENTS = "CALL d.`zählen`()", "INSERT INTO d.t VALUES (1)"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (a INT)", "CREATE USER 'josé'@'%'", "GRANT ALL ON d.* TO 'josé'@'%'")
    source.query("USE d", "CREATE PROCEDURE `zählen`() SELECT 1",
                 "CREATE DEFINER='josé'@'%' TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET NEW.a = 2", charset="utf8mb4" if IS_CONTROL else "latin1")
    source.query(*STATEMENTS)
    cluster.follow(source)
    if cluster.run("migrate", "cutover", check=IS_CONTROL).returncode:
        return
    errors = []
    for statement in STATEMENTS:
        try:
            cluster.nodes[0].query(statement)
        except pymysql.MySQLError as error:
            errors.append(error.args)
    expect(not errors, f"after the cutover: {errors}")


run_scenario(scenario)
