#!/usr/bin/env bash
# Runs a workload on one server that has a loop device to itself, and prints its rate, its latency, and the traffic of the device for each transaction.
# /proc/PID/io would overstate that. It needs root, ext4, and the blkio and memory controllers of cgroup v1. The device's image is in $TMPDIR.
# Usage: limited-disk.sh TRANSLOAD|MYSQLD DRIVETRAFFIC PORT TRANSACTIONS_PER_SECOND SECONDS MIB_PER_SECOND    (0 is no limit)
set -euo pipefail
server=$1 drivetraffic=$2 port=$3 rate=$4 seconds=$5 limit=$6
# WORKLOAD is freight, or a test of sysbench, which gets uniform keys. LIMIT_MIB includes the page cache. The disk's limits apply to each direction.
: "${WORKLOAD:=freight}" "${INITIAL_BYTES:=200000000}" "${LIMIT_MIB:=12288}" "${IOPS:=16000}" "${WARMUP_SECONDS:=20}" "${RUN_COUNT:=1}" "${READ_RATE:=0}" "${PURGE_SHARE:=0}"
# With TEMPLATE, the first call only fills that directory with the initial data, and later calls start from a copy.
: "${TEMPLATE:=}" "${IMAGE_GIB:=16}"
export TRANSLOAD_PASSWORD=limited-disk
directory=$(mktemp -d) disk_group=/sys/fs/cgroup/blkio/limited-disk-$port
memory_group=/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" {print $3}' /proc/self/cgroup)/limited-disk-$port
mkdir "$directory/disk" "$disk_group" "$memory_group"
# An image in memory must be allocated here, or its pages would count toward LIMIT_MIB.
fallocate --length "${IMAGE_GIB}GiB" "$directory/image"
mkfs.ext4 -q -m 0 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0 "$directory/image"
device=$(losetup --find --show "$directory/image")
mount "$device" "$directory/disk"
if [[ -d $TEMPLATE ]]; then
  cp -a "$TEMPLATE/." "$directory/disk"
  umount "$directory/disk" # It empties the page cache.
  mount "$device" "$directory/disk"
fi

run_server() {
  echo $BASHPID >"$disk_group/cgroup.procs"
  echo $BASHPID >"$memory_group/cgroup.procs"
  [[ $server == *mysqld ]] || exec "$server" upstream --data-dir "$directory/disk/node" --listen "127.0.0.1:$port" --memory "$((LIMIT_MIB / 2))MiB" \
    --binlog-max-size 256MiB --witness-dir "$directory/witness"
  local common=(--no-defaults --user=root --datadir="$directory/disk/data" --socket="$directory/socket" --mysqlx=OFF)
  echo "ALTER USER root@localhost IDENTIFIED BY '$TRANSLOAD_PASSWORD';
    CREATE DEFINER = root@localhost EVENT IF NOT EXISTS mysql.purge_binlog ON SCHEDULE EVERY 10 SECOND DO PURGE BINARY LOGS BEFORE NOW();" >"$directory/init.sql"
  [[ -d $directory/disk/data ]] || "$server" "${common[@]}" --initialize-insecure
  exec "$server" "${common[@]}" --init-file="$directory/init.sql" --bind-address=127.0.0.1 --port="$port" --performance-schema=OFF --max-connections=500 \
    --gtid-mode=ON --enforce-gtid-consistency=ON --sync-binlog=1 --max-binlog-size=256M --innodb-flush-method=O_DIRECT --innodb-redo-log-capacity=1G \
    --innodb-io-capacity=2000 --innodb-io-capacity-max=20000 --innodb-buffer-pool-size="$((LIMIT_MIB * 3 / 4))M" --innodb-buffer-pool-chunk-size=16M --innodb-buffer-pool-instances=4
}
server_pid='' source_pid=''
trap 'status=$?; set +e; ((status == 0)) || { grep -av "slow statement" "$directory/log" | tail -n 40; grep oom_kill\  "$memory_group/memory.oom_control"; } >&2
  kill -KILL $server_pid $source_pid 2>/dev/null || true; wait 2>/dev/null; umount "$directory/disk"; losetup --detach "$device"; rmdir "$disk_group" "$memory_group"; rm -r "$directory"' EXIT
(run_server) >>"$directory/log" 2>&1 &
server_pid=$!

