package stream

import (
	"context"
	"errors"
	"strconv"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
)

// readExpressionSettings gives session the source's global values of the settings that a binlog omits.
func (f *Follower) readExpressionSettings(ctx context.Context, session *ddl.Session) error {
	conn, err := source.Connect(ctx, f.options.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	rows, err := conn.Query(ctx, "SELECT @@GLOBAL.div_precision_increment, @@GLOBAL.default_week_format, @@GLOBAL.block_encryption_mode")
	if err != nil {
		return err
	}
	increment, incrementErr := strconv.Atoi(rows[0][0])
	weekFormat, weekFormatErr := strconv.Atoi(rows[0][1])
	session.DivisionScaleIncrement, session.DefaultWeekFormat, session.BlockEncryptionMode = &increment, weekFormat, rows[0][2]
	return errors.Join(incrementErr, weekFormatErr)
}
