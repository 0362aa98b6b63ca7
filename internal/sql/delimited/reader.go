// Package delimited reads the text files of LOAD DATA.
package delimited

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

const (
	// MaxLineSize bounds the content of one line.
	MaxLineSize = 64 << 20
	// maxDelimiterLength keeps a delimiter within the reader's buffer.
	maxDelimiterLength = 256
)

// Format holds the FIELDS and LINES clauses. Enclosure, Escape and LinePrefix may be empty.
type Format struct {
	FieldTerminator, Enclosure, Escape, LinePrefix, LineTerminator string
}

// Validate rejects a format that Reader cannot read.
func (f Format) Validate() error {
	switch {
	case len(f.Enclosure) > 1 || len(f.Escape) > 1 || max(len(f.FieldTerminator), len(f.LinePrefix), len(f.LineTerminator)) > maxDelimiterLength:
		return sqlerror.New(sqlerror.WrongFieldTerminators, "Field separator argument is not what is expected; check the manual")
	case f.FieldTerminator == "" || f.LineTerminator == "":
		return sqlerror.NewUnsupported("LOAD DATA with an empty terminator")
	}
	return nil
}

// Reader splits a file into lines and fields.
type Reader struct {
	format   Format
	input    *bufio.Reader
	err      error
	lineSize int
	// isSpecial marks the first byte of each delimiter.
	isSpecial [256]bool
}

// NewReader requires a valid format.
func NewReader(input io.Reader, format Format) *Reader {
	// A line then ends after its last field.
	if format.LineTerminator == format.FieldTerminator {
		format.LineTerminator = ""
	}
	reader := &Reader{format: format, input: bufio.NewReaderSize(input, 64<<10)}
	for _, delimiter := range []string{format.FieldTerminator, format.LineTerminator, format.Enclosure, format.Escape} {
		if delimiter != "" {
			reader.isSpecial[delimiter[0]] = true
		}
	}
	return reader
}

func (r *Reader) peek(count int) []byte {
	next, err := r.input.Peek(count)
	if !errors.Is(err, io.EOF) {
		r.err = cmp.Or(r.err, err)
	}
	return next
}

func (r *Reader) isAtEnd() bool { return len(r.peek(1)) == 0 || r.err != nil }

func (r *Reader) isAt(text string) bool { return text != "" && string(r.peek(len(text))) == text }

func (r *Reader) accept(text string) bool {
	isNext := r.isAt(text)
	if isNext {
		_, _ = r.input.Discard(len(text)) // The bytes are buffered.
	}
	return isNext
}

// readByte requires that the reader is not at the end.
func (r *Reader) readByte() byte {
	next, _ := r.input.ReadByte()
	r.lineSize++
	return next
}

// appendPlainText consumes the buffered bytes up to the first one that may start a delimiter.
func (r *Reader) appendPlainText(field []byte) []byte {
	buffered, length := r.peek(r.input.Buffered()), 0
	for length < len(buffered) && !r.isSpecial[buffered[length]] {
		length++
	}
	field, r.lineSize = append(field, buffered[:length]...), r.lineSize+length
	_, _ = r.input.Discard(length) // The bytes are buffered.
	return field
}

// SkipLine discards the rest of the line, and reports whether that was not empty. As in MySQL, it knows no enclosure or prefix.
// It returns io.EOF if the file has ended.
func (r *Reader) SkipLine() (hasContent bool, err error) {
	for ; r.format.LineTerminator != "" && !r.accept(r.format.LineTerminator); hasContent = true {
		if r.accept(r.format.Escape); r.isAtEnd() {
			return hasContent, cmp.Or(r.err, io.EOF)
		}
		r.readByte()
	}
	return hasContent, nil
}

// ReadLine returns up to maxCount fields of the next line, with nil for NULL, or io.EOF. isTruncated is true if the line had more.
func (r *Reader) ReadLine(maxCount int) (fields [][]byte, isTruncated bool, err error) {
	for r.format.LinePrefix != "" && !r.isAtEnd() && !r.accept(r.format.LinePrefix) {
		r.readByte()
	}
	if r.lineSize = 0; r.isAtEnd() {
		return nil, false, cmp.Or(r.err, io.EOF)
	}
	for len(fields) < maxCount && !r.isAtEnd() {
		if fields = append(fields, r.readField()); r.lineSize > MaxLineSize {
			return nil, false, sqlerror.New(sqlerror.NetPacketTooLarge, "A line of the file exceeds %d bytes", MaxLineSize)
		}
		if r.accept(r.format.LineTerminator) || !r.accept(r.format.FieldTerminator) {
			return fields, false, r.err
		}
	}
	// As in MySQL, a last line without a terminator does not count as truncated. r.err has any other error.
	isTruncated, err = r.SkipLine()
	return fields, isTruncated && err == nil, r.err
}

func (r *Reader) isAtFieldEnd() bool {
	return r.isAtEnd() || r.isAt(r.format.FieldTerminator) || r.isAt(r.format.LineTerminator)
}

// acceptEscape consumes an escape character that has a successor. If it is also the enclosure, it escapes only itself.
func (r *Reader) acceptEscape() bool {
	next := r.peek(2)
	return len(next) == 2 && (r.format.Escape != r.format.Enclosure || next[0] == next[1]) && r.accept(r.format.Escape)
}

func (r *Reader) readField() []byte {
	field, hasNullEscape, isClosed := []byte{}, false, false
	// An enclosure that is never closed belongs to the value.
	isEnclosed := r.accept(r.format.Enclosure)
	if isEnclosed {
		field = append(field, r.format.Enclosure...)
	}
	for !isClosed && !r.isAtEnd() && r.lineSize <= MaxLineSize && (isEnclosed || !r.isAtFieldEnd()) {
		switch {
		case r.acceptEscape():
			escaped := r.readByte()
			if index := strings.IndexByte("0bnrtZ", escaped); index >= 0 {
				escaped = "\x00\b\n\r\t\x1a"[index]
			}
			field, hasNullEscape = append(field, escaped), escaped == 'N'
		case isEnclosed && r.accept(r.format.Enclosure):
			// MySQL takes an escape character at the end of the file literally, even if it is the enclosure.
			isLiteral := r.accept(r.format.Enclosure) || r.format.Escape == r.format.Enclosure && r.isAtEnd()
			if isClosed = !isLiteral && r.isAtFieldEnd(); isClosed {
				field = field[len(r.format.Enclosure):]
			} else {
				field, r.lineSize = append(field, r.format.Enclosure...), r.lineSize+1
			}
		default:
			field = r.appendPlainText(append(field, r.readByte()))
		}
	}
	if hasNullEscape && len(field) == 1 || !isEnclosed && r.format.Enclosure != "" && string(field) == "NULL" {
		return nil
	}
	return field
}
