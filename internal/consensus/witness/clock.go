package witness

import (
	"encoding/binary"
	"os"
	"time"
)

// The age of a witness is a difference of two wall-clock times. A second file records the wall-clock time of the boot, which
// changes exactly when the clock is set. It is separate because earlier releases accept only a witness of recordSize.

const (
	clockSuffix = ".clock"
	// maximumClockStep is the largest change that is ignored. Twice that is below the margin between a witness's expiry and --trust-disk.
	maximumClockStep = 2 * time.Second
)

func (w *Watermark) recordClock() error {
	bootTime, isKnown := w.readBootTime()
	if !isKnown {
		return nil
	}
	return overwriteFile(w.path+clockSuffix, encodeRecord(kindClock, 0, uint64(bootTime.UnixNano())))
}

// wasClockSet reports whether the clock has moved by over maximumClockStep since recordClock. It is false without a record.
func (w *Watermark) wasClockSet() bool {
	record, err := os.ReadFile(w.path + clockSuffix)
	bootTime, isKnown := w.readBootTime()
	if err != nil || len(record) != recordSize || !isKnown {
		return false
	}
	recorded := binary.LittleEndian.Uint64(record[16:])
	return [recordSize]byte(record) != encodeRecord(kindClock, 0, recorded) || bootTime.Sub(time.Unix(0, int64(recorded))).Abs() > maximumClockStep
}
