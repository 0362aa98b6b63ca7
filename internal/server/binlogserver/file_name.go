package binlogserver

import (
	"fmt"
	"regexp"
	"strconv"

	"github.com/transload/transload/internal/store/logentry"
)

var fileNamePattern = regexp.MustCompile(`^(binlog(?:-[0-9a-f]{12})?)\.(\d+)$`)

// getBaseName returns the part of a file name before the number. The numbers start over after a restore or recovery, so the name
// then includes the end of serverUUID: a position in the former binlog must not be valid in the new one.
func getBaseName(serverUUID [16]byte) string {
	if logentry.IsSuccessorUUID(serverUUID) {
		return fmt.Sprintf("binlog-%x", serverUUID[10:])
	}
	return "binlog"
}

func newFile(serverUUID [16]byte, record fileRecord) *file {
	return &file{fileRecord: record, baseName: getBaseName(serverUUID)}
}

func (f *file) getName() string { return fmt.Sprintf("%s.%06d", f.baseName, f.FirstNumber) }

// parseFileName returns nil unless name is that of a binlog file.
func parseFileName(name string) *file {
	match := fileNamePattern.FindStringSubmatch(name)
	if match == nil {
		return nil
	}
	number, _ := strconv.ParseUint(match[2], 10, 64) // After an overflow, the names differ.
	if parsed := (&file{fileRecord: fileRecord{FirstNumber: number}, baseName: match[1]}); parsed.getName() == name {
		return parsed
	}
	return nil
}
