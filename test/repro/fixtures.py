"""Data directories that earlier releases wrote, with the state of their MySQL source.

A missing fixture is written if TRANSLOAD_<RELEASE> has the path of that release's binary. Fixtures are never rewritten.
With --control, that binary writes the data anew, and nothing is stored.

A node waits while another one answers at its stored peer address. So write a fixture with a FIRST_PORT above 16383, which no test reserves.
"""

import fcntl
import functools
import json
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

from harness import DIRECTORY, IS_CONTROL, PASSWORD, TRANSLOAD, Cluster, MySQL, cleanup, queue_ports

# CURRENT_RELEASE stands for the binary under test, in a control.
CURRENT_RELEASE = "current"
# A migration stores addresses, so all fixtures with a source use these ports, one script at a time.
SOURCE_PORT, SQL_PORT, PEER_PORT = 16381, 16382, 16383
MYSQL57_OPTIONS = "master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"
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
    cluster = Cluster(1, flags=["--retention=876000h", *flags], binary=binary, start=False)
    shutil.rmtree(cluster.nodes[0].data_directory, ignore_errors=True)
    return cluster


def start_writer(binary: str, *ports: int) -> Cluster:
    """Starts an empty single node, with its SQL port and then its peer port from ports as far as they reach."""
    queue_ports(*ports)
    cluster = create_cluster(binary)
    cluster.start()
    return cluster


def store_data(cluster: Cluster, path: Path) -> None:
    """Stops the single node of cluster, and moves its data directory to path."""
    cluster.nodes[0].kill(signal.SIGTERM)
    cluster.nodes[0].data_directory.rename(path)


def load_data(path: Path, *ports: int, start: bool = True) -> Cluster:
    """Returns a single node of the current binary with the data directory from path. ports are as in start_writer."""
    queue_ports(*ports)
    cluster = create_cluster(TRANSLOAD, "--single-machine")  # The copy has no witness.
    path.rename(cluster.nodes[0].data_directory)
    if start:
        cluster.start()
    return cluster


def upgrade_cluster(cluster: Cluster) -> None:
    """Restarts the single node of cluster with the current binary."""
    cluster.nodes[0].kill(signal.SIGTERM)
    cluster.binary = cluster.nodes[0].command[0] = TRANSLOAD
    cluster.start()


def start_source(options: Sequence[str] = (), prefix_variable: str = "MYSQL_PREFIX") -> MySQL:
    reserve_ports()
    for name in "mysql", "temporary":
        shutil.rmtree(DIRECTORY / f"{name}-{SOURCE_PORT}", ignore_errors=True)
    queue_ports(SOURCE_PORT)
    return MySQL(options, prefix_variable)


def run_client(source: MySQL, program: str, *arguments: str, script: bytes = b"") -> bytes:
    command = [f"{source.prefix}/bin/{program}", "--no-defaults", "--host=127.0.0.1", f"--port={source.port}", f"--user={source.user}", *arguments]
    return subprocess.run(command, input=script, env=os.environ | {"MYSQL_PWD": PASSWORD}, stdout=subprocess.PIPE, check=True).stdout


def make_dump(source: MySQL, *options: str) -> str:
    path = DIRECTORY / "dump.sql"
    subprocess.run([f"{source.prefix}/bin/mysqldump", "--no-defaults", "--host=127.0.0.1", f"--port={source.port}", f"--user={source.user}",
                    f"--password={PASSWORD}", "--single-transaction", "--source-data=2", "--set-gtid-purged=ON", f"--result-file={path}", *options],
                   check=True, capture_output=True)
    return str(path)


def unpack_fixture(name: str, release: str, write: Callable[[str, Path], object]) -> Path:
    """Returns the directory that write has filled. Its arguments are the binary of release and that directory."""
    directory = DIRECTORY / f"{name}-{release}"
    archive = Path(__file__).parent / "testdata" / f"{directory.name}.tar.gz"
    if IS_CONTROL or not archive.exists():
        directory.mkdir()
        write(TRANSLOAD if release == CURRENT_RELEASE else os.environ[f"TRANSLOAD_{release.upper()}"], directory)
        if IS_CONTROL:
            return directory
        subprocess.run(["tar", "-czf", archive, "-C", DIRECTORY, directory.name], check=True)
        shutil.rmtree(directory)
    subprocess.run(["tar", "-xzf", archive, "-C", DIRECTORY, "--no-same-owner"], check=True)
    return directory


