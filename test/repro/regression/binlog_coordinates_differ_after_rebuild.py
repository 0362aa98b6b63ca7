"""Every node has the same binlog files after a rebuild, and after `mysqldump --flush-logs` through a follower."""
import os
import shutil
import signal
import subprocess

from pymysql.constants import COMMAND

from harness import PASSWORD, Cluster, expect, query, run_scenario, wait_until

REFRESH_LOG = b"\x02"


def scenario() -> None:
    cluster = Cluster(3)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id SERIAL)", "INSERT INTO d.t VALUES ()")
    follower.kill(signal.SIGTERM)
    shutil.rmtree(follower.data_directory / "binlog")  # The log then starts at the applied state, as after a snapshot installation.
    leader.query("INSERT INTO d.t VALUES ()")
    cluster.start()
    leader.query("INSERT INTO d.t VALUES ()")
    actual, expected = follower.query("SHOW BINARY LOG STATUS"), leader.query("SHOW BINARY LOG STATUS")
    expect(actual == expected, f"the rebuilt node is at {actual}, and the leader at {expected}")
    earlier_name = leader.query("INSERT INTO d.t VALUES ()", "SHOW BINARY LOG STATUS")[0][0]
    dump = subprocess.run([os.environ["MYSQL_PREFIX"] + "/bin/mysqldump", "--no-defaults", "-h127.0.0.1", f"-P{follower.port}", "-uroot",
                           "--flush-logs", "--single-transaction", "--source-data", "d"], env={"MYSQL_PWD": PASSWORD}, capture_output=True, text=True, timeout=60)
    files = leader.query("SHOW BINARY LOGS")
    expect(dump.returncode == 0 and files[-1][0] != earlier_name and files[-1][0] in dump.stdout, f"the dump does not start a new file of {files}: {dump.stderr}")
    connection = follower.connect()
    query(connection, "INSERT INTO d.t VALUES ()")
    connection._execute_command(COMMAND.COM_REFRESH, REFRESH_LOG)  # The mysqldump of MySQL 8.0 sends this instead.
    connection._read_ok_packet()
    earlier_count, files = len(files), leader.query("SHOW BINARY LOGS")
    expect(len(files) > earlier_count, f"COM_REFRESH does not start a new file of {files}")
    wait_until(lambda: all(node.query("SHOW BINARY LOGS") == files for node in cluster.nodes), "equal binlog files")


run_scenario(scenario)
