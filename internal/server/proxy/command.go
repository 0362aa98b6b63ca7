package proxy

import (
	"slices"

	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/lexer"
)

var (
	// ungatedReadKinds can read rows, which the gate does not cover.
	ungatedReadKinds = []effects.Kind{effects.KindSelect, effects.KindDo, effects.KindShow, effects.KindExplain, effects.KindUse, effects.KindSet, effects.KindSetRole}
	// unconfirmedKinds may start on the cluster before the route is confirmed. The gate covers the writes of rows.
	unconfirmedKinds = slices.Concat(ungatedReadKinds, []effects.Kind{
		effects.KindWrite, effects.KindBegin, effects.KindCommit, effects.KindRollback, effects.KindSavepoint, effects.KindRollbackToSavepoint,
		effects.KindReleaseSavepoint, effects.KindUnlockTables, effects.KindUnlockInstance, effects.KindDeallocate, effects.KindEmpty,
	})
	// shadowValidatedKinds can be planned, which excludes the statements with passwords.
	shadowValidatedKinds = []effects.Kind{effects.KindSelect, effects.KindDo, effects.KindWrite, effects.KindCall, effects.KindSet, effects.KindXA, effects.KindHandler}
)

// analyzedCommand is a client's command with its effects. text is empty for a command without SQL, such as COM_PING.
type analyzedCommand struct {
	effects.Command
	text string
	// digest is zero until a rehearsal needs it.
	digest Digest
}

func analyzeText(text string, mode lexer.Mode) analyzedCommand {
	return analyzedCommand{Command: effects.AnalyzeCommand(text, mode), text: text}
}

// IsShadowValidated reports whether a rehearsal covers the statements of text.
func IsShadowValidated(text string, mode lexer.Mode) bool {
	return new(analyzeText(text, mode)).isShadowValidated()
}

func (c *analyzedCommand) isShadowValidated() bool {
	return c.text != "" && !c.HasOtherKind(shadowValidatedKinds...)
}

// mayReadUngated reports whether the command requires CheckClusterRead.
func (c *analyzedCommand) mayReadUngated() bool { return c.HasKind(ungatedReadKinds...) }

// needsConfirmedRoute reports whether the command can have effects or send results on the cluster before CheckClusterRead.
func (c *analyzedCommand) needsConfirmedRoute() bool { return c.HasOtherKind(unconfirmedKinds...) }

// hasHiddenStatements reports whether the command executes statements that its text does not show.
func (c *analyzedCommand) hasHiddenStatements() bool {
	return c.HasKind(effects.KindCall, effects.KindExecute)
}
