package stream

import (
	"context"
	"errors"
	"strconv"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

// readExpressionSettings gives session the source's global values of the settings that a binlog omits.
func (f *Follower) readExpressionSettings(ctx context.Context, session *ddl.Session) error {
	if f.options.Files != nil {
		return f.setBackupSettings(session)
	}
	conn, err := source.Connect(ctx, f.options.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	rows, err := conn.Query(ctx, "SELECT @@GLOBAL.div_precision_increment, @@GLOBAL.default_week_format, @@GLOBAL.block_encryption_mode")
	if err != nil {
		return err
	}
	return setExpressionSettings(session, rows[0])
}

func (f *Follower) setBackupSettings(session *ddl.Session) error {
	get := f.options.GetGlobalVariable
	return setExpressionSettings(session, []string{get("div_precision_increment"), get("default_week_format"), get("block_encryption_mode")})
}

func setExpressionSettings(session *ddl.Session, values []string) error {
	increment, incrementErr := strconv.Atoi(values[0])
	weekFormat, weekFormatErr := strconv.Atoi(values[1])
	session.DivisionScaleIncrement, session.DefaultWeekFormat, session.BlockEncryptionMode = &increment, weekFormat, values[2]
	return errors.Join(incrementErr, weekFormatErr)
}

// rejectUnloggedSettings has a table copied again if MySQL has filled it under settings that the statement's session may have changed.
func (r *resolver) rejectUnloggedSettings(plan *ddl.Result) error {
	if r.rows.unconfirmed != nil && plan.Work != nil && plan.Work.StoresSettingDependentValues() {
		return sqlerror.NewUnsupported("DDL that stores values under div_precision_increment, default_week_format or block_encryption_mode")
	}
	return nil
}
