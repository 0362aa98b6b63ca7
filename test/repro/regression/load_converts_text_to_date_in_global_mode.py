"""MIG-3, MIG-18: a search finds a loaded row by an indexed virtual date that only the ALLOW_INVALID_DATES of its writer's session accepts.

--control uses a valid date.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

SET_MODE = "SET sql_mode = 'ALLOW_INVALID_DATES'"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    day = "2020-02-20" if IS_CONTROL else "2020-02-30"
    source.query(SET_MODE, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, input CHAR(10), day DATE AS (DATE(input)), KEY (day))",
                 f"INSERT INTO d.t (id, input) VALUES (1, '{day}')")
    cluster.follow(source)
    exit_code = cluster.run("migrate", "verify", check=False).returncode
    expected, actual = (server.query(SET_MODE, f"SELECT id FROM d.t WHERE day = '{day}'") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"the source finds {expected} and the cluster {actual}; verify exits with {exit_code}")


run_scenario(scenario)
