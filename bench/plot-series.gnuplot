# Plots a time series of the scale-* measures: gnuplot -c bench/plot-series.gnuplot SERIES.csv NODE_COUNT > plot.svg
last_node = int(ARG2) - 1
set datafile separator comma
set terminal svg size 1000,1000 background "white"
set multiplot layout 4,2
set key off
set grid
set xlabel "Minutes"
set xrange [0:*]
set yrange [0:1<*]
minutes = '(column("seconds") / 60)'

set title "Application, transactions/s"
plot ARG1 using @minutes:"transactions_per_second" with lines
set xrange [0:GPVAL_X_MAX]
set title "Application's p99, ms"
plot ARG1 using @minutes:"p99_milliseconds" with lines

array names[6] = ["memory_bytes", "sorted_runs", "open_files", "data_bytes", "log_bytes", "copied_bytes"]
array titles[6] = ["Memory of each node, GB", "Sorted runs", "Open files", "Stored data, GB", "Raft log, GB", "Loaded rows, GB"]
do for [panel = 1:6] {
    set title titles[panel]
    divisor = strstrt(names[panel], "bytes") ? 1e9 : 1
    plot 0 linecolor "black", for [node = 0:last_node] ARG1 using @minutes:(column(sprintf("%s_%d", names[panel], node)) / divisor) with lines
}
unset multiplot
