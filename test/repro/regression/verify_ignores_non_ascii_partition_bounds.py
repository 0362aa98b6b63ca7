"""K43: `migrate verify` ignores partition bounds that are not integers, dates or plain ASCII text. It must still accept equal ones, however they were written.

MIG-18 and CUT-6. Control: the changes are logged.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

# A column's type, a bound, and another bound unless the first is not compared.
CASES = [
    ("VARCHAR(9) CHARACTER SET utf8mb4", "'\u00f1'", "'\u00df'"), ("VARCHAR(9) CHARACTER SET latin1", "'\u00f1'", "'\u00df'"),
    ("VARCHAR(9) CHARACTER SET utf8mb4 COLLATE utf8mb4_bin", "'\U0001f600'", "'\u00f1'"), ("CHAR(9) CHARACTER SET sjis", "'\u4e2d'", "'\u6587'"),
    ("VARCHAR(9) CHARACTER SET utf16", "'\u00f1'", "'\u00df'"), ("VARCHAR(9) CHARACTER SET latin1", "0xF1", "0xDF"), ("VARBINARY(9)", "0x80FF", "0x8100"),
    ("BINARY(4)", "0x80", "0x81"), ("VARBINARY(9)", "'\u00f1'", None), ("VARCHAR(9) CHARACTER SET utf8mb4", "'o\'\'k'", r"'p\\q'"),
    ("TIME", "'10:00:00'", "'11:00:00'"), ("DATETIME(3)", "'2020-01-01 00:00:00.5'", "'2020-01-01 00:00:00.75'"),
    ("DATETIME", "'2020-01-01 00:00:00.6'", "'2020-01-01 00:00:02'"), ("TIME(1)", "'10:00:00.56'", None), ("CHAR(9) CHARACTER SET utf8mb4", "'\u00f1 '", "'\u00df'"),
    ("VARCHAR(9) CHARACTER SET utf8mb4", "_latin1 0xF1", "'\u00df'"), ("VARCHAR(9) CHARACTER SET utf16", "0x00F1", None), ("VARCHAR(9) CHARACTER SET utf16", "0xF1", None),
    ("VARBINARY(9)", "_latin1'\u00f1'", None), ("VARCHAR(9) CHARACTER SET latin1", "_binary'\u00f1'", "'z'"), ("VARBINARY(9)", r"'a\0\n'", "'z'"),
]


def check_source(source: MySQL, cluster: Cluster) -> str:
    def format_partitions(bound: str) -> str:
        return f"PARTITION BY RANGE COLUMNS (k) (PARTITION low VALUES LESS THAN ({bound}), PARTITION high VALUES LESS THAN (MAXVALUE))"

    def create_tables(prefix: str, *setup: str) -> None:
        source.query(*setup, *(f"CREATE TABLE d.{prefix}{index} (k {case[0]} PRIMARY KEY) {format_partitions(case[1])}"
                               for index, case in enumerate(CASES) if not setup or "sjis" not in case[0]))

    source.query("CREATE DATABASE d")
    create_tables("loaded")
    cluster.follow(source)
    create_tables("streamed")
    create_tables("latin1_client", "SET NAMES latin1")
    cluster.run("migrate", "wait")
    if (result := cluster.run("migrate", "verify", check=False)).returncode:
        return f"equal bounds differ: {result.stdout} {result.stderr}"
    source.query(f"SET sql_log_bin = {int(IS_CONTROL)}", *(f"ALTER TABLE d.streamed{index} {format_partitions(case[2])}" for index, case in enumerate(CASES) if case[2]))
    output = cluster.run("migrate", "verify", check=IS_CONTROL).stdout
    missed = [case for index, case in enumerate(CASES) if case[2] and not IS_CONTROL and f"`streamed{index}`" not in output]
    return f"verify misses {missed!a}" if missed else ""


def check_scenario() -> None:
    sources = [MySQL(prefix_variable=name) for name in ("MYSQL_PREFIX", "MYSQL80_PREFIX", "MYSQL57_PREFIX")]
    with ThreadPoolExecutor() as pool:
        problems = list(pool.map(check_source, sources, [Cluster(1) for _ in sources]))
    expect(not any(problems), f"8.4, 8.0 and 5.7: {problems}")


run_scenario(check_scenario)
