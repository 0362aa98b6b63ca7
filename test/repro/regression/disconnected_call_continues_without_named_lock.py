"""A procedure waits in GET_LOCK(name, -1) when its client disconnects. It must not write while another session holds the lock.

Expected: as in MySQL, the wait fails with error 1317, which ends the procedure unless a handler catches it.
Before the fix: the wait returned 0, and the procedure continued.
Control: the client stays connected, and the holder releases the lock.
--mysql runs the same requests on MySQL.
"""
import sys
from concurrent.futures import ThreadPoolExecutor

from pymysql.constants import COMMAND

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario, wait_until

HANDLERS = {"plain": "", "handled": "DECLARE EXIT HANDLER FOR 1317 INSERT INTO log VALUES ('handler');"}
EXPECTED_STEPS = {"plain": ["started"], "handled": ["started", "handler"]}


def list_steps(server: Server, database: str, handler: str) -> list[str]:
    holder = server.connect()
    query(holder, f"CREATE DATABASE {database}", f"USE {database}", "CREATE TABLE log (step TEXT)", "DO GET_LOCK(DATABASE(), 0)",
          f"CREATE PROCEDURE run_job() BEGIN {handler} DO GET_LOCK('session_{database}', 0); INSERT INTO log VALUES ('started'); "
          f"SET @result = GET_LOCK('{database}', -1); IF @result = 0 THEN INSERT INTO log VALUES ('without lock'); END IF; "
          f"DO RELEASE_LOCK('session_{database}'); END")
    client = server.connect(database=database)
    client._execute_command(COMMAND.COM_QUERY, "CALL run_job()")
    wait_until(lambda: query(holder, "SELECT * FROM log"), "the first write of the procedure")
    if IS_CONTROL:
        query(holder, "DO RELEASE_LOCK(DATABASE())")
    else:
        client._force_close()
    wait_until(lambda: query(holder, f"SELECT IS_FREE_LOCK('session_{database}')") == [(1,)], "the end of the procedure", 60)
    return [step for step, in query(holder, "SELECT * FROM log")]


def check_scenario() -> None:
    if "--mysql" in sys.argv:
        servers = {"mysql": MySQL()}
    else:
        cluster = Cluster(3)
        servers = {"leader": cluster.get_leader(), "follower": cluster.get_followers()[0]}
    with ThreadPoolExecutor(4) as executor:
        results = {(role, case): executor.submit(list_steps, server, f"{role}_{case}", handler)
                   for role, server in servers.items() for case, handler in HANDLERS.items()}
    for (role, case), result in results.items():
        expected = ["started"] if IS_CONTROL else EXPECTED_STEPS[case]
        expect(result.result() == expected, f"{role}, {case}: the steps are {result.result()}, expected {expected}")


run_scenario(check_scenario)
