package dump

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/transload/transload/internal/mysql/gtid"
)

// Statement is DDL from a dump, with the session state that it depends on.
type Statement struct {
	SQL string
	// Database is the default database.
	Database string
	SQLMode  string
}

// Handler receives the content of a dump. ExecuteDDL is never called concurrently with itself, and
// is called for a table before LoadBatch is. LoadBatch may be called concurrently and may keep batch.
type Handler interface {
	ExecuteDDL(ctx context.Context, statement Statement) error
	LoadBatch(ctx context.Context, batch *Batch) error
}

var (
	versionCommentPattern = regexp.MustCompile(`/\*!\d*|\*/`)
	gtidPurgedPattern     = regexp.MustCompile(`(?is)^(?:/\*\s*)?SET\s+@@GLOBAL\.GTID_PURGED\s*=\s*(?:/\*!\d+\s*'\+'\s*\*/)?\s*'\+?([^']*)'`)
	headerDatabasePattern = regexp.MustCompile(`^-- Host: .*\sDatabase: (.*?)\s*$`)
	assignmentPattern     = regexp.MustCompile(`(?i)(?:^SET|,)\s*(?:SESSION\s+|@@SESSION\.|@@)?(NAMES|sql_mode|time_zone)(?:\s*=\s*|\s+)('[^']*'|[@\w]+)`)
	// commentedEndPattern matches the end of a version comment that mysqldump may have appended to a line comment.
	commentedEndPattern = regexp.MustCompile(`((?:--|#).*)\*/$`)
	ignoredPattern      = regexp.MustCompile(`(?i)^(?:(?:UN)?LOCK\s+TABLES?|COMMIT|BEGIN|START\s|STOP\s|CHANGE\s|FLUSH\s|ANALYZE\s|ALTER\s+TABLE\s.*\s(?:DIS|EN)ABLE\s+KEYS\s*$)`)
)

// script interprets one SQL file of a dump.
type script struct {
	path string
	// session has the state that SET and USE have established. Its SQL is empty.
	session Statement
	// timeZone is empty while the script has not set it.
	timeZone   string
	stringKind CellKind

	gtidSet *gtid.Set
	// hasFooter is true if the last statement or comment is the last that mysqldump writes.
	hasFooter bool

	batch *Batch
}

func isGzip(start []byte) bool { return bytes.HasPrefix(start, []byte("\x1f\x8b")) }
func isZstd(start []byte) bool { return bytes.HasPrefix(start, []byte("\x28\xb5\x2f\xfd")) }

// openFile returns the decompressed content of the file at path.
func openFile(path string) (content io.Reader, closeFile func(), err error) {
	file, err := observeCall(os.Open, path)
	if err != nil {
		return nil, nil, err
	}
	buffered := bufio.NewReaderSize(observedFile{file}, 64<<10)
	// A short file has no magic number, and the error of any other read recurs.
	magic, _ := buffered.Peek(4)
	content, closeFile = buffered, func() { file.Close() }
	switch {
	case isGzip(magic):
		content, err = gzip.NewReader(buffered)
	case isZstd(magic):
		var decoder *zstd.Decoder
		if decoder, err = zstd.NewReader(buffered); err == nil {
			content, closeFile = decoder, func() { decoder.Close(); file.Close() }
		}
	case bytes.HasPrefix(magic, []byte("\xff\xfe")) || bytes.HasPrefix(magic, []byte("\xfe\xff")):
		err = errors.New("the file is UTF-16, which damages binary values; write the dump with mysqldump --result-file")
	}
	if err != nil {
		file.Close()
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return content, closeFile, nil
}

func (s *script) runFile(ctx context.Context, handler Handler) error {
	content, closeFile, err := openFile(s.path)
	if err != nil {
		return err
	}
	defer closeFile()
	info, err := observeCall(os.Stat, s.path)
	if err != nil {
		return err
	}
	// A directory may have thousands of small files. The buffer grows if the content is larger.
	return s.run(ctx, newSplitter(content, int(min(initialBufferBytes, 4*info.Size()))), handler)
}

func (s *script) run(ctx context.Context, splitter *splitter, handler Handler) error {
	for ctx.Err() == nil {
		splitter.hasBackslashEscapes = !strings.Contains(s.session.SQLMode, "NO_BACKSLASH_ESCAPES")
		splitter.hasANSIQuotes = strings.Contains(s.session.SQLMode, "ANSI")
		token, isComment, err := splitter.next()
		switch {
		case errors.Is(err, io.EOF):
			return s.flushBatch(ctx, handler)
		case err != nil:
		case isComment:
			err = s.interpretComment(token)
		case hasKeyword(token, "INSERT") || hasKeyword(token, "REPLACE"):
			err = s.addInsert(ctx, handler, token, splitter.line)
		default:
			err = s.interpretStatement(ctx, handler, string(token))
		}
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", s.path, splitter.line, err)
		}
	}
	return context.Cause(ctx)
}

