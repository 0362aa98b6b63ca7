"""DDL-2: LOAD DATA that waits behind DDL of its table then loads its rows.

Control: INSERT of the same rows.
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
