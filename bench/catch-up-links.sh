#!/usr/bin/env bash
# Measures freight catch-up on one host, with a source and three nodes in network namespaces whose links are rate-limited.
# It needs root. See docs/reference/performance-takeover.md.
#
#   catch-up-links.sh prepare                  dump the source, and then write the backlog
#   catch-up-links.sh run TRANSLOAD [OPTIONS]  load the dump and time the backlog; OPTIONS are appended to the source URL
set -euo pipefail
directory=${DIRECTORY:?set DIRECTORY to a directory for the data}
: "${SOURCE_BYTES:=2000000000}" "${BACKLOG:=2000000}" "${LINK_RATE:=2gbit}" "${MEMORY:=4GiB}" "${SEED:=1}" "${MAX_SECONDS:=600}" "${VERIFY:=true}"
drive=("${DRIVETRAFFIC:?set DRIVETRAFFIC to a build of test/faults/drivetraffic}" -seed "$SEED" -bytes "$SOURCE_BYTES")
# The processors of the source, and then of each node.
read -ra cores <<<"${CORES:-0-7 8-15 16-23 24-31}"
export TRANSLOAD_PASSWORD=benchmark MYSQL_PWD=benchmark
prefix=catch-up-$$ subnet=198.18.0 process_ids=()

clean_up() {
	kill "${process_ids[@]}" 2>/dev/null || true
	wait
	for name in bridge 0 1 2 3; do ip netns delete "$prefix-$name"; done
	rm -rf "$directory"/node[123] "$directory/tls"
}
trap clean_up EXIT

create_network() {
	ip netns add "$prefix-bridge"
	ip -n "$prefix-bridge" link add switch up mtu 60000 type bridge
	for host in 0 1 2 3; do
		ip netns add "$prefix-$host"
		ip -n "$prefix-bridge" link add "port$host" up mtu 60000 master switch type veth peer name eth0 mtu 60000 netns "$prefix-$host"
		ip -n "$prefix-$host" -batch - <<<"address add $subnet.1$host/24 dev eth0"$'\nlink set eth0 up\nlink set lo up'
		tc -n "$prefix-$host" qdisc add dev eth0 root tbf rate "$LINK_RATE" burst 1m latency 50ms
		tc -n "$prefix-bridge" qdisc add dev "port$host" root tbf rate "$LINK_RATE" burst 1m latency 50ms
	done
}

run_client() { ip netns exec "$prefix-0" "$@"; }

start_process() {
	ip netns exec "$prefix-$1" taskset -c "${cores[$1]}" "${@:2}" &
	process_ids+=($!)
}

query_source() { mysql --no-defaults -NB -S "$directory/mysql.sock" -uroot -e "$1"; }

count_executed() { query_source "SELECT SUBSTRING_INDEX(@@gtid_executed, '-', -1)"; }

mysqld_command=(mysqld --defaults-file=/dev/null --user=root "--datadir=$directory/mysql" "--log-error=$directory/mysql.log")

start_source() {
	start_process 0 "${mysqld_command[@]}" "--socket=$directory/mysql.sock" --mysqlx=OFF --skip-name-resolve \
		--gtid-mode=ON --enforce-gtid-consistency=ON --innodb-doublewrite=OFF "$@"
	until query_source 'DO 1' 2>/dev/null; do
		kill -0 "${process_ids[0]}"
		sleep 0.2
	done
}

