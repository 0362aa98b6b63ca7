"""The load restarts for as long as DDL on a view recurs faster than it can read the schema.

Control: no DDL during the load.
Cause: the list of objects is not part of a snapshot, and only DDL on plain tables can be corrected for afterward.
"""
# Depends on timing.
import contextlib
import threading

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Violation, query, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", *(f"CREATE TABLE d.t{index} (id INT PRIMARY KEY)" for index in range(50)))

    def replace_view() -> None:
        with contextlib.suppress(pymysql.OperationalError):  # The end of the script kills the source.
            connection = source.connect()
            while not IS_CONTROL:
                query(connection, "CREATE OR REPLACE VIEW d.v AS SELECT 1")

    threading.Thread(target=replace_view, daemon=True).start()
    cluster.run("migrate", "start", "--source", source.url)
    try:
        wait_until(lambda: cluster.get_status()["migration"]["phase"] == "following", "the load", 8)
    except TimeoutError as error:
        raise Violation("the load of 50 empty tables has not finished in 8 s") from error


run_scenario(scenario)
