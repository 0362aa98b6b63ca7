package binlog

import (
	"bytes"
	"strings"
)

// ReplaceStatement changes, in place, a Query event of Encoder whose text starts with prefix so that it has the text replacement,
// which must not be longer than prefix. The event's size stays the same.
func ReplaceStatement(event []byte, prefix, replacement string) error {
	header := ParseHeader(event)
	if header.Type != EventQuery {
		return nil
	}
	body := event[HeaderSize : len(event)-ChecksumSize]
	query, err := parseQueryEvent(header, body)
	if err != nil {
		return err
	}
	if text := body[len(body)-len(query.text):]; bytes.HasPrefix(text, []byte(prefix)) {
		copy(text, replacement+strings.Repeat(" ", len(text)-len(replacement)))
		sealEvent(event, header.NextPosition)
	}
	return nil
}
