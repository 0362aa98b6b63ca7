"""SQL-1, CLIENT-5: results are sent in character_set_results.

Trigger: a latin1 connection reads a JSON column with a non-ASCII character and writes the document back. So does a restore of
`mysqldump --default-character-set=latin1`. Control: utf8mb4.
Expected: as in MySQL, the client reads "é" and the stored document does not change.
Actual: the column is sent in UTF-8, so the client reads "Ã©" and stores that.
Cause (proven by reading): internal/sql/expression/value.go:106 skips the conversion for a stored type without a collation, which JSON is.
"""
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def rewrite_document(server: Server) -> list[tuple]:
    server.query("CREATE DATABASE d", "CREATE TABLE d.t (j JSON)", """INSERT INTO d.t VALUES ('["é"]')""")
    options = dict(charset="utf8mb4" if IS_CONTROL else "latin1")
    [(document,)] = server.query("SELECT j FROM d.t", **options)
    server.query(f"UPDATE d.t SET j = '{document}'", **options)
    return server.query("SELECT j FROM d.t")


def scenario() -> None:
    expected, actual = rewrite_document(MySQL()), rewrite_document(Cluster(1).get_leader())
    expect(actual == expected, f"MySQL: {expected}; Transload: {actual}")


run_scenario(scenario)
