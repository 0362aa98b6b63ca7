"""No session keeps an outdated global value from a partitioned node, whether through DEFAULT, a login or a reset."""
import pymysql

from harness import Cluster, Violation, expect, query, run_scenario, wait_until

COM_RESET_CONNECTION = 0x1F


def scenario() -> None:
    cluster = Cluster(with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    assigning, pooled = follower.connect(), follower.connect()
    cluster.isolate(follower)
    leader.query("SET GLOBAL time_zone = '+09:00', GLOBAL div_precision_increment = 9")
    pooled._execute_command(COM_RESET_CONNECTION, b"")
    pooled._read_ok_packet()
    new, explicit = follower.connect(), follower.connect()
    query(explicit, "SET time_zone = 'SYSTEM'")
    try:
        query(assigning, "SET time_zone = DEFAULT")
        raise Violation("SET time_zone = DEFAULT succeeded without a quorum")
    except pymysql.MySQLError as error:
        expect(error.args[0] == 1290, f"expected error 1290, got {error}")
    cluster.heal()
    wait_until(lambda: follower.query("SHOW DATABASES"), "a read")
    query(assigning, "SET time_zone = DEFAULT")
    values = [query(connection, "SELECT @@time_zone, @@div_precision_increment")[0] for connection in (assigning, pooled, new, explicit)]
    expect(values == [("+09:00", 4), ("+09:00", 9), ("+09:00", 9), ("SYSTEM", 9)], f"the sessions have {values}")


run_scenario(scenario)
