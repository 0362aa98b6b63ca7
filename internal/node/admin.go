package node

import (
	"context"

	"github.com/transload/transload/internal/migration/standby"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/node/backup"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func (n *node) newAdminServer(binlog *binlogserver.Server) (*admin.Server, error) {
	server := &admin.Server{}
	admin.GetStatus.Handle(server, func(context.Context, admin.Empty) (admin.Status, error) { return n.GetStatus(), nil })
	admin.FoundCluster.Handle(server, ignoreRequest(n.consensus.FoundCluster))

	admin.CheckMigration.Handle(server, n.migration.Check)
	admin.StartMigration.Handle(server, n.migration.Start)
	admin.PauseMigration.Handle(server, ignoreRequest(n.migration.Pause))
	admin.ConfirmSource.Handle(server, ignoreRequest(n.migration.ConfirmSource))
	admin.ResumeMigration.Handle(server, n.migration.Resume)
	admin.SetMinimumRate.Handle(server, n.migration.SetMinimumRate)
	admin.ThrottleMigration.Handle(server, n.migration.SetThrottle)
	admin.VerifyMigration.Handle(server, n.migration.Verify)
	admin.CutOver.Handle(server, n.migration.Cutover)
	admin.AbortMigration.Handle(server, n.migration.Abort)
	admin.RollBack.Handle(server, n.migration.Rollback)
	admin.RecopyTables.Handle(server, n.migration.Recopy)
	admin.ResendTables.Handle(server, n.migration.Resend)
	admin.SetProxy.Handle(server, n.migration.SetProxy)
	admin.Promote.Handle(server, n.migration.Promote)
	admin.FinishMigration.Handle(server, n.migration.Finish)
	admin.StartStandby.Handle(server, n.migration.StartStandby)
	admin.GetStandbyRelation.Handle(server, func(ctx context.Context, _ admin.Empty) (standby.Relation, error) {
		if err := n.consensus.ReadIndex(ctx); err != nil {
			return standby.Relation{}, err
		}
		return standby.ReadRelation(n.machine.State())
	})

	admin.AddMember.Handle(server, adaptMemberChange(n.consensus.AddMember))
	admin.AddNonVoter.Handle(server, adaptMemberChange(n.consensus.AddNonVoter))
	admin.SetPreferredZones.Handle(server, func(ctx context.Context, zones []string) (admin.Empty, error) {
		return admin.Empty{}, n.consensus.SetPreferredZones(ctx, zones)
	})
	admin.ProceedWithout.Handle(server, n.consensus.ProceedWithout)
	admin.RemoveMember.Handle(server, adaptMemberChange(n.removeMember))
	admin.TransferLeadership.Handle(server, adaptMemberChange(n.transferLeadership))
	admin.RequestHash.Handle(server, ignoreRequest(n.requestHash))
	admin.WaitForHash.Handle(server, func(ctx context.Context, requestNumber uint64) (statemachine.Hash, error) {
		// A node without a quorum would never apply the request.
		if err := n.consensus.ReadIndex(ctx); err != nil {
			return statemachine.Hash{}, err
		}
		return n.machine.WaitForHash(ctx, requestNumber)
	})
	admin.RequestScrub.Handle(server, func(context.Context, admin.Empty) (admin.Empty, error) {
		n.requestScrub()
		return admin.Empty{}, nil
	})
	if err := n.registerBackup(server); err != nil {
		return nil, err
	}
	n.registerArchive(server, binlog)
	return server, nil
}

func ignoreRequest[Response any](handler func(context.Context) (Response, error)) func(context.Context, admin.Empty) (Response, error) {
	return func(ctx context.Context, _ admin.Empty) (Response, error) { return handler(ctx) }
}

func adaptMemberChange(change func(ctx context.Context, address string) error) func(context.Context, admin.MemberRequest) (admin.Empty, error) {
	return func(ctx context.Context, request admin.MemberRequest) (admin.Empty, error) {
		return admin.Empty{}, change(ctx, request.Address)
	}
}

func (n *node) requestHash(ctx context.Context) (uint64, error) {
	epoch, err := n.pipeline.Epoch()
	if err != nil {
		return 0, err
	}
	if err := epoch.Commit(ctx, &logentry.Transaction{Origin: logentry.OriginInternal, RequestHash: true}); err != nil {
		return 0, err
	}
	return n.machine.State().HashRequestCount, nil
}

func (n *node) registerBackup(server *admin.Server) error {
	sealer := backup.NewPasswordSealer(n.Password)
	exporter, err := backup.NewExporter(n.getPath(backupDirectory), func(directory string) (uint64, error) {
		return n.machine.CreateBackupCheckpoint(directory, sealer.SealRecord)
	}, n.requestScrub)
	if err != nil {
		return err
	}
	n.exporter = exporter
	admin.BeginBackup.Handle(server, func(ctx context.Context, _ admin.Empty) (backup.Export, error) {
		// The backup must have every write that was acknowledged before it began, on a follower too.
		if err := n.consensus.ReadIndex(ctx); err != nil {
			return backup.Export{}, err
		}
		return exporter.Begin()
	})
	admin.ReadBackupBlock.Handle(server, func(_ context.Context, request backup.BlockRequest) (admin.Binary, error) {
		return exporter.ReadBlock(request)
	})
	admin.CheckBackupFile.Handle(server, func(_ context.Context, request backup.CheckRequest) (string, error) {
		return exporter.CheckFile(request)
	})
	admin.EndBackup.Handle(server, func(_ context.Context, exportID string) (admin.Empty, error) {
		return admin.Empty{}, exporter.End(exportID)
	})
	return nil
}

func (n *node) registerArchive(server *admin.Server, binlog *binlogserver.Server) {
	manager := archive.NewManager(archive.Config{
		Pipeline: n.pipeline, GetState: n.machine.State, Binlog: binlog, Exporter: n.exporter,
		Key: n.EncryptionKey, SpillDirectory: n.getPath(spillDirectory), Logger: n.Logger,
	})
	n.archive.Store(manager)
	admin.ClaimArchive.Handle(server, manager.Claim)
	admin.ProbeArchive.Handle(server, func(ctx context.Context, claim archive.Claim) (admin.Empty, error) {
		return admin.Empty{}, manager.Probe(ctx, claim)
	})
	admin.EnableArchive.Handle(server, manager.Enable)
	admin.DisableArchive.Handle(server, ignoreRequest(manager.Disable))
}
