"""A row lock of an idle transaction that was open at the cutover stops neither the reverse stream nor a rollback."""
from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def check_source(source: MySQL) -> None:
    cluster = Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)")
    cluster.follow(source)
    client = source.connect()
    query(client, "BEGIN", "SELECT * FROM d.t WHERE id = 1" + ("" if IS_CONTROL else " FOR UPDATE"))
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    cluster.get_leader().query("UPDATE d.t SET n = 1")
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr.strip())
    expect(source.query("SELECT n FROM d.t") == [(1,)], "the source lacks the update")


def scenario() -> None:
    check_source(MySQL())
    check_source(MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX"))


run_scenario(scenario)
