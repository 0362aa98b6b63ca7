# Reading MySQL's binlog

## Problem

Catch-up must outrun a busy source, and a change that is misread or skipped corrupts the copy silently. Sources send
minimal metadata by default, so an event does not say whether an integer is signed or which character set a string has.

## Options

1. The replication package of go-mysql. It boxes every value, turns decimals, times and JSON into text that we would
   parse again, and holds a compressed transaction whole. Rejected from its source, without a measurement.
2. Chosen: a decoder of our own that produces `rowcodec.Row` directly, with the catalog as the source of types. It first
   checks the table map against the catalog table, so a missed schema change is an error and not a shifted column.

Reading has two stages. Framing, checksums and assembly are sequential and do not look at rows; rows are decoded later,
on any goroutine. A large transaction arrives as parts, and a compressed payload is a nested stream, so memory does not
depend on the size of a transaction (`TestLargeCompressedTransactionIsReadInBoundedMemory` reads 1 GB).

Both stages together do 287,000 small transactions and 560 MB per second on one core, with about one allocation per
transaction.

## How it is checked

A test against our own encoder would repeat our misreadings, so the same rows are written to real 8.0, 8.4 and 9.6
servers in every image format and compared after decoding. Five fuzz targets ran 0.3 to 0.5 million inputs each without a
finding.

A heartbeat says only that the source is alive: MySQL also sends them while it skips transactions that the replica has.
The reader therefore gives them no position.
