"""DDL-2, SQL-1: writers only wait for an online schema change.

Trigger: LOAD DATA LOCAL starts while CREATE INDEX (or any DDL of its table) waits for or holds the table lock. No fault.
Control: INSERT of the same rows.
Expected (MySQL 8.4): the statement waits and then loads its rows.
Actual: it fails with error 1412, which is documented only for a snapshot that precedes a new or rebuilt table.
Cause (proven): internal/sql/engine/load.go:96 forbids planning again before the statement has taken its table lock,
so the internal ErrSchemaChanged (internal/txn/table.go:127) reaches the client.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario


def get_load_error(server: Server) -> BaseException | None:
    path = DIRECTORY / "rows.tsv"
    path.write_text("2\t2\n")
    server.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)")
    blocker = server.connect()
    query(blocker, "BEGIN", "INSERT INTO d.t VALUES (1, 1)")
    with ThreadPoolExecutor() as pool:
        ddl = pool.submit(server.query, "CREATE INDEX by_n ON d.t (n)")
        time.sleep(1)
        statement = "INSERT INTO d.t VALUES (2, 2)" if IS_CONTROL else f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE d.t"
        load = pool.submit(server.query, statement, local_infile=True)
        time.sleep(1)
        query(blocker, "COMMIT")
        ddl.result()
        return load.exception()


def scenario() -> None:
    assert get_load_error(MySQL(["local_infile=ON"])) is None
    error = get_load_error(Cluster().get_leader())
    expect(error is None, f"the write behind CREATE INDEX failed with {error}; it succeeds in MySQL")


run_scenario(scenario)
