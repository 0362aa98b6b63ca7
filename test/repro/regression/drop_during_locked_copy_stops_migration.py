"""The application drops or creates a MEMORY table while the load prepares its locked copy of 21 small tables. The load must repeat its snapshot.

MIG-6, MIG-7. Control: the DDL precedes the start.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def check_scenario() -> None:
    source = MySQL()
    source.query("CREATE DATABASE d", "USE d", *(f"CREATE TABLE m{index} (id INT PRIMARY KEY) ENGINE = MyISAM" for index in range(20)),
                 "CREATE TABLE scratch (id INT PRIMARY KEY) ENGINE = MEMORY")
    connection = source.connect()

    def get_lock_count() -> str:
        return query(connection, "SHOW GLOBAL STATUS LIKE 'Com_lock_tables'")[0][1]

    for statement in "DROP TABLE IF EXISTS d.scratch", "CREATE TABLE IF NOT EXISTS d.scratch (id INT PRIMARY KEY) ENGINE = MEMORY":
        cluster, initial_count = Cluster(1), get_lock_count()
        query(connection, statement if IS_CONTROL else "DO 0")
        with ThreadPoolExecutor() as executor:
            migration = executor.submit(cluster.follow, source)
            while not migration.done() and get_lock_count() == initial_count:
                time.sleep(0.001)
            query(connection, statement)
            expect(not migration.exception(), f"{statement}: {migration.exception()}")
        cluster.nodes[0].kill()


run_scenario(check_scenario)
