//go:build plantedbugs

package faults

import "testing"

func TestPlantedSwitchoverBugsFailTheModel(t *testing.T) {
	const state, steps = "internal/migration/state/", "internal/migration/switchover/switchover.go"
	for name, planted := range map[string]mutation{
		"no condition on the final GTID set":           {state + "cutover.go", "t.effects.RequiredSourceGTIDSet = &e.FinalGTIDSet", ""},
		"an aborted cutover opens the cluster":         {state + "cutover.go", "t.restrictAccess(logentry.AccessFollowing)", "t.openAccess()"},
		"a failed drain unfences the source":           {state + "rollback.go", "cmp.Or(t.Reverse.Failure, e.Failure)", "cmp.Or(t.Reverse.Failure)"},
		"an aborted rollback keeps the cluster fenced": {state + "rollback.go", "if !t.Attempt.ClusterWasReadOnly {", "if false {"},
		"the stream repeats the cluster's writes":      {state + "rollback.go", "t.cluster.ExecutedGTIDSet.Union", "t.cluster.SourceGTIDSet.Union"},
		"a promotion trusts a lifted schema fence":     {state + "promote.go", " && !r.Fence.RequiresSchemaFence()", ""},
		"no task unfences the source":                  {state + "tasks.go", "} else if r.Attempt != nil ||", "} else if r.Attempt != nil && r.Phase != PhaseUnfencing ||"},
		"a failed fence is ignored":                    {steps, "session.StopWrites(ctx); err != nil", "session.StopWrites(ctx); false"},
		"the unfencing is not recorded":                {steps, "state.UnfencingBegan{}", "state.RecordKept{}"},
		"the persisted fence is removed too early":     {steps, "UntilRestart(ctx); err != nil {\n\t\treturn err\n\t}\n\tfailpoint", "(ctx); err != nil {\n\t\treturn err\n\t}\n\tfailpoint"},
		"an abort keeps the persisted fence":           {steps, "error {\n\tif err := session.LiftFence(ctx)", "error {\n\tif err := session.LiftFenceUntilRestart(ctx)"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireTestFails(t, "internal/migration/switchover", "TestModelKeepsOneWritableSideAndEndsEveryAttempt", planted)
		})
	}
}
