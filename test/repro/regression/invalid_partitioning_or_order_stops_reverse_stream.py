"""After a cutover, the cluster rejects the PARTITION BY KEY () and the ALTER TABLE ... ORDER BY that the old source would reject.

Control: the statements are valid.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

EXPECTED_ERRORS = {
    f"CREATE TABLE d.t (id INT PRIMARY KEY, code INT {'' if IS_CONTROL else 'UNIQUE'}) PARTITION BY KEY () PARTITIONS 2": 1503,
    f"ALTER TABLE d.other ORDER BY {'id' if IS_CONTROL else 'missing'}": 1054,
}


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.other (id INT PRIMARY KEY) ENGINE = MyISAM")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    error_numbers = []
    for statement in EXPECTED_ERRORS:
        try:
            cluster.nodes[0].query(statement)
        except pymysql.MySQLError as error:
            error_numbers.append(error.args[0])
    expected = [] if IS_CONTROL else list(EXPECTED_ERRORS.values())
    expect(error_numbers == expected, f"errors: expected {expected}, actual {error_numbers}")
    cluster.run("migrate", "rollback")


run_scenario(scenario)