prepare_source() {
	mkdir -p "$directory"
	echo "SET sql_log_bin = 0; CREATE USER IF NOT EXISTS root IDENTIFIED BY '$MYSQL_PWD'; GRANT ALL ON *.* TO root;
		ALTER USER root@localhost IDENTIFIED BY '$MYSQL_PWD';" >"$directory/init.sql"
	"${mysqld_command[@]}" --initialize-insecure
	cores[0]=$(IFS=, && echo "${cores[*]}")
	start_source "--init-file=$directory/init.sql" --sync-binlog=0 --innodb-buffer-pool-size=32G --performance-schema=OFF
	query_source 'SET sql_log_bin = 0; ALTER INSTANCE DISABLE INNODB REDO_LOG'
	run_client "${drive[@]}" -cluster 127.0.0.1:3306 -steps fill
	mysqldump --no-defaults -S "$directory/mysql.sock" -uroot --single-transaction --set-gtid-purged=ON --databases freight >"$directory/dump.sql"
	query_source 'FLUSH BINARY LOGS; DO SLEEP(1); PURGE BINARY LOGS BEFORE NOW()'
	local final_count=$(($(count_executed) + BACKLOG))
	start_process 0 "${drive[@]}" -cluster 127.0.0.1:3306 -steps run -rate 0 -duration 24h >/dev/null
	while (($(count_executed) < final_count)); do
		kill -0 "${process_ids[1]}"
		sleep 0.2
	done
	kill "${process_ids[1]}"
	# The runs need only the binlog, and the tables would double its disk space.
	for table in $(query_source 'SHOW TABLES FROM freight'); do query_source "SET sql_log_bin = 0, foreign_key_checks = 0; TRUNCATE freight.$table"; done
	query_source 'SET sql_log_bin = 0; ALTER INSTANCE ENABLE INNODB REDO_LOG'
}

# read_counters prints the time, the number of applied transactions, and the processor ticks of the source and of each node.
read_counters() {
	local lag
	lag=$(run_migrate status --json | sed -nE 's/.*"lag_transactions": *([0-9]+).*/\1/p')
	echo "$EPOCHREALTIME $((final_count - ${lag:-final_count})) $(for id in "${process_ids[@]}"; do awk '{printf "%d ", $14 + $15}' "/proc/$id/stat"; done)"
}

run_migrate() { run_client "$binary" migrate "$@" --cluster "$subnet.11:4000" --tls-ca "$directory/tls/ca.crt"; }

measure_catch_up() {
	binary=$1
	start_source
	"$binary" certificates --output "$directory/tls" $subnet.1{1,2,3} >/dev/null
	for host in 1 2 3; do
		start_process $host "$binary" node --data-dir "$directory/node$host" --listen "$subnet.1$host:4000" --peer-listen "$subnet.1$host:4010" \
			--peers "$subnet.11:4010,$subnet.12:4010,$subnet.13:4010" --tls-dir "$directory/tls/$subnet.1$host" --http-listen 127.0.0.1:4020 \
			--memory "$MEMORY" >"$directory/node$host.log" 2>&1
	done
	# Release 637b8e9 lacks the command, and founds the cluster by itself.
	run_client "$binary" init --cluster "$subnet.11:4000" --tls-ca "$directory/tls/ca.crt" >/dev/null || true
	local final_count first_count
	final_count=$(count_executed)
	first_count=$(sed -nE "/GTID_PURGED/ {s/.*-([0-9]+)';/\1/p; q}" "$directory/dump.sql")
	run_migrate start --source "mysql://root:$MYSQL_PWD@$subnet.10:3306?ssl-mode=disabled${2:+&$2}" --dump "$directory/dump.sql" >/dev/null
	while read -ra counters < <(read_counters); do
		((counters[1] <= first_count)) || echo "${counters[*]}"
		((counters[1] < final_count && SECONDS < MAX_SECONDS)) || break
		sleep 0.2
	done >"$directory/samples"
	awk 'NR == 1 { split($0, first) } END {
		count = $2 - first[2]; printf "%d transactions in %.1f s: %d tx/s; microseconds of CPU for each, source and nodes:", count, $1 - first[1], count / ($1 - first[1])
		for (i = 3; i <= NF; i++) printf " %d", ($i - first[i]) * 1e4 / count }' "$directory/samples"
	echo "; peak MB:$(for id in "${process_ids[@]:1}"; do awk '/VmHWM/ {printf " %d", $2 / 1024}' "/proc/$id/status"; done)"
	if $VERIFY; then
		run_migrate wait >/dev/null 2>&1
		run_client "${drive[@]}" -cluster "$subnet.11:4000" -steps check
	fi
}

create_network
case $1 in
prepare) prepare_source ;;
run) measure_catch_up "${@:2}" ;;
*) echo "the first argument is $1; expected prepare or run" >&2 && exit 2 ;;
esac
