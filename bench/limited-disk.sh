#!/usr/bin/env bash
# Runs freight on one node that has a loop device to itself, and prints the commit latency, and the bytes that reach the device for each transaction.
# /proc/PID/io would overstate them. It needs root, ext4 and the blkio controller of cgroup v1. The device's image is in $TMPDIR.
# Usage: limited-disk.sh TRANSLOAD DRIVETRAFFIC PORT TRANSACTIONS_PER_SECOND SECONDS WRITE_MIB_PER_SECOND    (0 is no limit)
set -euo pipefail
transload=$1 drivetraffic=$2 port=$3 rate=$4 seconds=$5 limit=$6
export TRANSLOAD_PASSWORD=limited-disk
directory=$(mktemp -d) cgroup=/sys/fs/cgroup/blkio/limited-disk-$port
mkdir "$directory/disk" "$cgroup"
truncate --size 32G "$directory/image"
mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 "$directory/image"
device=$(losetup --find --show "$directory/image")
mount -o discard "$device" "$directory/disk"
(
  echo $BASHPID >"$cgroup/cgroup.procs"
  exec "$transload" upstream --data-dir "$directory/disk/node" --listen "127.0.0.1:$port" --memory "${MEMORY:-6GiB}" --binlog-max-size 256MiB
) >"$directory/log" 2>&1 &
node=$!
trap 'kill -KILL $node; wait $node 2>/dev/null || true; umount "$directory/disk"; losetup --detach "$device"; rmdir "$cgroup"; rm -r "$directory"' EXIT

drive_traffic() { "$drivetraffic" -cluster "127.0.0.1:$port" -seed 7 -bytes 200000000 -rate "$rate" -clients 128 "$@" 2>>"$directory/log"; }
# read_counters prints the sectors that the device has written, and the node's CPU ticks.
read_counters() {
  sync --file-system "$directory/disk"
  echo "$(awk '{print $7}' "/sys/block/${device#/dev/}/stat") $(awk '{print $14 + $15}' "/proc/$node/stat")"
}

until grep -q 'node started' "$directory/log"; do kill -0 $node && sleep 0.1; done
drive_traffic -steps fill
drive_traffic -steps run -shard 1 -duration "${WARMUP_SECONDS:-20}s" >/dev/null
echo "$(cat "/sys/block/${device#/dev/}/dev") $((limit << 20))" >"$cgroup/blkio.throttle.write_bps_device"
before=$(read_counters)
commits=$(drive_traffic -steps run -shard 2 -duration "${seconds}s" -interval "${seconds}s" | awk -F, '$2 == "commit" {print $3, $4, $5, $6; exit}')
echo "$commits $before $(read_counters)" | awk -v seconds="$seconds" -v limit="$limit" '{
  printf "%d MiB/s: %.0f tx/s; commit %.1f ms, p99 %.1f, p99.9 %.1f; %.1f KB written and %.0f us of CPU for each\n",
    limit, $1, $2, $3, $4, ($7 - $5) * 0.512 / ($1 * seconds), ($8 - $6) * 1e4 / ($1 * seconds)
}'
