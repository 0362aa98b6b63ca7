// Package admin is the API between the CLI and the nodes. Calls travel in the SQL statement
// TRANSLOAD ADMIN, so they share the authentication and the TLS of the SQL port.
package admin

import (
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/migration"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/standby"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/node/backup"
	"github.com/transload/transload/internal/store/statemachine"
)

// Operation names a call and fixes the types of its request and response.
type Operation[Request, Response any] struct {
	Name string
	// Idempotent operations are repeated when the answer is lost.
	Idempotent bool
}

// Empty is the request or response of an operation that has none.
type Empty struct{}

// Binary is a response that travels without an envelope, followed by binarySuffix, which ends no JSON text.
type Binary []byte

const binarySuffix = "\x00"

// MemberRequest names a member by its peer or SQL address.
type MemberRequest struct {
	Address string `json:"address"`
}

// The operations.
var (
	GetStatus = Operation[Empty, Status]{"status", true}
	// FoundCluster is sent by Client.FoundCluster.
	FoundCluster = Operation[Empty, consensus.FoundingResult]{"init", true}

	CheckMigration    = Operation[migration.StartRequest, *preflight.Report]{"migrate_check", true}
	StartMigration    = Operation[migration.StartRequest, migration.Status]{"migrate_start", true}
	PauseMigration    = Operation[Empty, migration.Status]{"migrate_pause", true}
	ResumeMigration   = Operation[migration.ResumeRequest, migration.Status]{"migrate_resume", true}
	ThrottleMigration = Operation[migration.ThrottleRequest, migration.Status]{"migrate_throttle", true}
	SetMinimumRate    = Operation[migration.MinimumRateRequest, migration.Status]{"migrate_minimum_rate", true}
	RecopyTables      = Operation[migration.RecopyRequest, migration.Status]{"migrate_recopy", true}
	VerifyMigration   = Operation[comparison.VerifyRequest, *verify.Report]{"migrate_verify", true}
	SetProxy          = Operation[migration.ProxyRequest, migration.Status]{"migrate_proxy", true}
	ConfirmSource     = Operation[Empty, migration.SourceConfirmation]{"migrate_confirm_source", true}
	CutOver           = Operation[migration.CutoverRequest, migration.CutoverResult]{"migrate_cutover", true}
	// AbortMigration is not idempotent: the first call may abort a cutover and the second the migration.
	AbortMigration  = Operation[migration.AbortRequest, migration.Status]{"migrate_abort", false}
	ResendTables    = Operation[migration.RecopyRequest, migration.Status]{"migrate_resend", true}
	RollBack        = Operation[migration.RollbackRequest, migration.Status]{"migrate_rollback", true}
	Promote         = Operation[migration.PromoteRequest, migration.Status]{"migrate_promote", true}
	FinishMigration = Operation[migration.FinishRequest, migration.Status]{"migrate_finish", true}

	StartStandby       = Operation[migration.StandbyRequest, migration.Status]{"standby_start", true}
	GetStandbyRelation = Operation[Empty, standby.Relation]{standby.RelationOperation, true}

	AddMember          = Operation[MemberRequest, Empty]{"member_add", false}
	RemoveMember       = Operation[MemberRequest, Empty]{"member_remove", false}
	TransferLeadership = Operation[MemberRequest, Empty]{"member_transfer_leader", true}
	SetPreferredZones  = Operation[[]string, Empty]{"member_prefer_zones", true}
	// AddNonVoter is not a field of MemberRequest, which a node of an earlier release would ignore.
	AddNonVoter = Operation[MemberRequest, Empty]{"member_add_non_voter", false}
	// ProceedWithout is sent by Client.ProceedWithout.
	ProceedWithout = Operation[consensus.WaiverRequest, consensus.WaiverResult]{"member_proceed_without", true}

	// RequestHash returns the request number that WaitForHash takes.
	RequestHash = Operation[Empty, uint64]{"hash_request", true}
	WaitForHash = Operation[uint64, statemachine.Hash]{"hash_wait", true}

	BeginBackup     = Operation[Empty, backup.Export]{"backup_begin", true}
	ReadBackupBlock = Operation[backup.BlockRequest, Binary]{"backup_read_binary", true}
	CheckBackupFile = Operation[backup.CheckRequest, string]{"backup_check", true}
	// RequestScrub makes a node verify its stored data at once.
	RequestScrub = Operation[Empty, Empty]{"scrub_request", true}
	// EndBackup takes the id of the export.
	EndBackup = Operation[string, Empty]{"backup_end", true}

	// ClaimArchive, on the leader, and ProbeArchive, on each node, precede EnableArchive.
	ClaimArchive   = Operation[archive.ClaimRequest, archive.Claim]{"archive_claim", true}
	ProbeArchive   = Operation[archive.Claim, Empty]{"archive_probe", true}
	EnableArchive  = Operation[archive.Claim, *archive.Status]{"archive_enable", true}
	DisableArchive = Operation[Empty, *archive.Status]{"archive_disable", true}
)

// OperationsWithoutQuorum names the operations that a node runs although it cannot confirm that the caller's password is current.
var OperationsWithoutQuorum = []string{
	GetStatus.Name, FoundCluster.Name, ProceedWithout.Name, ReadBackupBlock.Name, CheckBackupFile.Name, RequestScrub.Name, EndBackup.Name,
}

// UnauditedOperations names the operations that change nothing, and that a command or a standby repeats many times.
var UnauditedOperations = []string{GetStatus.Name, GetStandbyRelation.Name, ConfirmSource.Name, WaitForHash.Name, ReadBackupBlock.Name, CheckBackupFile.Name}

// envelope is the result of the statement. Exactly one of Response and Error is set.
type envelope[Response any] struct {
	Response Response `json:"response,omitzero"`
	Error    string   `json:"error,omitempty"`
	// Retry says that the node is not the leader, or lost leadership during the call.
	Retry bool `json:"retry,omitempty"`
}
