"""K56: By default, the files of a backup have the accounts' password hashes without encryption.

Control: the backup has --encryption-key-file.
"""
import base64

from harness import DIRECTORY, IS_CONTROL, Cluster, expect, run_scenario

PASSWORD_HASH = "$A$005$q7Zk2Wm9Xc4Vb8Nj3Lt6Hy5Rp1Gd0Fs7Ue2Ia9Oo4KwBzCxDvEnJmMlPgQhStTr"


def check_scenario() -> None:
    cluster, backup_directory, key_path = Cluster(1), DIRECTORY / "backup", DIRECTORY / "backup.key"
    cluster.nodes[0].query(f"CREATE USER app IDENTIFIED WITH caching_sha2_password AS '{PASSWORD_HASH}'")
    key_path.touch(0o600)
    key_path.write_text("0123456789abcdef" * 4)
    cluster.run("backup", "--output", str(backup_directory), *[f"--encryption-key-file={key_path}"] if IS_CONTROL else [])
    # The record has the hash in Base64. Block compression may replace a part with a reference to equal earlier bytes.
    parts = [base64.b64encode(PASSWORD_HASH[offset:offset + 9].encode()) for offset in range(9, 63, 9)]
    names = [path.name for path in backup_directory.rglob("*") if path.is_file() and any(part in path.read_bytes() for part in parts)]
    expect(not names, f"the password hash is in {names}")


run_scenario(check_scenario)
