package consensus

import "github.com/transload/transload/internal/base/scale"

// earlyFlushThreshold is the size of the applied and unflushed log above which a bulk file starts a flush.
// It keeps the many files of a load from causing one small flush each.
const earlyFlushThreshold = 8 << 20

// flushBeforeIngestions flushes the state machine while a bulk file arrives. Apply would otherwise flush
// it before the ingestion, and all linearizable reads on this node would wait for that.
func (r *replica) flushBeforeIngestions() error {
	for {
		select {
		case <-r.node.wakeFlusher:
			if avoidsFlush := r.node.config.AvoidsSortedRuns; avoidsFlush != nil && avoidsFlush() {
				continue
			}
			if err := r.node.flushMachineAbove(scale.Divide[int64](earlyFlushThreshold)); err != nil {
				return err
			}
		case <-r.ctx.Done():
			return nil
		}
	}
}
