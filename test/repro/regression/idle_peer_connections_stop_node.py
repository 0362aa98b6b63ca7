"""Connections to the peer port that send no handshake do not take the descriptors of storage."""
import contextlib
import resource
import socket

import pymysql
from harness import Cluster, expect, query, run_scenario

FILE_LIMIT = 1024


def scenario() -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = Cluster(1, flags=["--memory=256MiB"], start=False)
    node = cluster.nodes[0]
    node.command[:0] = ["prlimit", f"--nofile={FILE_LIMIT}"]
    cluster.start()
    connection = node.connect()
    query(connection, "CREATE DATABASE d", "CREATE TABLE d.t (id SERIAL, note TEXT)")
    sockets = []
    with contextlib.suppress(OSError):
        for _ in range(FILE_LIMIT):
            sockets.append(socket.create_connection(("127.0.0.1", cluster.peer_ports[0]), timeout=2))
    try:
        query(connection, *["INSERT INTO d.t (note) VALUES (REPEAT('a', 60000))"] * 600)
    except pymysql.MySQLError as error:
        expect(False, f"an INSERT got error {error.args[0]}")
    expect("too many open files" not in node.log_path.read_text(), "the node ran out of descriptors")


run_scenario(scenario)
