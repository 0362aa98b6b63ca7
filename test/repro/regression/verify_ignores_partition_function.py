"""`migrate verify` accepts equal partitioning, loaded or streamed, and reports another function or number of partitions."""
from harness import Cluster, MySQL, expect, run_scenario

CLAUSES = [
    "HASH (a)", "HASH (A + 1) PARTITIONS 3", "LINEAR HASH (MOD(a, 7)) PARTITIONS 2", "HASH (a % 7 DIV 2) (PARTITION x, PARTITION y)", "HASH (-a)",
    "HASH (CEIL(a) + FLOOR(b) * ABS(b))", "KEY () PARTITIONS 2", "LINEAR KEY (A, b) PARTITIONS 3", "KEY ALGORITHM = 2 (b)", "HASH (DAY(d)) PARTITIONS 2",
    "HASH (YEARWEEK(d)) PARTITIONS 2", "HASH (EXTRACT(YEAR_MONTH FROM d))", "HASH ((a))", "HASH (+a)",
    "RANGE (TO_DAYS(d)) (PARTITION p0 VALUES LESS THAN (TO_DAYS('2020-01-01')))", "LIST COLUMNS (a, b) (PARTITION p0 VALUES IN ((1, 2)))",
    "RANGE (YEAR(d) * 100 + MONTH(d)) SUBPARTITION BY HASH (WEEKDAY(d)) SUBPARTITIONS 2 (PARTITION p0 VALUES LESS THAN MAXVALUE)",
    "RANGE (a) SUBPARTITION BY KEY (b) (PARTITION p0 VALUES LESS THAN (5) (SUBPARTITION s0, SUBPARTITION s1))",
]
CHANGES = ["t0 ADD PARTITION PARTITIONS 2", "t1 COALESCE PARTITION 1", "t2 ADD PARTITION (PARTITION extra)", "t3 ADD PARTITION PARTITIONS 1"]


def create_tables(source: MySQL, database: str) -> None:
    source.query(f"CREATE DATABASE {database}", f"USE {database}",
                 *(f"CREATE TABLE t{index} (a INT, b INT, d DATE, PRIMARY KEY (a, b, d)) PARTITION BY {clause}" for index, clause in enumerate(CLAUSES)),
                 *(f"ALTER TABLE {change}" for change in CHANGES))


def scenario() -> None:
    for prefix_variable in "MYSQL_PREFIX", "MYSQL80_PREFIX", "MYSQL57_PREFIX":
        source, cluster = MySQL([], prefix_variable), Cluster(1)
        create_tables(source, "loaded")
        cluster.follow(source)
        create_tables(source, "streamed")
        result = cluster.run("migrate", "verify", check=False)
        expect(result.returncode == 0, f"{prefix_variable}: {result.stdout} {result.stderr}")
        source.query("SET sql_log_bin = 0", "ALTER TABLE loaded.t4 PARTITION BY HASH (b)", "ALTER TABLE loaded.t6 ADD PARTITION PARTITIONS 1")
        output = cluster.run("migrate", "verify", check=False).stdout
        expect("`t4`: only" in output and "`t6`: only" in output, f"{prefix_variable}: verify missed a difference: {output}")
        source.kill()


run_scenario(scenario)
