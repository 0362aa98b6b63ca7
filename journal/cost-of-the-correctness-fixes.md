# The cost of the correctness fixes

This compares `443ddc7` (before) with `0f959b2` (after), 139 commits later. Nothing was tuned.

## Result

| Median of three runs | Before | After | Change | Within the range before |
|---|---|---|---|---|
| Takeover, s | 5.61 | 5.67 | +1% | Yes |
| Takeover and verification, s | 6.65 | 6.99 | +5% | Yes |
| Application's p99 during the takeover, ms | 59.7 | 99.3 | +66% | No |
| Catch-up, tx/s | 34,126 | 25,519 | -25% | Yes |
| Client writes for 12 s, tx/s | 14,912 | 13,576 | -9% | Yes |
| Client writes for 30 s, tx/s | 12,965 | 13,305 | +3% | Yes |

- **A cutover now needs a comparison of the loaded rows.** Before, it needed only the definitions. The benchmark does not time a cutover, so the earliest one is derived: the takeover alone before (5.61 s), and the takeover with verification after (6.99 s), 25% later. An operator who already ran `migrate verify` sees the second row instead.
- **The application's p99 during the takeover** was higher in every run after than in any run before. The cause is unknown. With no takeover running, that p99 varied from 7 to 68 ms.
- **Catch-up is unresolved.** It was slower in each pair, by 16, 7 and 25%. But it lasted only 1.6 to 4 s, each commit varied by a factor of two, and the median after comes from the disturbed run.
- The takeover's duration and client writes show no cost beyond the variation. These runs cannot exclude one of about 10%.

## Method

Each series ran on one virtual machine with 32 AMD EPYC cores and 125 GiB, whose host had other tenants. Five nodes, the source and the clients shared it, with MySQL 8.4.2, sysbench 1.0.20 and Go 1.26.8. `bench/` is identical in both commits.

The commits alternated without a warm-up, and the columns below are in that order. No run failed, and none is omitted. "CPU wait" is the total time that the virtual cores waited for the host's cores.

```sh
apt-get install -y sysbench
export MYSQL_PREFIX=/path/to/mysql-8.4 CGO_ENABLED=0 GOFLAGS="-buildvcs=false -trimpath"
micromamba create -y -p "$MYSQL_PREFIX" -c conda-forge mysql-server=8.4 mysql-client=8.4
go build -o bin/transload ./cmd/transload
```

## First series

```sh
go run ./bench --measures takeover,catch-up,write-only --schemas freight --distributions uniform \
  --peers= --rounds 1 --seed 1 --source-mb 1000 --source-cores 8 --takeover-rate 1000 \
  --takeover-timeout 60s --backlog 60000 --tables 8 --table-rows 50000 --duration 12s
```

| | Before 1 | After 1 | Before 2 | After 2 | Before 3 | After 3 |
|---|---|---|---|---|---|---|
| Takeover, s | 7.01 | 5.67 | 5.61 | 5.49 | 5.07 | 7.19 |
| Takeover, MB/s | 143 | 176 | 178 | 182 | 197 | 139 |
| Verification under traffic, s | 1.72 | 1.22 | 1.04 | 1.49 | 1.28 | 4.93 |
| Takeover and verification, s | 8.74 | 6.88 | 6.65 | 6.99 | 6.35 | 12.1 |
| Application's tx/s, no takeover | 1,000 | 1,000 | 1,000 | 1,000 | 1,000 | 1,000 |
| Application's tx/s, takeover | 998 | 998 | 998 | 991 | 1,000 | 983 |
| Application's tx/s, verification | 1,013 | 1,006 | 958 | 1,004 | 1,006 | 1,020 |
| Application's p99, no takeover, ms | 44.0 | 39.8 | 60.7 | 7.27 | 42.1 | 68.0 |
| Application's p99, takeover, ms | 59.4 | 73.2 | 69.8 | 99.3 | 59.7 | 150 |
| Application's p99, verification, ms | 38.7 | 112 | 111 | 35.3 | 19.0 | 270 |
| Source's busy cores, no takeover | 2.26 | 2.22 | 2.19 | 2.18 | 2.15 | 2.30 |
| Source's busy cores, takeover | 3.37 | 3.02 | 2.95 | 3.05 | 2.95 | 3.12 |
| Source's busy cores, verification | 3.88 | 4.04 | 4.12 | 3.77 | 3.81 | 3.45 |
| Catch-up, tx/s | 17,859 | 14,949 | 36,701 | 34,068 | 34,126 | 25,519 |
| Catch-up, peak memory of a node, MB | 3,273 | 3,489 | 3,555 | 3,477 | 3,691 | 3,671 |
| `oltp_write_only`, tx/s | 15,165 | 14,278 | 14,912 | 13,576 | 13,477 | 3,953 |
| `oltp_write_only`, p99, ms | 9.91 | 10.3 | 10.1 | 10.8 | 11.4 | 65.7 |
| Whole command, s | 127 | 108 | 101 | 110 | 101 | 155 |
| Whole command, CPU-seconds | 1,071 | 933 | 880 | 943 | 870 | 887 |
| CPU wait, s | 1.1 | 1.1 | 0.6 | 1.9 | 4.3 | **662** |

