package progress

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/copier"
	"github.com/transload/transload/internal/migration/lag"
)

// NewMigrationObserver returns a function that shows successive statuses of a migration on d.
func (d *Display) NewMigrationObserver() func(migration.Status) {
	var highestLag uint64
	return func(status migration.Status) {
		suffix := ""
		if status.RetryError != "" {
			suffix = "; retrying: " + status.RetryError
		}
		switch {
		case status.Load != nil:
			d.Update("loading", status.Load.Fraction, DescribeLoad(status.Load)+suffix)
		case status.IsFollowing && status.Stream != nil:
			highestLag = max(highestLag, status.Stream.LagTransactions, 1)
			d.Update("catching up", 1-float64(status.Stream.LagTransactions)/float64(highestLag), DescribeStream(status.Stream)+suffix)
		case suffix != "":
			d.Update(string(status.Phase), 0, suffix[2:])
		}
	}
}

// DescribeLoad summarizes a load in one line.
func DescribeLoad(load *copier.LoadStatus) string {
	return fmt.Sprintf("%s rows, %s of about %s, %s/s%s", humanize.Comma(max(load.CopiedRows, load.ReadRows)), FormatBytes(max(load.CopiedBytes, load.ReadBytes)),
		FormatBytes(load.EstimatedBytes), FormatBytes(int64(load.BytesPerSecond)), describeSeconds(", ETA ", load.ETASeconds))
}

// DescribeLoadProgress says in one line how far the copied rows are behind the source.
func DescribeLoadProgress(stream *lag.Status) string {
	return fmt.Sprintf("%.1f s behind the source%s", stream.LagSeconds, describeSeconds(", purge margin ", stream.PurgeMarginSeconds))
}

// DescribeStream summarizes a stream in one line.
func DescribeStream(stream *lag.Status) string {
	if !stream.Connected {
		return fmt.Sprintf("not connected to the source, lag at least %.1f s", stream.LagSeconds)
	}
	label := "lag"
	if stream.IsLagUnknown {
		label = "lag unknown, because no recent login has confirmed the source's address; behind the connected server by"
	}
	return fmt.Sprintf("%s %.1f s (%s transactions), %s tx/s%s%s", label, stream.LagSeconds, humanize.Comma(int64(stream.LagTransactions)),
		humanize.Comma(int64(stream.TransactionsPerSecond)), describeSeconds(", ETA ", stream.ETASeconds),
		describeSeconds(", purge margin ", stream.PurgeMarginSeconds))
}

// FormatBytes returns byteCount in decimal units.
func FormatBytes(byteCount int64) string { return humanize.Bytes(uint64(max(byteCount, 0))) }

func describeSeconds(label string, seconds *float64) string {
	if seconds == nil {
		return ""
	}
	return label + (time.Duration(*seconds) * time.Second).String()
}
