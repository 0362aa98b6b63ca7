package binlog

import "hash/crc32"

// After a cutover, MariaDB logs the cluster's transactions in one domain, so that its gtid_binlog_pos is atomic with their rows.
// The upper bits of a sequence number are the GTID number of the last complete transaction. The lower bits count the rows events
// of the next one that it has applied to tables without transactions, each of which it logs by itself.

const (
	clusterPartBits = 20
	// MaxClusterPartCount is the largest ClusterPosition.PartCount.
	MaxClusterPartCount = 1<<clusterPartBits - 1
)

// ClusterPosition is what MariaDB has of a cluster's transactions: those up to Number, and PartCount rows events of the next.
type ClusterPosition struct{ Number, PartCount uint64 }

// GetServerID returns the server ID of the cluster serverUUID, which is also its domain.
func GetServerID(serverUUID [16]byte) uint32 { return crc32.ChecksumIEEE(serverUUID[:])>>2 | 1<<30 }

// Encode returns the GTID of p for the cluster serverUUID.
func (p ClusterPosition) Encode(serverUUID [16]byte) MariaDBGTID {
	id := GetServerID(serverUUID)
	return MariaDBGTID{Domain: id, ServerID: id, Sequence: p.Number<<clusterPartBits | p.PartCount}
}

// DecodeClusterPosition returns the position that the sequence number of a result of Encode stands for.
func DecodeClusterPosition(sequence uint64) ClusterPosition {
	return ClusterPosition{Number: sequence >> clusterPartBits, PartCount: sequence & MaxClusterPartCount}
}

// IsFromCluster reports whether g has the domain and the server ID of the cluster serverUUID.
func (g MariaDBGTID) IsFromCluster(serverUUID [16]byte) bool {
	return g.Domain == GetServerID(serverUUID) && g.ServerID == g.Domain
}

// FindClusterPosition returns the position of the cluster serverUUID in ids, which is zero if they have none.
func FindClusterPosition(ids []MariaDBGTID, serverUUID [16]byte) ClusterPosition {
	for _, id := range ids {
		if id.IsFromCluster(serverUUID) {
			return DecodeClusterPosition(id.Sequence)
		}
	}
	return ClusterPosition{}
}
