package stream

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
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

// rejectPaddedValues has a table copied again if MySQL may have computed its new values from CHAR columns with their padding.
// The cluster changes CHAR to VARCHAR without reading a row, so plan.Work does not show that.
func rejectPaddedValues(schema *catalog.Catalog, session ddl.Session, plan *ddl.Result) error {
	if plan.Change == nil || !strings.Contains(session.SQLMode, "PAD_CHAR_TO_FULL_LENGTH") {
		return nil
	}
	for _, table := range plan.Change.PutTables {
		old := schema.TableByID(table.ID)
		if plan.Work != nil {
			old = plan.Work.Old
		}
		if old != nil && slices.ContainsFunc(slices.Concat(old.Columns, table.Columns), func(column catalog.Column) bool { return column.Type.Kind == catalog.KindChar }) {
			return sqlerror.NewUnsupported("DDL on a table with a CHAR column under PAD_CHAR_TO_FULL_LENGTH")
		}
	}
	return nil
}
