package binlogfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

var fileNamePattern = regexp.MustCompile(`\.\d{6,}`)

// OpenDirectory returns the files that `mysqlbinlog --raw` has copied from the cluster with source, or those of one of its nodes.
func OpenDirectory(ctx context.Context, directory string, source gtid.Source) (Sequence, error) {
	sequence := Sequence{Source: source, OpenFile: func(_ context.Context, name string) (io.ReadCloser, error) { return OpenPlain(vfs.Default, name) }}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return sequence, err
	}
	for _, entry := range entries {
		if !fileNamePattern.MatchString(entry.Name()) {
			continue
		}
		file := File{Name: filepath.Join(directory, entry.Name())}
		if file.FirstNumber, err = sequence.readFirstNumber(ctx, file.Name); err != nil {
			return sequence, fmt.Errorf("read %s: %w", file.Name, err)
		}
		sequence.Files = append(sequence.Files, file)
	}
	if len(sequence.Files) == 0 {
		return sequence, fmt.Errorf("%s has no binlog file, such as binlog.000001", directory)
	}
	slices.SortFunc(sequence.Files, func(a, b File) int { return cmp.Compare(a.FirstNumber, b.FirstNumber) })
	// Several files start at one number if all but one are empty, or are earlier copies of it.
	longest := sequence.Files[:1]
	for _, file := range sequence.Files[1:] {
		if previous := &longest[len(longest)-1]; file.FirstNumber != previous.FirstNumber {
			longest = append(longest, file)
		} else if sequence.compareLengths(ctx, file, *previous) > 0 {
			*previous = file
		}
	}
	sequence.Files = longest
	for index, next := range sequence.Files[1:] {
		sequence.Files[index].LastNumber = next.FirstNumber - 1
	}
	last := &sequence.Files[len(sequence.Files)-1]
	last.LastNumber, _ = sequence.findLastNumber(ctx, *last)
	sequence.LastNumber = last.LastNumber
	return sequence, nil
}

func (s Sequence) readFirstNumber(ctx context.Context, name string) (firstNumber uint64, err error) {
	var mentioned gtid.Set
	err = s.scanFile(ctx, name, func(event []byte, start *binlog.GTIDEvent) (err error) {
		if start != nil {
			mentioned.Add(start.GTID)
		} else if binlog.ParseHeader(event).Type == binlog.EventPreviousGTIDs {
			body, _ := binlog.VerifyChecksum(event) // scanFile has verified it.
			mentioned, err = gtid.DecodeBinary(body)
			firstNumber = mentioned.Count() + 1
		}
		if err == nil && !mentioned.IsEmpty() {
			return errScanComplete
		}
		return err
	})
	switch foreign := mentioned.Subtract(mentioned.FilterByUUID(s.Source.UUID)); {
	case err != nil && !errors.Is(err, errScanComplete):
		return 0, err
	case !foreign.IsEmpty():
		return 0, fmt.Errorf("it is the binlog of another cluster: it names %s, and the backup's server UUID is %s", foreign, s.Source)
	case firstNumber == 0:
		return 0, errors.New("it has no Previous-GTIDs event")
	}
	return firstNumber, nil
}

// compareLengths orders files by their last transaction, and prefers one that has all of it.
func (s Sequence) compareLengths(ctx context.Context, a, b File) int {
	lastOfA, isACutOff := s.findLastNumber(ctx, a)
	lastOfB, isBCutOff := s.findLastNumber(ctx, b)
	return cmp.Or(cmp.Compare(lastOfA, lastOfB), generic.IfElse(isBCutOff, 1, 0)-generic.IfElse(isACutOff, 1, 0))
}

// findLastNumber counts an unreadable remainder of file, or the missing rest of a commit, as a transaction.
// A reader then reports it unless it stops earlier.
func (s Sequence) findLastNumber(ctx context.Context, file File) (_ uint64, isCutOff bool) {
	number, isInsideCommit := file.FirstNumber-1, false
	if s.scanFile(ctx, file.Name, func(_ []byte, start *binlog.GTIDEvent) error {
		if start != nil {
			number, isInsideCommit = number+1, start.IsContinued
		}
		return nil
	}) != nil || isInsideCommit {
		return number + 1, true
	}
	return number, false
}
