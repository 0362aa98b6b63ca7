"""Prepared statements of either protocol get error 1461 within the node's memory budget, and release their memory with the connection."""
import re
from pathlib import Path
from typing import Callable

import pymysql

from harness import Cluster, Server, expect, query, run_scenario, wait_until

BUDGET_MEBIBYTES, COM_STMT_PREPARE = 256, 0x16
LONG_LIST = ",".join(map(str, range(8000)))


def prepare_binary(connection: pymysql.Connection, number: int) -> None:
    connection._execute_command(COM_STMT_PREPARE, f"DO {number} IN ({LONG_LIST})")
    connection._read_packet()


def prepare_text(connection: pymysql.Connection, number: int) -> None:
    query(connection, f"PREPARE s{number} FROM 'DO {number} IN ({LONG_LIST})'")


def count_accepted(node: Server, prepare: Callable[[pymysql.Connection, int], None]) -> int:
    with node.connect() as connection:
        for number in range(1000):
            try:
                prepare(connection, number)
            except pymysql.MySQLError as error:
                assert error.args[0] == 1461, error
                return number
            peak = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) >> 10
            expect(peak <= 1.5 * BUDGET_MEBIBYTES, f"resident memory reached {peak} MiB with --memory={BUDGET_MEBIBYTES}MiB")
    return 1000


def scenario() -> None:
    node = Cluster(1, flags=[f"--memory={BUDGET_MEBIBYTES}MiB"]).nodes[0]
    for prepare in prepare_binary, prepare_text, prepare_binary:
        wait_until(lambda: count_accepted(node, prepare) >= 20, "the release of the previous connection's statements")


run_scenario(scenario)
