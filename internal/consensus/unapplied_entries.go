package consensus

// VisitUnappliedEntries passes the proposed data of each entry of the log after the applied one to visit, in order. The entries may be uncommitted.
func (n *Node) VisitUnappliedEntries(visit func(data []byte) error) error {
	for index, lastIndex := max(n.appliedIndex.Load(), n.log.State().CompactedIndex)+1, n.loadLastEntry().Index; index <= lastIndex; {
		entries, err := n.log.ReadEntries(index, lastIndex+1, maximumApplySize)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			decoded, err := decodePayload(entry.GetType(), entry.Data)
			var data []byte
			if err == nil {
				data, err = decoded.decodeData()
			}
			if err == nil {
				err = visit(data)
			}
			if err != nil {
				return err
			}
		}
		index += uint64(len(entries))
	}
	return nil
}
