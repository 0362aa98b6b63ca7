"""Windows, hash joins, IN subqueries, INTERSECT and EXCEPT continue on disk: 100 MB of rows with --memory=256MiB. Control: a tenth of the rows."""
import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario

ROW_COUNT = 10_000 if IS_CONTROL else 100_000
QUERIES = {
    "window": "SELECT COUNT(b) FROM (SELECT LAG(body, 1, '') OVER (ORDER BY body) AS b FROM d.t) w",
    "hash join": "SELECT COUNT(*) FROM d.t a JOIN d.t b ON a.body = b.body",
    "IN": "SELECT SUM(body IN (SELECT body FROM d.t)) FROM d.t",
    "INTERSECT": "SELECT COUNT(*) FROM (SELECT body FROM d.t INTERSECT SELECT body FROM d.t) i",
    "EXCEPT": "SELECT COUNT(*) FROM (SELECT body FROM d.t EXCEPT SELECT REVERSE(body) FROM d.t) e",
}


def scenario() -> None:
    node, failures = Cluster(1, ["--memory=256MiB"]).nodes[0], []
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, body VARBINARY(1000))")
    node.query(*["INSERT INTO d.t (body) VALUES " + ",".join(["(RANDOM_BYTES(1000))"] * 1000)] * (ROW_COUNT // 1000))
    for name, text in QUERIES.items():
        try:
            assert node.query(text) == [(ROW_COUNT,)], name
        except pymysql.MySQLError as error:
            failures.append(f"{name}: {error.args[0]}")
    expect(not failures, ", ".join(failures))


run_scenario(scenario)
