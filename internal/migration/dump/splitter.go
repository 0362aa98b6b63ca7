package dump

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/transload/transload/internal/sql/lexer"
)

const (
	// initialBufferBytes holds several statements of the size that mysqldump writes.
	initialBufferBytes = 4 << 20
	// MaxStatementBytes is the limit on one statement, which is MySQL's limit on a packet.
	MaxStatementBytes = 1 << 30
)

// ErrTruncated is wrapped by the errors about a dump that ends too early.
var ErrTruncated = errors.New("the dump is truncated")

// splitter divides a script into statements and top-level comments, as the mysql client does.
type splitter struct {
	scanner   *bufio.Scanner
	delimiter []byte
	// isStop marks the bytes at which the search for the delimiter has to look closer.
	isStop [256]bool
	// hasBackslashEscapes is false while sql_mode has NO_BACKSLASH_ESCAPES.
	hasBackslashEscapes bool
	// hasANSIQuotes is true while double quotes enclose identifiers, which have no escapes.
	hasANSIQuotes bool
	isComment     bool
	// line is the line number at which the current token starts, and nextLine that of the unread input.
	line, nextLine int
	isAtStart      bool
}

func newSplitter(input io.Reader, bufferBytes int) *splitter {
	s := &splitter{scanner: bufio.NewScanner(fullReader{input}), hasBackslashEscapes: true, nextLine: 1, isAtStart: true}
	s.setDelimiter([]byte(";"))
	s.scanner.Buffer(make([]byte, bufferBytes), MaxStatementBytes)
	s.scanner.Split(s.split)
	return s
}

// fullReader fills each buffer, because the scanner examines an incomplete statement again after each read.
type fullReader struct{ input io.Reader }

func (r fullReader) Read(buffer []byte) (size int, err error) {
	for size < len(buffer) && err == nil {
		var count int
		count, err = r.input.Read(buffer[size:])
		size += count
	}
	return size, err
}

// next returns the next statement without its delimiter, or the next comment, which is valid until
// the next call. It returns io.EOF at the end.
func (s *splitter) next() (token []byte, isComment bool, err error) {
	if s.scanner.Scan() {
		return s.scanner.Bytes(), s.isComment, nil
	}
	switch err := s.scanner.Err(); {
	case err == nil:
		return nil, false, io.EOF
	case errors.Is(err, bufio.ErrTooLong):
		return nil, false, fmt.Errorf("statement is longer than %d bytes", MaxStatementBytes)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return nil, false, fmt.Errorf("%w: the compressed data ends unexpectedly", ErrTruncated)
	default:
		return nil, false, err
	}
}

func (s *splitter) setDelimiter(delimiter []byte) {
	s.delimiter = bytes.Clone(delimiter)
	s.isStop = [256]bool{'\'': true, '"': true, '`': true, '-': true, '#': true, '/': true}
	s.isStop[delimiter[0]] = true
}

func (s *splitter) split(data []byte, isAtEOF bool) (advance int, token []byte, err error) {
	text := data
	if s.isAtStart {
		text = bytes.TrimPrefix(text, []byte("\ufeff"))
	}
	text = bytes.TrimLeft(text, " \t\r\n")
	start := len(data) - len(text)
	s.line = s.nextLine + bytes.Count(data[:start], []byte("\n"))
	if len(text) == 0 {
		s.nextLine = s.line
		return start, nil, nil
	}
	isDelimiterCommand := hasKeyword(text, "DELIMITER")
	var end, tokenEnd int
	if s.isComment = isDelimiterCommand || isCommentStart(text); s.isComment {
		end = findCommentEnd(text, isAtEOF)
		tokenEnd = end
	} else if tokenEnd = s.findDelimiter(text, isAtEOF); tokenEnd >= 0 {
		end = tokenEnd + len(s.delimiter)
	}
	if tokenEnd < 0 {
		if isAtEOF {
			return 0, nil, fmt.Errorf("%w: it ends inside a statement", ErrTruncated)
		}
		return 0, nil, nil
	}
	if isDelimiterCommand {
		fields := bytes.Fields(text[:end])
		if len(fields) != 2 {
			return 0, nil, errors.New("DELIMITER must be followed by one word")
		}
		s.setDelimiter(fields[1])
	}
	s.isAtStart = false
	s.nextLine = s.line + bytes.Count(text[:end], []byte("\n"))
	return start + end, text[:tokenEnd], nil
}

// isCommentStart reports whether text starts with a comment. /*! ... */ is code.
func isCommentStart(text []byte) bool {
	return text[0] == '#' ||
		(bytes.HasPrefix(text, []byte("--")) && (len(text) == 2 || text[2] <= ' ')) ||
		(bytes.HasPrefix(text, []byte("/*")) && (len(text) == 2 || text[2] != '!'))
}

// findCommentEnd returns the length of the block comment or the line at the start of text, or -1.
func findCommentEnd(text []byte, isAtEOF bool) int {
	if text[0] == '/' {
		if index := bytes.Index(text[2:], []byte("*/")); index >= 0 {
			return index + 4
		}
		return -1
	}
	if index := bytes.IndexByte(text, '\n'); index >= 0 || !isAtEOF {
		return index
	}
	return len(text)
}

// findDelimiter returns the offset of the first delimiter outside quotes and comments, or -1.
func (s *splitter) findDelimiter(text []byte, isAtEOF bool) int {
	// mydumper encloses the strings of its rows in double quotes.
	quotesIdentifiers := s.hasANSIQuotes && !hasKeyword(text, "INSERT") && !hasKeyword(text, "REPLACE")
	for offset := 0; offset < len(text); {
		character := text[offset]
		if !s.isStop[character] {
			offset++
			continue
		}
		length := 1
		switch rest := text[offset:]; {
		case bytes.HasPrefix(rest, s.delimiter):
			return offset
		case character == '\'' || character == '"' || character == '`':
			length = findQuoteEnd(rest, s.hasBackslashEscapes && character != '`' && (character != '"' || !quotesIdentifiers))
		case isCommentStart(rest):
			length = findCommentEnd(rest, isAtEOF)
			// mysqldump appends the delimiter to the last line of a stored program, which may be a comment.
			if length > 0 && len(s.delimiter) > 1 && bytes.HasSuffix(rest[:length], s.delimiter) && hasKeyword(rest[length:], "\nDELIMITER") {
				return offset + length - len(s.delimiter)
			}
		}
		if length < 0 {
			return -1
		}
		offset += length
	}
	return -1
}

// findQuoteEnd returns the length of the quoted text at the start of text, or -1. A doubled quote
// counts as the end of one quoted text and the start of the next.
func findQuoteEnd(text []byte, hasBackslashEscapes bool) int {
	for end := 1; ; {
		index := bytes.IndexByte(text[end:], text[0])
		if index < 0 {
			return -1
		}
		end += index + 1
		backslashCount := 0
		for hasBackslashEscapes && text[end-2-backslashCount] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			return end
		}
	}
}

// hasKeyword reports whether text starts with the word keyword, in any case.
func hasKeyword(text []byte, keyword string) bool {
	return len(text) >= len(keyword) && bytes.EqualFold(text[:len(keyword)], []byte(keyword)) &&
		(len(text) == len(keyword) || !lexer.IsWordByte(text[len(keyword)]))
}