def unpack_node(name: str, release: str, prepare: Callable[[Cluster, Path], object]) -> Path:
    """Is unpack_fixture for a single node of release. Its data after prepare is in the subdirectory `data`."""
    def write_node(binary: str, directory: Path) -> None:
        writer = start_writer(binary)
        prepare(writer, directory)
        store_data(writer, directory / "data")

    return unpack_fixture(name, release, write_node)


def open_cluster(name: str, release: str, prepare: Callable[[Cluster], object], has_fixed_ports: bool = False) -> Cluster:
    """Starts the current binary on the data of a single node of release, after prepare. has_fixed_ports means that the fixture stores PEER_PORT."""
    if has_fixed_ports:
        reserve_ports()
    directory = unpack_node(name, release, lambda writer, _: prepare(writer))
    return load_data(directory / "data", *((SQL_PORT, PEER_PORT) if has_fixed_ports else ()))


def open_backup(name: str, release: str, earlier_statements: Sequence[str], later_statements: Sequence[str]) -> tuple[Cluster, Path]:
    """Is open_cluster for statements, and also returns the backup that release has taken between the earlier and the later ones."""
    def prepare(writer: Cluster, directory: Path) -> None:
        writer.nodes[0].query(*earlier_statements)
        writer.run("backup", "--output", str(directory / "backup"))
        writer.nodes[0].query(*later_statements)

    directory = unpack_node(name, release, prepare)
    return load_data(directory / "data"), directory / "backup"


def unpack_standby(name: str, release: str, prepare: Callable[[Cluster, Cluster, Path], object]) -> tuple[Cluster, Cluster]:
    """Returns a stopped primary and a stopped standby with the data of two single nodes of release, after prepare."""
    def write_nodes(binary: str, directory: Path) -> None:
        primary, standby = start_writer(binary, SOURCE_PORT), start_writer(binary)
        prepare(primary, standby, directory)
        store_data(standby, directory / "standby")
        store_data(primary, directory / "primary")

    reserve_ports()
    directory = unpack_fixture(name, release, write_nodes)
    return load_data(directory / "primary", SOURCE_PORT, start=False), load_data(directory / "standby", start=False)


def open_migration(name: str, release: str, prepare: Callable[[Cluster, MySQL], object], is_mysql57: bool = False) -> tuple[Cluster, MySQL]:
    """Is open_cluster with a source, whose rows, accounts, GTIDs, persisted variables and replication channel are restored.

    A source of MySQL 5.7 must have no channel.
    """
    source_arguments = (MYSQL57_OPTIONS, "MYSQL57_PREFIX") if is_mysql57 else ()

    def write_migration(binary: str, directory: Path) -> None:
        writer, source = start_writer(binary, SQL_PORT, PEER_PORT), start_source(*source_arguments)
        prepare(writer, source)
        store_data(writer, directory / "data")
        dump = run_client(source, "mysqldump", "--all-databases", "--events", "--routines", "--single-transaction", "--set-gtid-purged=ON",
                          *(f"--ignore-table=mysql.help_{table}" for table in ("category", "keyword", "relation", "topic")))
        channel_statements = [] if is_mysql57 else [statement for (statement,) in source.query(CHANNEL_QUERY)]
        (directory / "source.sql").write_bytes(dump + "".join(channel_statements).encode())
        (directory / "event_scheduler").write_text(source.query("SELECT @@event_scheduler")[0][0])
        shutil.copytree(source.data_directory, directory / "source", ignore=lambda _, names: set(names) - set(SOURCE_FILES))
        source.kill()

    reserve_ports()
    directory = unpack_fixture(name, release, write_migration)
    source = start_source(*source_arguments)
    source.query("SET GLOBAL event_scheduler = OFF", "RESET MASTER" if is_mysql57 else "RESET BINARY LOGS AND GTIDS")
    run_client(source, "mysql", script=(directory / "source.sql").read_bytes())
    source.kill(signal.SIGTERM)
    shutil.copytree(directory / "source", source.data_directory, dirs_exist_ok=True)
    source.start("--event-scheduler=" + (directory / "event_scheduler").read_text())
    return load_data(directory / "data", SQL_PORT, PEER_PORT), source


def compute_crc32c(content: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in content:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def remove_identity_fields(data_directory: Path, name_part: str) -> None:
    """Removes the fields that have name_part in their name from a stopped node's Raft identity, as an earlier release lacked them.

    A test of witnesses can have no fixture, because a witness ends at a reboot.
    """
    path = data_directory / "raft/identity"
    stored = path.read_bytes()
    identity = {name: value for name, value in json.loads(stored[8:]).items() if name_part not in name}
    content = stored[4:8] + json.dumps(identity).encode()
    path.write_bytes(compute_crc32c(content).to_bytes(4, "little") + content)
