"""Data directories that earlier releases wrote, with the state of their MySQL source.

A missing fixture is written if TRANSLOAD_<RELEASE> has the path of that release's binary. Fixtures are never rewritten.
"""

import fcntl
import functools
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

from harness import DIRECTORY, PASSWORD, TRANSLOAD, Cluster, MySQL, cleanup, queue_ports

# A fixture stores its addresses, so all fixtures use these ports, one script at a time.
SOURCE_PORT, SQL_PORT, PEER_PORT = 16381, 16382, 16383
SOURCE_FILES = "auto.cnf", "mysqld-auto.cnf"
CHANNEL_QUERY = """SELECT CONCAT('CHANGE REPLICATION SOURCE TO SOURCE_HOST = ', QUOTE(Host), ', SOURCE_PORT = ', Port, ', SOURCE_USER = ', QUOTE(User_name),
    ', SOURCE_PASSWORD = ', QUOTE(User_password), ', SOURCE_AUTO_POSITION = 1, SOURCE_SSL = ', Enabled_ssl, ', GET_SOURCE_PUBLIC_KEY = ', Get_public_key,
    ', SOURCE_CONNECT_RETRY = ', Connect_retry, ' FOR CHANNEL ', QUOTE(Channel_name), ';') FROM mysql.slave_master_info"""


@functools.cache
def reserve_ports() -> None:
    """Waits for the locks with which package ports reserves single ports."""
    directory = Path(tempfile.gettempdir()) / f"transload-ports-{os.getuid()}"
    directory.mkdir(mode=0o700, exist_ok=True)
    for port in SOURCE_PORT, SQL_PORT, PEER_PORT:
        fcntl.flock(cleanup.enter_context(open(directory / str(port), "w")), fcntl.LOCK_EX)


def create_cluster(binary: str, *flags: str) -> Cluster:
    queue_ports(SQL_PORT, PEER_PORT)
    cluster = Cluster(1, flags=["--retention=876000h", *flags], binary=binary, start=False)
    shutil.rmtree(cluster.nodes[0].data_directory, ignore_errors=True)
    return cluster


def start_source() -> MySQL:
    for name in "mysql", "temporary":
        shutil.rmtree(DIRECTORY / f"{name}-{SOURCE_PORT}", ignore_errors=True)
    queue_ports(SOURCE_PORT)
    return MySQL()


def run_client(source: MySQL, program: str, *arguments: str, script: bytes = b"") -> bytes:
    command = [f"{source.prefix}/bin/{program}", "--no-defaults", "--host=127.0.0.1", f"--port={source.port}", f"--user={source.user}", *arguments]
    return subprocess.run(command, input=script, env=os.environ | {"MYSQL_PWD": PASSWORD}, stdout=subprocess.PIPE, check=True).stdout


def make_dump(source: MySQL, *options: str) -> str:
    path = DIRECTORY / "dump.sql"
    subprocess.run([f"{source.prefix}/bin/mysqldump", "--no-defaults", "--host=127.0.0.1", f"--port={source.port}", f"--user={source.user}",
                    f"--password={PASSWORD}", "--single-transaction", "--source-data=2", "--set-gtid-purged=ON", f"--result-file={path}", *options],
                   check=True, capture_output=True)
    return str(path)


def unpack_fixture(name: str, release: str, prepare: Callable[[Cluster, Path], object]) -> tuple[Cluster, Path]:
    """Returns a stopped cluster with the fixture's data, and the directory with the files that prepare has added."""
    reserve_ports()
    directory = DIRECTORY / f"{name}-{release}"
    archive = Path(__file__).parent / "testdata" / f"{directory.name}.tar.gz"
    if not archive.exists():
        writer = create_cluster(os.environ[f"TRANSLOAD_{release.upper()}"])
        writer.start()
        directory.mkdir()
        prepare(writer, directory)
        writer.nodes[0].kill(signal.SIGTERM)
        writer.nodes[0].data_directory.rename(directory / "data")
        subprocess.run(["tar", "-czf", archive, "-C", DIRECTORY, directory.name], check=True)
        shutil.rmtree(directory)
    subprocess.run(["tar", "-xzf", archive, "-C", DIRECTORY, "--no-same-owner"], check=True)
    cluster = create_cluster(TRANSLOAD, "--single-machine")  # The copy has no witness.
    (directory / "data").rename(cluster.nodes[0].data_directory)
    return cluster, directory


def open_cluster(name: str, release: str, prepare: Callable[[Cluster], object]) -> Cluster:
    """Starts the current binary on the data of a single node of release, after prepare."""
    cluster, _ = unpack_fixture(name, release, lambda writer, _: prepare(writer))
    cluster.start()
    return cluster


def open_migration(name: str, release: str, prepare: Callable[[Cluster, MySQL], object]) -> tuple[Cluster, MySQL]:
    """Is open_cluster with a source, whose rows, accounts, GTIDs, persisted variables and replication channel are restored."""
    def prepare_with_source(writer: Cluster, directory: Path) -> None:
        source = start_source()
        prepare(writer, source)
        writer.nodes[0].kill(signal.SIGTERM)
        dump = run_client(source, "mysqldump", "--all-databases", "--events", "--routines", "--single-transaction", "--set-gtid-purged=ON",
                          *(f"--ignore-table=mysql.help_{table}" for table in ("category", "keyword", "relation", "topic")))
        (directory / "source.sql").write_bytes(dump + "".join(statement for (statement,) in source.query(CHANNEL_QUERY)).encode())
        (directory / "event_scheduler").write_text(source.query("SELECT @@event_scheduler")[0][0])
        shutil.copytree(source.data_directory, directory / "source", ignore=lambda _, names: set(names) - set(SOURCE_FILES))
        source.kill()

    cluster, directory = unpack_fixture(name, release, prepare_with_source)
    source = start_source()
    source.query("SET GLOBAL event_scheduler = OFF", "RESET BINARY LOGS AND GTIDS")
    run_client(source, "mysql", script=(directory / "source.sql").read_bytes())
    source.kill(signal.SIGTERM)
    shutil.copytree(directory / "source", source.data_directory, dirs_exist_ok=True)
    source.start("--event-scheduler=" + (directory / "event_scheduler").read_text())
    cluster.start()
    return cluster, source
