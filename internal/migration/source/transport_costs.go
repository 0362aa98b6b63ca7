package source

import (
	"math"
	"time"
)

// Encrypting and sending rows can cost the source more than compressing them. Its cores then limit the reads, and few wait for the link.
// So a few reads use the other transport, and each is compared with a read of the same table. See journal/load-network.md.

const (
	// A smaller result does not show the cost of a byte.
	minimumComparedBytes = 1 << 20
	// minimumCompressedSpeedup keeps noise from selecting compression where this process limits the reads.
	minimumCompressedSpeedup = 1.3
	// The odds of a compressed read range from 2^-maximumOddsExponent to 2^maximumOddsExponent.
	maximumOddsExponent = 6
	initialOddsExponent = -2
)

// transportCosts compares compressed and plain reads. The zero value favors plain ones.
type transportCosts struct {
	// unpairedReads has, by table ID, the last read if no read on the other transport has been compared with it.
	unpairedReads map[uint32]timedRead
	// oddsShift is added to initialOddsExponent.
	oddsShift int
}

type timedRead struct {
	isCompressed bool
	byteCount    int64
	duration     time.Duration
}

func (r timedRead) getRate() float64 { return float64(r.byteCount) / r.duration.Seconds() }

// addRead doubles the odds of compression for a pair of reads in which it was faster and allowsCompression is set, and halves them for any other.
func (c *transportCosts) addRead(tableID uint32, read timedRead, allowsCompression bool) {
	if read.byteCount < minimumComparedBytes {
		return
	}
	other, exists := c.unpairedReads[tableID]
	if !exists || other.isCompressed == read.isCompressed {
		if c.unpairedReads == nil {
			c.unpairedReads = map[uint32]timedRead{}
		}
		c.unpairedReads[tableID] = read
		return
	}
	delete(c.unpairedReads, tableID)
	compressed, plain := read, other
	if other.isCompressed {
		compressed, plain = other, read
	}
	if allowsCompression && compressed.getRate() > minimumCompressedSpeedup*plain.getRate() {
		c.oddsShift = min(c.oddsShift+1, maximumOddsExponent-initialOddsExponent)
	} else {
		c.oddsShift = max(c.oddsShift-1, -maximumOddsExponent-initialOddsExponent)
	}
}

// getCompressedShare is never 0 or 1, so that the comparison continues.
func (c *transportCosts) getCompressedShare() float64 {
	odds := math.Ldexp(1, initialOddsExponent+c.oddsShift)
	return odds / (1 + odds)
}
