"""After a takeover from MySQL 5.7 or 8.0.21, a text parameter has the collation of the connection at its execution.

Usage: SCRIPT [MYSQL57_PREFIX | MYSQL80_PREFIX] [--control]. The control sets the collation before PREPARE.
"""
import sys

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

PREPARE, SET_NAMES = "PREPARE p FROM 'SELECT ? IN (''A'', ''B''), HEX(10) = ?'", "SET NAMES utf8mb4 COLLATE utf8mb4_bin"
STATEMENTS = [*((SET_NAMES, PREPARE) if IS_CONTROL else (PREPARE, SET_NAMES)), "SET @v = 'a'", "EXECUTE p USING @v, @v"]


def scenario() -> None:
    prefix_variable = next((argument for argument in sys.argv if argument.endswith("_PREFIX")), "MYSQL80_PREFIX")
    source, cluster = MySQL(prefix_variable=prefix_variable), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    expected = source.query(*STATEMENTS)
    cluster.follow(source)
    with source.option_path.open("a") as option_file:
        option_file.write("super_read_only=ON\n")
    cluster.run("migrate", "cutover", "--no-reverse-stream", *(["--source-restarts-read-only"] if prefix_variable == "MYSQL57_PREFIX" else []))
    actual = cluster.nodes[0].query(*STATEMENTS)
    expect(actual == expected, f"source {expected}, cluster {actual}")


run_scenario(scenario)
