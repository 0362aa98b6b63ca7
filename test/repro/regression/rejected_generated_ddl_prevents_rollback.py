"""After a statement that no rule knows has stopped the old source's applier, a rollback must still end with equal rows and definitions.

An unlogged index on the source stands for the unknown rule: it makes the cluster's index of that name fail there. Generated DDL and writes follow.
The source's own replica must get the same rows. SEEDS and STATEMENT_COUNT in the environment make a longer run.
"""
import contextlib
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, query, run_scenario, wait_until

TABLES, COLUMNS = ["t0", "t1", "t2", "t3"], ["a", "b", "c"]
TYPES = ["INT", "BIGINT", "VARCHAR(20)", "DECIMAL(12,2)", "DOUBLE", "VARCHAR(30) CHARACTER SET latin1 DEFAULT 'é'"]
DEFINITION = "(id INT AUTO_INCREMENT PRIMARY KEY, a INT, b VARCHAR(20), at TIMESTAMP NULL DEFAULT '2020-01-02 03:04:05')"
STATEMENT_COUNT = int(os.environ.get("STATEMENT_COUNT", 60))
OPTIONS = ["log_slave_updates=ON", "loose_master_info_repository=TABLE", "loose_relay_log_info_repository=TABLE"]


def generate_statement(generator: random.Random) -> str:
    (table, other), column, number = generator.sample(TABLES, 2), generator.choice(COLUMNS), generator.randrange(3)
    column_type, value = generator.choice(TYPES), generator.randrange(100)
    if generator.random() < 0.5:
        return generator.choice([f"INSERT INTO {table} ({column}) VALUES ({value}), ({value} + 1)", f"UPDATE {table} SET {column} = {value} WHERE id % 3 = {number}",
                                 f"UPDATE {table} x JOIN {other} y USING (id) SET x.{column} = {value}, y.at = NULL", f"DELETE FROM {table} ORDER BY id LIMIT 1"])
    return generator.choice([
        f"ALTER TABLE {table} ADD {column} {column_type} AFTER id", f"ALTER TABLE {table} DROP {column}", f"ALTER TABLE {table} MODIFY {column} {column_type}",
        f"ALTER TABLE {table} ADD g INT AS (id * 2) STORED", f"CREATE INDEX k{number} ON {table} ({column})", f"DROP INDEX k{number} ON {table}",
        f"RENAME TABLE {table} TO spare, {other} TO {table}, spare TO {other}", f"ALTER TABLE {table} RENAME TO {other}", f"DROP TABLE IF EXISTS {table}, spare", f"DROP TABLE {table}",
        f"CREATE TABLE {table} {DEFINITION}", f"CREATE TABLE {table} LIKE {other}", f"TRUNCATE TABLE {table}", f"ALTER TABLE {table} ENGINE = MyISAM",
        f"ALTER TABLE {table} PARTITION BY HASH (id) PARTITIONS 2", f"ALTER TABLE {table} ADD CHECK (id > 0)",
        f"ALTER TABLE {table} ADD FOREIGN KEY ({column}) REFERENCES {other} (id) ON DELETE CASCADE",
        f"CREATE TRIGGER r{number} BEFORE INSERT ON {table} FOR EACH ROW BEGIN SET @x = 1; SET NEW.at = NULL; END", f"DROP TRIGGER r{number}",
        f"CREATE OR REPLACE VIEW v{number} AS SELECT id FROM {table}", f"CREATE OR REPLACE VIEW v{number} AS SELECT * FROM {table}"])


def read_database(server: Server) -> dict:
    names = server.query("SELECT TABLE_NAME FROM information_schema.TABLES WHERE TABLE_SCHEMA = 'd' AND TABLE_TYPE = 'BASE TABLE'")
    triggers = server.query("SELECT TRIGGER_NAME, EVENT_OBJECT_TABLE FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA = 'd' ORDER BY 2, ACTION_ORDER")
    return {"triggers": triggers} | {name: server.query(f"SELECT * FROM d.{name} ORDER BY id") for name, in names}


def check_seed(source: MySQL, replica: MySQL, cluster: Cluster, seed: int) -> None:
    generator, node = random.Random(seed), cluster.nodes[0]
    source.query("DROP DATABASE IF EXISTS d", "CREATE DATABASE d", *(f"CREATE TABLE d.{table} {DEFINITION}" for table in TABLES),
                 *(f"INSERT INTO d.{table} (a) VALUES (1), (2), (3)" for table in TABLES))
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    if not IS_CONTROL:
        source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "/*!80022 ALTER SCHEMA d READ ONLY = 0 */",
                     "CREATE INDEX rejected ON d.t0 (a)", "SET GLOBAL super_read_only = ON")
    connection = node.connect(database="d")
    query(connection, "CREATE INDEX rejected ON t0 (id, a)")
    for _ in range(STATEMENT_COUNT):
        with contextlib.suppress(pymysql.MySQLError):
            query(connection, generate_statement(generator))
    for number in range(3):  # MySQL cannot create a view whose table is gone.
        try:
            query(connection, f"SELECT * FROM v{number}")
        except pymysql.MySQLError:
            with contextlib.suppress(pymysql.MySQLError):
                query(connection, f"DROP VIEW v{number}")
    expected = read_database(node)
    result = cluster.run("migrate", "rollback", "--timeout", "50s", check=False)
    expect(result.returncode == 0, f"{source.prefix}, seed {seed}: {result.stderr}")
    expect(read_database(source) == expected == read_database(node), f"seed {seed}: expected {expected}, actual {read_database(source)}")
    result = cluster.run("migrate", "verify", check=False)
    expect(result.returncode == 0, f"{source.prefix}, seed {seed}: {result.stdout} {result.stderr}")
    executed = source.query("SELECT @@gtid_executed")[0][0]
    wait_until(lambda: replica.query(f"SELECT GTID_SUBSET('{executed}', @@gtid_executed)")[0][0], "the replica")
    expect(read_database(replica) == expected, f"seed {seed}: expected {expected}, on the replica {read_database(replica)}")


def check_version(source: MySQL, replica: MySQL, cluster: Cluster) -> None:
    change = f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source.port}, SOURCE_AUTO_POSITION = 1, SOURCE_USER = 'admin', SOURCE_PASSWORD = '{PASSWORD}'"
    if source.prefix == os.environ["MYSQL57_PREFIX"]:
        replica.query(change.replace("REPLICATION SOURCE", "MASTER").replace("SOURCE_", "MASTER_"), "START SLAVE")
    else:
        replica.query(change + ", SOURCE_SSL = 1", "START REPLICA")
    source.query("CREATE DATABASE d")
    cluster.follow(source)
    for seed in os.environ.get("SEEDS", "1").split():
        check_seed(source, replica, cluster, int(seed))


def check_scenario() -> None:
    versions = [(MySQL(OPTIONS, variable), MySQL([], variable), Cluster(1)) for variable in ("MYSQL_PREFIX", "MYSQL57_PREFIX")]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda servers: check_version(*servers), versions))


run_scenario(check_scenario)
