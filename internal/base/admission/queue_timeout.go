package admission

import "time"

const (
	minQueueTimeout, maxQueueTimeout = 50 * time.Millisecond, 30 * time.Second
	// Clients are taken to have a timeout after a series of this many abandoned waits, over at least this duration. The
	// clients of a crashed application leave at once.
	minSeriesLength, minSeriesDuration = 16, 400 * time.Millisecond
	maxSeriesGap                       = time.Second
	// estimateLifetime is needed because rejections hide a later change of the clients' timeout.
	estimateLifetime = time.Minute
)

// queueTimeout is two thirds of the longest wait after which clients give up, and at most their mean wait. A shorter one would spend
// the processors on rejections and retries; see journal/login-admission.md. The zero value is ready.
type queueTimeout struct {
	// These describe the current series of abandoned waits.
	firstTime, lastTime time.Time
	waitCount           int
	waitSum, maxWait    time.Duration

	estimate   time.Duration
	expiryTime time.Time
}

func (q *queueTimeout) recordAbandonment(wait time.Duration) {
	now := time.Now()
	if now.Sub(q.lastTime) > maxSeriesGap || now.Sub(q.firstTime) > estimateLifetime {
		q.firstTime, q.waitCount, q.waitSum, q.maxWait = now, 0, 0, 0
	}
	q.lastTime, q.waitCount, q.waitSum, q.maxWait = now, q.waitCount+1, q.waitSum+wait, max(q.maxWait, wait)
	if q.waitCount >= minSeriesLength && now.Sub(q.firstTime) >= minSeriesDuration {
		q.estimate, q.expiryTime = max(minQueueTimeout, min(q.waitSum/time.Duration(q.waitCount), 2*q.maxWait/3)), now.Add(estimateLifetime)
	}
}

func (q *queueTimeout) getDuration() time.Duration {
	if time.Now().Before(q.expiryTime) {
		return q.estimate
	}
	return maxQueueTimeout
}
