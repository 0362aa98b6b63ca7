"""An account of MySQL 8.0.21 that has its global privileges through a role must migrate the whole schema, although SHOW CREATE DATABASE ignores them.

Control: the account has the privileges itself.
"""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario

QUERIES = [
    "SELECT SCHEMA_NAME, DEFAULT_COLLATION_NAME FROM information_schema.SCHEMATA WHERE SCHEMA_NAME IN ('d', 'e`é') ORDER BY 1",
    *(f"SELECT {kind}_NAME FROM information_schema.{kind}S WHERE {kind}_SCHEMA = 'd'" for kind in ("TRIGGER", "EVENT", "ROUTINE")),
    "SELECT * FROM d.v",
]


def check_scenario() -> None:
    source, cluster = MySQL([], "MYSQL80_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d COLLATE latin1_bin", "CREATE DATABASE `e``é` CHARACTER SET utf8mb4", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)",
                 "INSERT INTO t VALUES (1)", "CREATE VIEW v AS SELECT * FROM t", "CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET @a = 1",
                 "CREATE EVENT e ON SCHEDULE EVERY 1 DAY DISABLE DO DO 1", "CREATE PROCEDURE p() DO 1", "CREATE ROLE migration",
                 f"CREATE USER mover IDENTIFIED BY '{PASSWORD}'{'' if IS_CONTROL else ' DEFAULT ROLE migration'}",
                 "GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, RELOAD, LOCK TABLES, PROCESS, REPLICATION SLAVE, REPLICATION CLIENT, SHOW DATABASES, XA_RECOVER_ADMIN, "
                 f"SYSTEM_VARIABLES_ADMIN, REPLICATION_SLAVE_ADMIN, CONNECTION_ADMIN, SYSTEM_USER ON *.* TO {'mover' if IS_CONTROL else 'migration'}")
    expected_rows = {select: source.query(select) for select in QUERIES}
    result = cluster.run("migrate", "start", "--source", source.url.replace("admin:", "mover:"), check=False)
    expect(not result.returncode, f"the migration was refused: {result.stderr}")
    cluster.run("migrate", "wait")
    cluster.run("migrate", "verify")
    cluster.run("migrate", "cutover", "--no-reverse-stream")
    for select, expected in expected_rows.items():
        actual = cluster.nodes[0].query(select)
        expect(actual == expected, f"{select} returns {actual} on the cluster and {expected} on the source")


run_scenario(check_scenario)
