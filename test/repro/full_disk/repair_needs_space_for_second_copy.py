"""A node with less free space than data repairs a small sstable whose keys span a whole table."""
import os
import shutil
import signal
import subprocess
import time

from harness import IS_CONTROL, Cluster, cleanup, expect, run_scenario, wait_until

ROW_COUNT = 260_000
FREE_BYTES = 250 << 20


def scenario() -> None:
    cluster = Cluster(flags=["--retention=1s"], start=False)
    corrupt, leader = cluster.nodes[:2]
    corrupt.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=750m,mode=700", "tmpfs", corrupt.data_directory], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", corrupt.data_directory])
    cluster.start()
    cluster.run("member", "transfer-leader", leader.address)
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, payload BLOB)",
                 *["INSERT INTO d.t (payload) VALUES " + ",".join(["(RANDOM_BYTES(1000))"] * (ROW_COUNT // 10))] * 10)
    time.sleep(4)
    leader.query(f"UPDATE d.t SET payload = RANDOM_BYTES(1000) WHERE {'id <= 26' if IS_CONTROL else 'id % 10000 = 1'}")
    corrupt.query("SHOW DATABASES")
    corrupt.kill(signal.SIGTERM)

    with open(corrupt.data_directory / "other.data", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(corrupt.data_directory).free - FREE_BYTES)
    sizes = {path: path.stat().st_size for path in corrupt.data_directory.glob("state/generation-*/*.[sb]*")}
    table = max((path for path in sizes if sizes[path] < 1 << 20), key=sizes.get)
    content = bytearray(table.read_bytes())
    content[500] ^= 1
    table.write_bytes(content)
    print(f"flipped a bit in {table.name}, of {len(content)} bytes")
    corrupt.start()
    try:
        rows = wait_until(lambda: corrupt.query("SELECT COUNT(payload) FROM d.t"), "the repair", 30)
    except TimeoutError:
        reasons = [line.partition("msg=")[2] for line in corrupt.log_path.read_text().splitlines() if "msg=waiting" in line]
        expect(False, f"no repair after 30 s: {reasons[-1]}")
    expect(rows == [(ROW_COUNT,)], f"the repaired node has {rows} rows")


run_scenario(scenario)
