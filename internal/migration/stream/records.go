package stream

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// decodeRecord leaves value unchanged if the record does not exist.
func decodeRecord(state *statemachine.State, name string, value any) error {
	if recorded := state.Record(name); recorded != nil {
		if err := json.Unmarshal(recorded, value); err != nil {
			return fmt.Errorf("decode record %s: %w", name, err)
		}
	}
	return nil
}

// updateRecord commits value unless the record has it.
func (f *Follower) updateRecord(ctx context.Context, name string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil || bytes.Equal(encoded, f.epoch.State().Record(name)) {
		return err
	}
	return f.epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{{Name: name, Value: encoded}}})
}
