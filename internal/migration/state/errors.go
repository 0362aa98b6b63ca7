package state

import (
	"fmt"
	"strings"
)

// DescribeError returns err as one line, or "" if it is nil.
func DescribeError(err error) string {
	if err == nil {
		return ""
	}
	return strings.ReplaceAll(err.Error(), "\n", "; ")
}

// NewPhaseError says that operation is not possible in phase.
func NewPhaseError(operation string, phase Phase) error {
	if phase == PhaseNone {
		return fmt.Errorf("cannot %s: no migration is recorded; run `transload migrate start`", operation)
	}
	if phase == PhaseRestoringSource || phase == PhaseUnfencing {
		return fmt.Errorf("cannot %s: the migration is in phase %s; %s", operation, phase, DescribeLostSourceHint(phase))
	}
	return fmt.Errorf("cannot %s: the migration is in phase %s", operation, phase)
}

// DescribeLostSourceHint names the commands that end an attempt in phase without the source.
func DescribeLostSourceHint(phase Phase) string {
	const hint = "if the source is lost, `transload migrate promote` enables writes on the cluster"
	if phase == PhaseRestoringSource {
		return hint
	}
	return hint + ", and `transload migrate abort --source-is-stopped` only ends the attempt"
}
