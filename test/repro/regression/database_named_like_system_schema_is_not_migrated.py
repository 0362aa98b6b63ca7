"""A user database whose name equals a system schema's except for case, such as `SYS`, is omitted from a migration of all databases.

With lower_case_table_names=0, MySQL treats `SYS` and `sys` as different databases. `migrate start`, `verify`, `cutover` and
`finish` all exit with 0, the cluster lacks the database, and `finish` puts the only server that has it into offline_mode.

P2, MIG-2, MIG-3, MIG-18, CUT-14. A rejection by `migrate start` or `migrate cutover` also keeps the promises.
Control: the database is named `SYS2`.
"""
import pymysql
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

DATABASE_NAME = "SYS2" if IS_CONTROL else "SYS"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)", f"CREATE DATABASE {DATABASE_NAME}",
                 f"CREATE TABLE {DATABASE_NAME}.users (id INT PRIMARY KEY)", f"INSERT INTO {DATABASE_NAME}.users VALUES (1)")
    if cluster.run("migrate", "start", "--source", source.url, check=IS_CONTROL).returncode:
        return
    cluster.run("migrate", "wait")
    source.query(f"INSERT INTO {DATABASE_NAME}.users VALUES (2)")
    for command in "verify", "cutover":
        if cluster.run("migrate", command, check=IS_CONTROL).returncode:
            return
    cluster.run("migrate", "finish")
    try:
        rows = cluster.nodes[0].query(f"SELECT id FROM {DATABASE_NAME}.users ORDER BY id")
    except pymysql.MySQLError as error:
        rows = error
    expect(rows == [(1,), (2,)], f"start, verify, cutover and finish exited with 0; expected rows 1 and 2 in {DATABASE_NAME}.users, got {rows!r}; "
           f"offline_mode on the source is {source.query('SELECT @@offline_mode')[0][0]}")


run_scenario(check_scenario)
