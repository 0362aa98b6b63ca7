# The cost of the fixes since 96ea947

This compares `96ea947` (before) with `e39cd98b` (after). Nothing was tuned. The machine, the method and the command are those of the [first series of the earlier comparison](cost-of-the-correctness-fixes.md#first-series), without the catch-up.

| | Before 1 | After 1 | Before 2 | After 2 | Before 3 | After 3 | Medians |
|---|---|---|---|---|---|---|---|
| Loaded after, s | 14.2 | 7.92 | 8.81 | 8.19 | 7.95 | 9.89 | 8.81, 8.19 |
| Takeover of 1 GB until a cutover may begin, s | 18.3 | 17.5 | 10.2 | 15.4 | 9.32 | 20.0 | 10.2, 17.5 |
| Source's CPU for it, s/GB | 22.1 | 18.9 | 11.4 | 18.1 | 9.79 | 17.0 | 11.4, 18.1 |
| CPU of all nodes for it, s/GB | 116 | 64.9 | 39.7 | 58.1 | 37.9 | 66.8 | 39.7, 64.9 |
| Application's p99 meanwhile, ms | 110 | 25.7 | 34.9 | 29.8 | 23.8 | 331 | 34.9, 29.8 |
| `migrate verify`, s | 7.86 | 5.80 | 3.84 | 4.37 | 4.01 | 8.41 | 4.01, 5.80 |
| `oltp_write_only`, tx/s | 8,599 | 13,301 | 15,462 | 13,199 | 13,573 | 11,916 | 13,573, 13,199 |
| `oltp_write_only`, p99, ms | 17.3 | 10.3 | 8.9 | 10.8 | 10.5 | 11.4 | 10.5, 10.8 |
| CPU wait, s | **164** | 15 | 0.9 | 7.3 | 6.9 | 23 | |

Contention on the host disturbed the first run. It counts in the medians, and puts the medians after within the ranges before.

- **The takeover takes about 70% longer,** and the source spends about 60% more CPU on it. The load is unchanged. The difference is the second read of every table, and the 3 s before it starts.
- **Client writes** lost 3% by the medians, and 12 to 15% in the two undisturbed pairs. Three runs cannot settle that.
- Not measured: the catch-up, the freeze, the rollback, reads, and any single fix.
