"""Bytes of ASCII punctuation are letters in a swe7 column, and in the literals and defaults of a swe7 client."""
from harness import Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    results = []
    for server in MySQL(), Cluster(1).nodes[0]:
        server.query("CREATE DATABASE d", "CREATE TABLE d.t (s CHAR(1) CHARSET swe7)", "INSERT INTO d.t VALUES (0x7B)",
                     "SET NAMES swe7", "CREATE TABLE d.u (c CHAR(1) CHARSET utf8mb4 DEFAULT '{')", "INSERT INTO d.u VALUES (DEFAULT), ('{')")
        results.append((server.query("TABLE d.t"), server.query("SELECT HEX(c), HEX(CONVERT(s USING utf8mb4)) FROM d.u, d.t")))
    expect(results[0] == results[1], f"expected {results[0]}, actual {results[1]}")


run_scenario(scenario)
