package executor

import "github.com/transload/transload/internal/sql/expression"

// Rollup is GROUP BY WITH ROLLUP over an input that is sorted by the keys, which are columns. It emits each super-aggregate after its
// last group, with the number of keys that are not rolled up in Level.
type Rollup struct {
	Group
	Level expression.ColumnID
}

// rollupRun is one evaluation of a Rollup.
type rollupRun struct {
	*Rollup
	// groups[n] aggregates the rows that agree in the first n keys.
	groups  []group
	keyRuns []keyRuns
	// scratches has one entry for each level, because the levels finish at different times.
	scratches []aggregateScratch
	key       []byte
	emit      func() error
}

// Run implements Operator.
func (r *Rollup) Run(ctx *expression.Context, emit func() error) error {
	run := &rollupRun{Rollup: r, groups: make([]group, len(r.Keys)+1), keyRuns: make([]keyRuns, len(r.Keys)),
		scratches: make([]aggregateScratch, len(r.Keys)+1), emit: emit}
	defer func() {
		for i := range run.groups {
			run.groups[i].release(ctx)
		}
	}()
	if err := r.Input.Run(ctx, func() error { return run.addCurrentRow(ctx) }); err != nil || !run.keyRuns[0].hasPrevious {
		return err
	}
	return run.finishLevels(ctx, 0)
}

func (r *rollupRun) addCurrentRow(ctx *expression.Context) (err error) {
	isFirst, firstNewLevel := !r.keyRuns[0].hasPrevious, len(r.groups)
	for i := range r.Keys {
		if r.key, err = r.Keys[i:i+1].appendKey(ctx, r.key[:0], false); err != nil {
			return err
		}
		if r.keyRuns[i].startsRun(r.key) {
			firstNewLevel = min(firstNewLevel, i+1)
		}
	}
	if isFirst {
		firstNewLevel = 0
	} else if firstNewLevel < len(r.groups) {
		current := ctx.AppendRegisters(nil, r.Saved)
		err = r.finishLevels(ctx, firstNewLevel)
		ctx.RestoreRegisters(r.Saved, current)
	}
	for level := 0; level < len(r.groups) && err == nil; level++ {
		if level >= firstNewLevel {
			r.start(ctx, &r.groups[level])
		}
		err = r.addRow(ctx, &r.groups[level], &r.scratches[level])
	}
	return err
}

// finishLevels emits the groups from the most detailed one down to firstLevel.
func (r *rollupRun) finishLevels(ctx *expression.Context, firstLevel int) (err error) {
	for level := len(r.Keys); level >= firstLevel && err == nil; level-- {
		err = r.finish(ctx, &r.groups[level], func() error {
			ctx.Registers[r.Level] = int64(level)
			for _, key := range r.Keys[level:] {
				ctx.Registers[key.Value.(*expression.Column).ID] = nil
			}
			return r.emit()
		})
	}
	return err
}
