package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/cli/progress"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/node"
	"github.com/transload/transload/internal/node/archive"
)

// restoreFlags select the state that `restore` creates.
type restoreFlags struct {
	request                            node.RestoreRequest
	replayLocation, stopGTID, stopTime string
	tables                             []string
}

func (f *restoreFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.request.Location, "input", "", "`location` of the backup or archive: a directory or s3://BUCKET/PREFIX")
	requireFlags(command, "input")
	flags.Uint64Var(&f.request.Generation, "backup", 0, "start from the archive's backup with this `number` (default: the last before the target)")
	flags.BoolVar(&f.request.IsReadOnly, "read-only", false, "start with super_read_only, so that no client writes and no event runs, as for a standby")
	flags.StringArrayVar(&f.tables, "tables", nil, "restore only these `tables`, as DATABASE.TABLE, comma-separated")
	flags.StringVar(&f.replayLocation, "replay-from", "", "replay the binlog at this `location`: a directory from mysqlbinlog --raw, "+
		"or the node mysql://USER[:PASSWORD]@HOST:PORT[?ssl-ca=FILE], where the password defaults to root's")
	flags.StringVar(&f.stopGTID, "stop-before-gtid", "", "end the replay before the transaction `UUID:NUMBER`")
	flags.StringVar(&f.stopTime, "stop-before-time", "", "end the replay before the first commit at or after this `time`, such as 2027-01-07T14:30:00Z")
	requireOwnTable(command, "tables", "backup")
	command.MarkFlagsMutuallyExclusive("stop-before-gtid", "stop-before-time")
}

// resolve rejects a flag with an empty value, because ignoring it would select another state.
func (f *restoreFlags) resolve(command *cobra.Command, defaultPassword string) (request node.RestoreRequest, err error) {
	request, isGiven := f.request, command.Flags().Changed
	if isGiven("replay-from") {
		if err := f.resolveReplayLocation(&request, defaultPassword); err != nil {
			return request, fmt.Errorf("--replay-from: %w", err)
		}
	}
	if request.Tables, err = source.ParseTableNames(f.tables); err != nil || isGiven("tables") && len(request.Tables) == 0 {
		return request, fmt.Errorf("--tables: %w", cmp.Or(err, errors.New("expected DATABASE.TABLE, got an empty value")))
	}
	if isGiven("stop-before-gtid") {
		request.Target.StopGTID, err = parseStopGTID(f.stopGTID)
	} else if isGiven("stop-before-time") {
		request.Target.StopTime, err = parseStopTime(f.stopTime)
	}
	return request, err
}

// resolveReplayLocation does not repeat an invalid value, which may be a mistyped URL with a password.
func (f *restoreFlags) resolveReplayLocation(request *node.RestoreRequest, defaultPassword string) error {
	if objectstore.FindScheme(f.replayLocation) == "" {
		if info, err := os.Stat(f.replayLocation); err != nil || !info.IsDir() {
			return errors.New("expected an existing directory or mysql://USER[:PASSWORD]@HOST:PORT")
		}
		request.ReplayDirectory = f.replayLocation
		return nil
	}
	server, err := source.ParseURL(f.replayLocation)
	server.Password, request.ReplayServer = cmp.Or(server.Password, defaultPassword), &server
	return err
}

func parseStopGTID(text string) (*gtid.GTID, error) {
	if set, err := gtid.Parse(text); err == nil && set.Count() == 1 {
		for origin, interval := range set.Intervals() {
			return &gtid.GTID{Source: origin, Number: interval.First}, nil
		}
	}
	return nil, fmt.Errorf("--stop-before-gtid: expected one GTID as UUID:NUMBER, got %q", text)
}

func parseStopTime(text string) (time.Time, error) {
	stopTime, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1))
	if err != nil {
		return stopTime, fmt.Errorf("--stop-before-time: expected a time with its zone, such as 2027-01-07T14:30:00Z or 2027-01-07T15:30:00.5+01:00, got %q", text)
	}
	if stopTime.Unix() < 0 || stopTime.After(time.Now()) {
		return stopTime, fmt.Errorf("--stop-before-time: %s is before 1970 or in the future", text)
	}
	return stopTime, nil
}

func printRestoration(output io.Writer, restoration node.Restoration) {
	fmt.Fprintf(output, "Copied %s of the backup of %s, which has %s.\n",
		progress.FormatBytes(restoration.CopiedBytes), archive.FormatTime(restoration.Backup.CreatedAt), progress.FormatBytes(restoration.Backup.SumSizes()))
	if replayed := restoration.Replayed; replayed != nil && replayed.GTIDs.IsEmpty() {
		fmt.Fprintln(output, "No transaction had to be replayed.")
	} else if replayed != nil {
		fmt.Fprintf(output, "Replayed %s. The last transaction was committed at %s.\n", replayed.GTIDs, replayed.LastCommitTime.UTC().Format(time.RFC3339Nano))
	}
	for _, warning := range restoration.Warnings {
		fmt.Fprintln(output, "Warning:", warning)
	}
}
