package dump

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/gtid"
)

var (
	// The first match is the server's own set in both formats of the metadata file. A set with several
	// UUIDs continues on the next line after a comma.
	metadataGTIDPattern = regexp.MustCompile(`(?mi)^[#\t ]*(?:GTID:|executed_gtid_set\s*=)[ "]*((?:[-\w:]+,\s*)*[-\w:]*)`)
	// The groups are the database, the table, and the kind of a schema file.
	fileNamePattern = regexp.MustCompile(`^([^.]+?)(?:\.(.+?))?(?:-(schema(?:-[a-z]+)?)|(?:\.\d+)*)\.sql(?:\.gz|\.zst)?$`)
)

// schemaFileOrder lists the kinds of schema files in the order of their execution. The files of
// routines, events and triggers are not read: their statements cannot be told apart by SQL's rules.
var schemaFileOrder = []string{"schema-create", "schema", "schema-view"}

type mydumperFile struct{ path, database, table, kind string }

func openMydumper(directory string) (*Dump, error) {
	set, err := readMetadata(directory)
	if err != nil {
		return nil, err
	}
	entries, err := observeCall(os.ReadDir, directory)
	if err != nil {
		return nil, err
	}
	var dottedDatabases []string
	for _, entry := range entries {
		if database, _, isCreation := strings.Cut(entry.Name(), "-schema-create.sql"); isCreation && strings.Contains(database, ".") {
			dottedDatabases = append(dottedDatabases, database)
		}
	}
	dump := &Dump{GTIDSet: set}
	var schemaFiles []mydumperFile
	views := map[[2]string]bool{}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if strings.Contains(entry.Name(), ".dat") && !strings.Contains(entry.Name(), ".sql") {
			return nil, fmt.Errorf("%s is in LOAD DATA format; dump without --load-data and --csv", path)
		}
		// Only the file that creates a database shows that its name has dots.
		prefix := ""
		for _, database := range dottedDatabases {
			if strings.HasPrefix(entry.Name(), database+".") || strings.HasPrefix(entry.Name(), database+"-schema-") {
				prefix = max(prefix, database[:strings.LastIndexByte(database, '.')+1])
			}
		}
		match := fileNamePattern.FindStringSubmatch(entry.Name()[len(prefix):])
		if match == nil {
			continue
		}
		file := mydumperFile{path: path, database: prefix + match[1], table: match[2], kind: match[3]}
		if file.kind == "" {
			dump.dataScripts = append(dump.dataScripts, file.newScript())
		} else if slices.Contains(schemaFileOrder, file.kind) {
			schemaFiles = append(schemaFiles, file)
		}
		if file.kind == "schema-view" {
			views[[2]string{file.database, file.table}] = true
		}
	}
	slices.SortStableFunc(schemaFiles, func(a, b mydumperFile) int {
		return cmp.Compare(slices.Index(schemaFileOrder, a.kind), slices.Index(schemaFileOrder, b.kind))
	})
	for _, file := range schemaFiles {
		// mydumper writes a placeholder table for each view.
		if file.kind != "schema" || !views[[2]string{file.database, file.table}] {
			dump.schemaScripts = append(dump.schemaScripts, file.newScript())
		}
	}
	return dump, nil
}

func (f mydumperFile) newScript() script {
	session := Statement{Database: f.database}
	if f.kind != "" {
		// mydumper 0.10 does not record the source's sql_mode, and SHOW CREATE has double quotes only around names.
		session.SQLMode = "ANSI_QUOTES"
	}
	return script{path: f.path, session: session}
}

func readMetadata(directory string) (gtid.Set, error) {
	const maximumMetadataBytes = 64 << 20
	path := filepath.Join(directory, "metadata")
	file, err := observeCall(os.Open, path)
	if os.IsNotExist(err) {
		return gtid.Set{}, fmt.Errorf("%s: %w, or is not a mydumper directory: it has no metadata file", directory, ErrTruncated)
	}
	if err != nil {
		return gtid.Set{}, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(observedFile{file}, maximumMetadataBytes))
	if err != nil {
		return gtid.Set{}, err
	}
	set, err := parseMetadata(string(content))
	if err != nil {
		return gtid.Set{}, fmt.Errorf("%s: %w", path, err)
	}
	return set, nil
}

func parseMetadata(content string) (gtid.Set, error) {
	if !strings.Contains(content, "Finished dump at") {
		return gtid.Set{}, fmt.Errorf("%w: mydumper did not finish; dump again and check its exit status", ErrTruncated)
	}
	match := metadataGTIDPattern.FindStringSubmatch(content)
	if match == nil || match[1] == "" {
		return gtid.Set{}, fmt.Errorf("%w, so the stream cannot continue it; use a mydumper that supports the source's version, "+
			"without --no-locks", ErrNoGTIDSet)
	}
	return gtid.Parse(match[1])
}
