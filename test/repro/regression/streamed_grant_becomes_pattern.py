"""Under partial_revokes, the database name of a streamed GRANT is literal."""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, run_scenario, wait_until


def read_other_database(server: Server) -> list[tuple] | None:
    try:
        return server.query("SELECT * FROM axb.t", user="reader")
    except pymysql.MySQLError as error:
        if error.args[0] not in (1044, 1142):
            raise
        return None


def scenario() -> None:
    source, cluster = MySQL(["partial_revokes=ON"]), Cluster(1)
    source.query("CREATE DATABASE a_b", "CREATE TABLE a_b.t (id INT PRIMARY KEY)", "CREATE DATABASE axb",
                 "CREATE TABLE axb.t (id INT PRIMARY KEY, note TEXT)", "INSERT INTO axb.t VALUES (1, 'private')",
                 f"CREATE USER reader IDENTIFIED BY '{PASSWORD}'")
    grant = "GRANT SELECT ON a_b.* TO reader"
    if IS_CONTROL:
        source.query(grant)
    cluster.follow(source)
    if not IS_CONTROL:
        source.query(grant)
    source.query("INSERT INTO a_b.t VALUES (1)")
    wait_until(lambda: cluster.nodes[0].query("SELECT * FROM a_b.t"), "the stream")
    assert read_other_database(source) is None
    rows = read_other_database(cluster.nodes[0])
    expect(rows is None, f"an account with a grant on a_b read {rows} from axb, which the source refuses")


run_scenario(scenario)
