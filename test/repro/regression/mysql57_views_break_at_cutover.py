"""A view of MySQL 5.7 whose syntax MySQL 8 rejects does not pass the migration unnoticed."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

GROUPED = f"SELECT v FROM d.t GROUP BY v {'ORDER BY v ' if IS_CONTROL else ''}DESC"


def scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, v INT)", "INSERT INTO d.t VALUES (1, 1)",
                 f"CREATE VIEW d.loaded AS {GROUPED}")
    if cluster.run("migrate", "start", "--source", source.url, check=IS_CONTROL).returncode:
        return
    cluster.run("migrate", "wait")
    source.query(f"CREATE VIEW d.streamed AS {GROUPED}", f"CREATE VIEW d.ranked AS SELECT v AS {'`rank`' if IS_CONTROL else 'rank'} FROM d.t")
    if cluster.run("migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream", check=IS_CONTROL).returncode:
        return
    errors = {}
    for view in "loaded", "streamed", "ranked":
        try:
            cluster.get_leader().query(f"SELECT * FROM d.{view}")
        except pymysql.MySQLError as error:
            errors[view] = error.args[0]
    expect(not errors, f"the cutover succeeded, and the views give the errors {errors}")


run_scenario(scenario)
