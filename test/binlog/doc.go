// Package binlog tests that MySQL's own programs can follow the binlog of Transload's nodes.
package binlog
