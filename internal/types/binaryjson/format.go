package binaryjson

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math"
	"strconv"

	"github.com/transload/transload/internal/types/scalar"
)

// AppendText appends the text that MySQL prints for a binary document.
func AppendText(dst, encoded []byte) ([]byte, error) {
	memory := arenaPool.Get().(*arena)
	defer memory.release()
	root, err := decodeDocument(memory, encoded)
	if err != nil {
		return dst, err
	}
	return root.AppendText(dst)
}

// EqualText reports whether two binary documents are valid and have the same text.
func EqualText(a, b []byte) bool {
	textA, errA := AppendText(nil, a)
	textB, errB := AppendText(nil, b)
	return errA == nil && errB == nil && bytes.Equal(textA, textB)
}

// AppendText appends the text that MySQL prints for n.
func (n *Node) AppendText(dst []byte) (text []byte, err error) {
	switch n.Kind {
	case KindNull, KindTrue, KindFalse:
		return append(dst, literalTexts[n.Kind]...), nil
	case KindInt:
		return strconv.AppendInt(dst, int64(n.Bits), 10), nil
	case KindUint:
		return strconv.AppendUint(dst, n.Bits, 10), nil
	case KindDouble:
		return appendDouble(dst, math.Float64frombits(n.Bits)), nil
	case KindString:
		return appendQuoted(dst, n.Bytes), nil
	case KindOpaque:
		return n.appendOpaqueText(dst)
	}
	brackets := "[]"
	if n.Kind == KindObject {
		brackets = "{}"
	}
	dst = append(dst, brackets[0])
	for i := range n.Children {
		if i > 0 {
			dst = append(dst, ", "...)
		}
		if n.Kind == KindObject {
			dst = append(appendQuoted(dst, n.Children[i].Key), ": "...)
		}
		if dst, err = n.Children[i].AppendText(dst); err != nil {
			return dst, err
		}
	}
	return append(dst, brackets[1]), nil
}

var literalTexts = [...]string{KindNull: "null", KindTrue: "true", KindFalse: "false"}

func appendDouble(dst []byte, number float64) []byte {
	text := scalar.AppendDouble(dst, number)
	if !bytes.ContainsAny(text[len(dst):], ".e") {
		text = append(text, ".0"...)
	}
	return text
}

func (n *Node) appendOpaqueText(dst []byte) ([]byte, error) {
	switch n.FieldType {
	case FieldTypeDecimal:
		if len(n.Bytes) < 2 {
			return dst, ErrCorrupt
		}
		text, err := scalar.AppendDecimalText(dst, n.Bytes[2:], int(n.Bytes[0]), int(n.Bytes[1]))
		if err != nil {
			return dst, ErrCorrupt
		}
		return text, nil
	case FieldTypeDate, FieldTypeTime, FieldTypeDateTime, FieldTypeTimestamp:
		if len(n.Bytes) != 8 {
			return dst, ErrCorrupt
		}
		packed := int64(binary.LittleEndian.Uint64(n.Bytes))
		switch dst = append(dst, '"'); n.FieldType {
		case FieldTypeDate:
			dst = scalar.UnpackDateTime(packed).AppendDateText(dst)
		case FieldTypeTime:
			if packed < 0 {
				dst = append(dst, '-')
			}
			duration := scalar.UnpackTime(packed).Abs()
			if n.WrapsHours {
				duration %= TimeModulus
			}
			dst = scalar.AppendTimeText(dst, duration, 6)
		default:
			dst = scalar.UnpackDateTime(packed).AppendDateTimeText(dst, 6)
		}
		return append(dst, '"'), nil
	case fieldTypeVarString:
		return appendQuoted(dst, n.Bytes), nil
	}
	// MySQL breaks base64 into lines of 76 characters, which encode 57 bytes.
	const lineByteCount = 57
	dst = append(strconv.AppendUint(append(dst, `"base64:type`...), uint64(n.FieldType), 10), ':')
	for data := n.Bytes; len(data) > 0; {
		size := min(len(data), lineByteCount)
		if dst, data = base64.StdEncoding.AppendEncode(dst, data[:size]), data[size:]; len(data) > 0 {
			dst = append(dst, `\n`...)
		}
	}
	return append(dst, '"'), nil
}

func appendQuoted(dst, text []byte) []byte {
	dst = append(dst, '"')
	for {
		length := countPlainBytes(text)
		if dst = append(dst, text[:length]...); length == len(text) {
			return append(dst, '"')
		}
		character := text[length]
		if index := bytes.IndexByte([]byte(escapedCharacters), character); index >= 0 {
			dst = append(dst, '\\', escapeLetters[index])
		} else {
			const hexDigits = "0123456789abcdef"
			dst = append(dst, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&15])
		}
		text = text[length+1:]
	}
}

const (
	escapedCharacters = "\"\\\b\f\n\r\t/"
	escapeLetters     = `"\bfnrt/`
)

// countPlainBytes returns the length of the prefix of text without quotes, backslashes and control
// characters. It tests eight bytes at a time.
func countPlainBytes(text []byte) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	length := 0
	for ; len(text)-length >= 8; length += 8 {
		word := binary.LittleEndian.Uint64(text[length:])
		if ((word-ones*' ')|((word^ones*'"')-ones)|((word^ones*'\\')-ones))&^word&highBits != 0 {
			break
		}
	}
	for length < len(text) && text[length] >= ' ' && text[length] != '"' && text[length] != '\\' {
		length++
	}
	return length
}
