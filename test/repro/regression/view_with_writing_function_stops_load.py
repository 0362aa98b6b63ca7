"""A view that calls a function which writes is loaded."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    write = "" if IS_CONTROL else "UPDATE counter SET n = n + 1;"
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE counter (n INT)", "INSERT INTO counter VALUES (0)",
                 f"CREATE FUNCTION get_number() RETURNS INT DETERMINISTIC BEGIN {write} RETURN (SELECT n FROM counter); END",
                 "CREATE VIEW next_number AS SELECT get_number() AS n", "SELECT * FROM next_number")
    if cluster.run("migrate", "check", "--source", source.url, check=IS_CONTROL).returncode:
        return
    cluster.run("migrate", "start", "--source", source.url)
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, result.stderr.strip().rpartition("\n")[2])


run_scenario(scenario)
