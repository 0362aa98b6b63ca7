"""A transaction that frees a unique key and takes it again must depend on all earlier ones, or a replica's workers deadlock on its gap locks."""
import struct

from harness import Cluster, expect, query, run_scenario

COM_BINLOG_DUMP_GTID, NON_BLOCKING, THROUGH_GTID, GTID_EVENT, CLOCK_OFFSET = 0x1E, 1, 4, 33, 46
# Each script has whether it must follow its predecessor, with which it shares no key.
CASES = [
    (["REPLACE INTO t VALUES (101, 1)"], True),
    (["UPDATE t SET id = 102 WHERE id = 2"], True),
    (["BEGIN", "DELETE FROM t WHERE id = 3", "INSERT INTO t VALUES (103, 3)", "COMMIT"], True),
    (["INSERT INTO t VALUES (104, 104)"], False),
    (["UPDATE t SET slot = 105 WHERE id = 5"], False),
]


def check_scenario() -> None:
    connection = Cluster(1).get_leader().connect()
    query(connection, "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, slot INT UNIQUE)",
          "INSERT INTO t VALUES (1, 1), (2, 2), (3, 3), (5, 5)", "INSERT INTO t VALUES (6, 6)", *(statement for script, _ in CASES for statement in script))
    query(connection, "SET @master_binlog_checksum = 'CRC32'")
    connection._execute_command(COM_BINLOG_DUMP_GTID, struct.pack("<HIIQIQ", NON_BLOCKING | THROUGH_GTID, 77, 0, 4, 8, 0))
    clocks = []
    while not (packet := connection._read_packet()).is_eof_packet():
        if (event := packet.get_all_data())[5] == GTID_EVENT:
            clocks.append(struct.unpack_from("<QQ", event, CLOCK_OFFSET))
    actual = [last_committed == sequence_number - 1 for last_committed, sequence_number in clocks[-len(CASES):]]
    expect(actual == [is_ordered for _, is_ordered in CASES], f"last_committed and sequence_number: {clocks}")


run_scenario(check_scenario)