Contention on the host disturbed the last run. It counts in the medians.

## Second series

Client writes suffered most in that run, so they were repeated on a new machine. There, contention disturbed the first runs, and the rate rose as the CPU wait fell. The +3% is therefore no gain.

```sh
go run ./bench --measures write-only --distributions uniform --peers= --rounds 1 --seed 1 \
  --tables 8 --table-rows 50000 --duration 30s
```

| | Before 1 | After 1 | Before 2 | After 2 | Before 3 | After 3 |
|---|---|---|---|---|---|---|
| `oltp_write_only`, tx/s | 9,213 | 12,047 | 12,965 | 13,305 | 13,681 | 13,708 |
| `oltp_write_only`, p99, ms | 15.6 | 12.1 | 11.4 | 11.0 | 10.7 | 10.7 |
| Whole command, s | 40 | 39 | 37 | 38 | 36 | 38 |
| Whole command, CPU-seconds | 643 | 718 | 733 | 756 | 759 | 764 |
| CPU wait, s | **120** | **24** | 9.1 | 3.8 | 5.5 | 2.1 |

## Reads with metadata locks

Plain reads take [metadata locks](bugs-writes.md#reads-take-no-metadata-lock) since a later commit, so this series compares `443ddc7` with `eae3fa79`. It shows no cost beyond the variation.
An earlier series of the same kind is missing, because a filter discarded its output.

```sh
go run ./bench --measures point-read,read-write --distributions uniform --peers= --rounds 1 --seed 1 \
  --tables 8 --table-rows 50000 --duration 12s
```

| | Before 1 | After 1 | Before 2 | After 2 | Before 3 | After 3 |
|---|---|---|---|---|---|---|
| `oltp_point_select` on all nodes, tx/s | 127,348 | 138,790 | 141,592 | 147,948 | 151,195 | 152,605 |
| `oltp_read_write`, tx/s | 4,908 | 5,206 | 4,915 | 5,420 | 5,812 | 5,774 |
| `oltp_read_write`, p99, ms | 24.4 | 22.7 | 24.8 | 21.5 | 20.0 | 20.0 |
| CPU wait, s | 9.9 | 11.1 | 27.1 | 2.2 | 1.7 | 0.5 |

## Not measured

- A cutover, its write freeze, the reverse stream and a rollback.
- The leader's own comparison, which starts 3 to 6 s after a table's copy. The benchmark calls `migrate verify` immediately. In a longer takeover, more of that comparison may overlap the load or the catch-up.
- Schemas other than `freight`, sources above 1 GB, data beyond the caches, and separate machines. Verification takes a [larger share](../docs/reference/performance-takeover.md) on the other schemas.
- Analytic queries, skewed keys, DDL, the proxy, and any MySQL peer.
- The cost of any single fix, and the takeover and catch-up after `0f959b2`.
