package source

import (
	"context"
	"slices"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

// parseMariaDBPosition is binlog.ParseMariaDBPosition, except that the domain of each of Config.ClusterUUIDs becomes that cluster's GTIDs.
func (c *Conn) parseMariaDBPosition(text string) (set gtid.Set, err error) {
	ids, err := binlog.ParseMariaDBGTIDs(text)
	for _, id := range ids {
		last := id.Convert()
		if index := slices.IndexFunc(c.config.ClusterUUIDs, id.IsFromCluster); index >= 0 {
			last.UUID, last.Number = c.config.ClusterUUIDs[index], binlog.DecodeClusterPosition(id.Sequence).Number
		}
		if last.Number > 0 {
			set.AddInterval(last.Source, gtid.Interval{First: 1, Last: last.Number})
		}
	}
	return set, err
}

// ReadClusterPosition returns what MariaDB has of the transactions of the cluster clusterUUID.
func (c *Conn) ReadClusterPosition(ctx context.Context, clusterUUID [16]byte) (binlog.ClusterPosition, error) {
	text, err := c.ReadVariable(ctx, "gtid_executed")
	if err != nil {
		return binlog.ClusterPosition{}, err
	}
	ids, err := binlog.ParseMariaDBGTIDs(text)
	return binlog.FindClusterPosition(ids, clusterUUID), err
}

// OpenReplayStream requests every transaction of a cluster that omitted lacks. Its connection closes when ctx ends.
func OpenReplayStream(ctx context.Context, config Config, omitted gtid.Set) (*binlog.ReplayReader, error) {
	stream, err := requestBinlog(ctx, config, binlog.DumpRequest{GTIDSet: &omitted}, false)
	if err != nil {
		return nil, err
	}
	return binlog.NewReplayReader(stream.newPacketReader()), nil
}