drive_freight() {
  "$drivetraffic" -cluster "127.0.0.1:$port" -seed 7 -bytes "$INITIAL_BYTES" -rate "$rate" -clients 128 \
    -read-rate "$READ_RATE" -read-clients $((READ_RATE > 0 ? 32 : 0)) -purge-share "$PURGE_SHARE" "$@" 2>>"$directory/log"
}
# Transload loads the rows from a source, as in a takeover.
fill_freight() {
  [[ $server != *mysqld ]] || { drive_freight -steps fill; return; }
  TRANSLOAD_SCALE_DIVISOR=1 "$server" upstream --data-dir "$directory/source" --listen "127.0.0.1:$((port + 50))" --memory 2GiB --binlog-max-size 256MiB >"$directory/source.log" 2>&1 &
  source_pid=$!
  until grep -q 'node started' "$directory/source.log"; do kill -0 $source_pid; sleep 0.1; done
  port=$((port + 50)) drive_freight -steps fill
  for command in "start --source mysql://root:$TRANSLOAD_PASSWORD@127.0.0.1:$((port + 50))" wait "cutover --no-reverse-stream"; do
    # shellcheck disable=SC2086
    "$server" migrate $command --cluster "127.0.0.1:$port" >>"$directory/log" 2>&1
  done
  kill $source_pid
}
drive_sysbench() {
  sysbench "$WORKLOAD" --mysql-host=127.0.0.1 --mysql-port="$port" --mysql-user=root --mysql-password="$TRANSLOAD_PASSWORD" --mysql-db=freight --mysql-ssl=off \
    --tables=8 --table-size=$((INITIAL_BYTES / 8 / 190)) --rand-type=uniform --db-ps-mode=disable --percentile=99 "$@" 2>>"$directory/log"
}
# run_workload SHARD SECONDS prints the rate and the p99 in ms.
run_workload() {
  if [[ $WORKLOAD == freight ]]; then
    drive_freight -steps run -shard "$1" -duration "$2s" -interval "$2s" | awk -F, '$2 == "commit" && !isPrinted++ {print $3, $5}'
  else
    drive_sysbench --threads=64 --rate="$rate" --time="$2" run | awk '/ transactions:/ {rate = substr($3, 2)} /99th percentile/ {print rate, $3}'
  fi
}
# read_counters prints the device's reads, read sectors, writes and written sectors, and the server's CPU ticks.
read_counters() {
  sync --file-system "$directory/disk"
  echo "$(awk '{print $1, $3, $5, $7}' "/sys/block/${device#/dev/}/stat") $(awk '{print $14 + $15}' "/proc/$server_pid/stat")"
}

until grep -qE 'node started|ready for connections' "$directory/log"; do kill -0 $server_pid; sleep 0.1; done
if [[ ! -d $TEMPLATE && $WORKLOAD == freight ]]; then
  fill_freight
elif [[ ! -d $TEMPLATE ]]; then
  INITIAL_BYTES=100000 drive_freight -steps fill # It creates the database.
  drive_sysbench --threads=8 prepare >/dev/null
fi
if [[ -n $TEMPLATE && ! -d $TEMPLATE ]]; then
  kill $server_pid && wait $server_pid
  cp -a "$directory/disk" "$TEMPLATE"
  exit
fi
# MySQL bypasses the page cache. It gets three quarters of the limit as its buffer pool, and its other memory is free.
[[ $server == *mysqld ]] || echo $((LIMIT_MIB << 20)) >"$memory_group/memory.limit_in_bytes"
for direction in read write; do
  echo "$(cat "/sys/block/${device#/dev/}/dev") $((limit << 20))" >"$disk_group/blkio.throttle.${direction}_bps_device"
  echo "$(cat "/sys/block/${device#/dev/}/dev") $IOPS" >"$disk_group/blkio.throttle.${direction}_iops_device"
done
run_workload 1 "$WARMUP_SECONDS" >/dev/null
for ((run = 1; run <= RUN_COUNT; run++)); do
  before=$(read_counters)
  result=$(run_workload $((run + 1)) "$seconds")
  echo "$result $before $(read_counters) $(df --output=used --block-size=1 "$directory/disk" | tail -n 1)" | awk -v seconds="$seconds" '{
    count = $1 * seconds
    printf "%.0f tx/s, p99 %.1f ms; for each: %.1f KB written, %.1f KB read, %.2f writes, %.2f reads, %.0f us of CPU; %.1f GB on disk\n",
      $1, $2, ($11 - $6) * 0.512 / count, ($9 - $4) * 0.512 / count, ($10 - $5) / count, ($8 - $3) / count, ($12 - $7) * 1e4 / count, $13 / 1e9
  }'
done
