package binlog

import (
	"strings"
	"time"
)

const gapTimePrefix = "The binlog is complete until "

// FormatGapTime returns the sentence with which a cluster's error 1236 tells that the reader has received every change before gapTime.
func FormatGapTime(gapTime time.Time) string {
	return gapTimePrefix + gapTime.UTC().Format(time.RFC3339Nano) + ". "
}

// ParseGapTime returns the time of the FormatGapTime sentence in message.
func ParseGapTime(message string) (gapTime time.Time, isFound bool) {
	_, text, _ := strings.Cut(message, gapTimePrefix)
	text, _, _ = strings.Cut(text, ". ")
	gapTime, err := time.Parse(time.RFC3339Nano, text)
	return gapTime, err == nil
}
