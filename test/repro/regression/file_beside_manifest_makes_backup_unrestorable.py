"""A file such as manifest.json.sha256, .sig or .bak in a backup replaces its manifest, so the intact backup is rejected as damaged.

Control: the checksum file has another name.
"""
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, WITNESS_DIRECTORY, Cluster, expect, run_scenario


def check_scenario() -> None:
    cluster, location = Cluster(1), DIRECTORY / "backup"
    cluster.nodes[0].query("CREATE DATABASE d")
    cluster.run("backup", "--output", str(location))
    (location / ("SHA256SUMS" if IS_CONTROL else "manifest.json.sha256")).write_bytes(subprocess.check_output(["sha256sum", "manifest.json"], cwd=location))
    result = subprocess.run([TRANSLOAD, "restore", f"--data-dir={DIRECTORY}/restored", f"--witness-dir={WITNESS_DIRECTORY}/restored", f"--input={location}"],
                            capture_output=True, text=True, timeout=60)
    expect(result.returncode == 0, f"the restore failed: {result.stderr}")


run_scenario(check_scenario)
