"""COM_PING restarts wait_timeout."""
import time

import pymysql

from harness import IS_CONTROL, Cluster, Violation, query, run_scenario


def scenario() -> None:
    connection = Cluster(1).get_leader().connect()
    query(connection, "SET wait_timeout = 6")
    for ping_count in range(40):
        time.sleep(0.25)
        try:
            query(connection, "SELECT 1") if IS_CONTROL else connection.ping(reconnect=False)
        except pymysql.MySQLError as error:
            raise Violation(f"the connection was closed after {ping_count} pings 0.25 s apart, with wait_timeout = 6: {error}") from None


run_scenario(scenario)