func (s *script) interpretComment(comment []byte) error {
	if match := headerDatabasePattern.FindSubmatch(comment); match != nil && s.session.Database == "" {
		s.session.Database = string(match[1])
	}
	if bytes.HasPrefix(comment, []byte("-- WHERE:")) {
		return errors.New("the dump was made with --where, so it lacks rows; dump whole tables")
	}
	if bytes.HasPrefix(comment, []byte(completionComment)) {
		s.hasFooter = true
	}
	// mysqldump --set-gtid-purged=COMMENTED.
	return s.parseGTIDPurged(string(comment))
}

func (s *script) parseGTIDPurged(text string) error {
	match := gtidPurgedPattern.FindStringSubmatch(text)
	if match == nil {
		return nil
	}
	set, err := gtid.Parse(match[1])
	if err == nil && s.gtidSet != nil && !s.gtidSet.Equal(set) {
		err = errors.New("the file joins dumps that have different GTID sets, or was replaced during the load; make one dump with --databases")
	}
	s.gtidSet = &set
	return err
}

func (s *script) interpretStatement(ctx context.Context, handler Handler, text string) error {
	code := strings.TrimSpace(versionCommentPattern.ReplaceAllString(text, " "))
	if code == "" {
		return nil
	}
	s.hasFooter = strings.EqualFold(code, footerStatement)
	parser := insertParser{text: []byte(code)}
	switch {
	case parser.acceptKeyword("SET"):
		if err := s.parseGTIDPurged(text); err != nil {
			return err
		}
		return s.applyAssignments(code)
	case parser.acceptKeyword("USE"):
		var err error
		s.session.Database, err = parser.parseIdentifier()
		return err
	case ignoredPattern.MatchString(code):
		return nil
	case parser.acceptKeyword("CREATE") || parser.acceptKeyword("DROP") || parser.acceptKeyword("ALTER"):
		if err := s.flushBatch(ctx, handler); err != nil {
			return err
		}
		statement := s.session
		statement.SQL = commentedEndPattern.ReplaceAllString(text, "$1\n*/")
		return handler.ExecuteDDL(ctx, statement)
	default:
		return parser.newError("a statement that mysqldump or mydumper writes")
	}
}

func (s *script) applyAssignments(code string) error {
	for _, match := range assignmentPattern.FindAllStringSubmatch(code, -1) {
		value := strings.Trim(match[2], "'")
		// A dump assigns a user variable only to restore the state from before an object's definition.
		isRestore := strings.HasPrefix(value, "@")
		if isRestore {
			value = ""
		}
		switch strings.ToLower(match[1]) {
		case "names":
			switch strings.ToLower(value) {
			case "utf8mb4":
				s.stringKind = CellUTF8
			case "binary":
				s.stringKind = CellBytes
			default:
				return fmt.Errorf("the dump's character set %q cannot hold all text; dump with --default-character-set=utf8mb4", value)
			}
		case "sql_mode":
			s.session.SQLMode = strings.ToUpper(value)
		case "time_zone":
			// Events set their own zone and restore it.
			if s.timeZone == "" {
				s.timeZone = value
			}
		}
	}
	return nil
}

func (s *script) addInsert(ctx context.Context, handler Handler, text []byte, line int) error {
	s.hasFooter = false
	if s.stringKind == CellNull {
		return errors.New("the dump has no SET NAMES, so its character set is unknown; dump without --compact and --skip-set-charset")
	}
	if s.timeZone != "+00:00" {
		return errors.New("the dump's TIMESTAMP values are not in UTC; dump without --compact and --skip-tz-utc")
	}
	parser := insertParser{text: text}
	target, err := parser.parseTarget(s.session.Database)
	if err != nil {
		return err
	}
	if s.batch != nil && !s.batch.accepts(target, s.stringKind) {
		if err := s.flushBatch(ctx, handler); err != nil {
			return err
		}
	}
	if s.batch == nil {
		s.batch = &Batch{Database: target.database, Table: target.table, Columns: target.columns, stringKind: s.stringKind, path: s.path}
	}
	if len(s.batch.text) > 0 && cap(s.batch.text) < batchBytes {
		s.batch.text = append(make([]byte, 0, batchBytes+initialBufferBytes), s.batch.text...)
	}
	s.batch.text = append(s.batch.text, parser.text...)
	s.batch.statements = append(s.batch.statements, batchedStatement{line, len(s.batch.text)})
	return nil
}

func (s *script) flushBatch(ctx context.Context, handler Handler) error {
	batch := s.batch
	if batch == nil {
		return nil
	}
	s.batch = nil
	return handler.LoadBatch(ctx, batch)
}
