"""information_schema.TABLES.AUTO_INCREMENT is 1 for an empty table that a statement has opened.
"""

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

CREATE = "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a INT)"
CASES = [[CREATE + " AUTO_INCREMENT = 1"], [CREATE, "ALTER TABLE t ADD KEY (a)"], [CREATE, "ANALYZE TABLE t"], [CREATE, "SHOW CREATE TABLE t"]]


def get_counter(server, statements):
    return server.query("DROP DATABASE IF EXISTS shop", "CREATE DATABASE shop", "USE shop", *statements, "SELECT * FROM t" if IS_CONTROL else "DO 1",
                        "SELECT AUTO_INCREMENT FROM information_schema.TABLES WHERE TABLE_SCHEMA = 'shop'")[0][0]


def compare_servers():
    expected, actual = ([get_counter(server, statements) for statements in CASES] for server in [MySQL(), Cluster(1).get_leader()])
    expect(actual == expected, f"AUTO_INCREMENT: MySQL {expected}, Transload {actual}")


run_scenario(compare_servers)
