"""HTTP connections that clients leave open do not take the descriptors of storage."""
import contextlib
import resource
import socket
import time

import pymysql
from harness import IS_CONTROL, Cluster, allocate_port, expect, query, run_scenario

FILE_LIMIT = 2048


def scenario() -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    http_port = allocate_port()
    cluster = Cluster(1, flags=[f"--http-listen=127.0.0.1:{http_port}", "--memory=256MiB"], start=False)
    node = cluster.nodes[0]
    node.command[:0] = ["prlimit", f"--nofile={FILE_LIMIT}"]
    cluster.start()
    connection = node.connect(read_timeout=20)
    query(connection, "CREATE DATABASE d", "CREATE TABLE d.t (id SERIAL, note TEXT)")
    sockets = []
    with contextlib.suppress(OSError):
        for _ in range(FILE_LIMIT):
            sockets.append(socket.create_connection(("127.0.0.1", http_port), timeout=2))
            sockets[-1].sendall(b"GET /health/live HTTP/1.1\r\nHost: node\r\n\r\n")
            sockets[-1].recv(1000)
            if IS_CONTROL:
                sockets.pop().close()
    try:
        query(connection, *["INSERT INTO d.t (note) VALUES (REPEAT('a', 60000))"] * 1000)
    except pymysql.MySQLError as error:
        time.sleep(3)
        last_line = node.log_path.read_text().splitlines()[-1]
        expect(False, f"an INSERT got {error.args[0]}; the node {'runs' if node.is_running() else 'has exited'}: {last_line[-120:]}")


run_scenario(scenario)
