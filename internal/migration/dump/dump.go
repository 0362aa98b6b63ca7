// Package dump reads the output of mysqldump and mydumper. It executes nothing: DDL and rows go to a
// Handler, and any statement that those tools do not write is an error.
package dump

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/mysql/gtid"
)

// mysqldump ends with this statement, and with this comment unless comments are off.
const (
	footerStatement   = "SET SQL_NOTES=@OLD_SQL_NOTES"
	completionComment = "-- Dump completed"
)

// ErrNoGTIDSet is wrapped by the error about a dump that does not record its position.
var ErrNoGTIDSet = errors.New("the dump records no GTID set")

// Dump is a mysqldump file or a mydumper directory.
type Dump struct {
	// GTIDSet holds the transactions whose changes the dump contains.
	GTIDSet gtid.Set

	// schemaScripts run in order. dataScripts run afterward, concurrently.
	schemaScripts, dataScripts []script
	needsFooter                bool
}

// MayLackRows is true for mydumper, which completes its directory after it has failed to read a table.
func (d *Dump) MayLackRows() bool { return !d.needsFooter }

// Open reads the GTID set of the dump at path and checks that the dump was completed. The
// truncation of a compressed file shows only in Read.
func Open(ctx context.Context, path string) (*Dump, error) {
	info, err := observeCall(os.Stat, path)
	if err != nil {
		return nil, fmt.Errorf("open the dump: %w", err)
	}
	if info.IsDir() {
		return openMydumper(path)
	}
	header := script{path: path}
	if err := header.runFile(ctx, headerHandler{}); err != nil && !errors.Is(err, errHeaderEnd) {
		return nil, err
	}
	if header.gtidSet == nil && header.stringKind == CellNull {
		return nil, fmt.Errorf("%s lacks the header of mysqldump: it is empty, has CR line endings, or was made with --compact; %w", path, ErrNoGTIDSet)
	}
	if header.gtidSet == nil {
		return nil, fmt.Errorf("%s: %w, so the stream cannot continue it; dump with mysqldump --single-transaction "+
			"--source-data=2 --set-gtid-purged=ON", path, ErrNoGTIDSet)
	}
	if err := checkFooter(path, info.Size()); err != nil {
		return nil, err
	}
	return &Dump{GTIDSet: *header.gtidSet, schemaScripts: []script{{path: path, gtidSet: header.gtidSet}}, needsFooter: true}, nil
}

var errHeaderEnd = errors.New("end of the header")

// headerHandler stops a script at its first content.
type headerHandler struct{}

func (headerHandler) ExecuteDDL(context.Context, Statement) error { return errHeaderEnd }
func (headerHandler) LoadBatch(context.Context, *Batch) error     { return errHeaderEnd }

func checkFooter(path string, size int64) error {
	const footerBytes = 4096
	defer beginRead(path)()
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var magic [4]byte
	if _, err := io.ReadFull(file, magic[:]); err != nil || isGzip(magic[:]) || isZstd(magic[:]) {
		return err
	}
	footer, err := io.ReadAll(io.NewSectionReader(file, max(0, size-footerBytes), footerBytes))
	if err == nil && !bytes.Contains(footer, []byte(footerStatement)) && !bytes.Contains(footer, []byte(completionComment)) {
		return newMissingFooterError(path)
	}
	return err
}

func newMissingFooterError(path string) error {
	return fmt.Errorf("%s: %w: it lacks the closing lines of mysqldump; dump again and check mysqldump's exit status", path, ErrTruncated)
}

// Read passes the whole dump to handler. It reads up to fileConcurrency data files at once.
func (d *Dump) Read(ctx context.Context, fileConcurrency int, handler Handler) error {
	for _, script := range d.schemaScripts {
		if err := script.runFile(ctx, handler); err != nil {
			return err
		}
		if d.needsFooter && !script.hasFooter {
			return newMissingFooterError(script.path)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fileConcurrency)
	for _, script := range d.dataScripts {
		group.Go(func() error { return script.runFile(ctx, dataHandler{handler}) })
	}
	return group.Wait()
}

// dataHandler keeps DDL out of the files that are read concurrently.
type dataHandler struct{ Handler }

func (dataHandler) ExecuteDDL(context.Context, Statement) error {
	return errors.New("a data file of mydumper must not contain DDL")
}
