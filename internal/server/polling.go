package server

import (
	"errors"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/transport/eventloop"
)

// A connection that sends mostly short autocommit reads is attached to the event loop, and its goroutine sleeps. The loop
// receives a read, requests its confirmation, and executes it once that has arrived. Any other command, and any read that
// would wait, goes to the goroutine. Whoever owns the socket owns the connection.

const (
	// Each short read adds one to a connection's score, and any other command subtracts one. The connection is attached
	// from attachScore until the score is zero.
	attachScore = 8
	maxScore    = 32
	// A read that keeps a worker for slowReadDuration, as a scan or a disk read does, subtracts attachScore.
	slowReadDuration = 200 * time.Microsecond
	// maxKeywordOffset bounds the comments before a SELECT that the loop recognizes.
	maxKeywordOffset = 256
)

// polling is the part of a connection that decides where its commands run.
type polling struct {
	score int
	// readDuration is that of the current command's autocommit read, or zero.
	readDuration time.Duration
	// holdsWorker is true while a command runs on an active worker of the loop.
	holdsWorker bool
	// resumed returns the connection to its goroutine, and says whether it stays open.
	resumed chan bool
	// serveReadTask is serveRead, bound once.
	serveReadTask func()
}

// serveCommands returns when the connection must close.
func (c *connection) serveCommands() {
	c.resumed, c.serveReadTask = make(chan bool, 1), c.serveRead
	for isOpen := true; isOpen && c.serveCommand(); {
		if c.updateScore(false) {
			if _, isReleased := c.peekOrRelease(); isReleased {
				isOpen = <-c.resumed
			}
		}
	}
}

// updateScore follows each command, and reports whether the connection is attached.
func (c *connection) updateScore(wasOnLoop bool) bool {
	switch {
	case c.readDuration == 0:
		c.score--
	case wasOnLoop && c.readDuration >= slowReadDuration:
		c.score -= attachScore
	default:
		c.score++
	}
	c.score, c.readDuration = min(max(c.score, 0), maxScore), 0
	switch isAttached := c.socket.IsAttached(); {
	case isAttached && c.score == 0:
		c.socket.Detach()
		return false
	// A compressed frame cannot be read without blocking.
	case !isAttached && c.score >= attachScore && c.server.loop != nil && !c.login.UsesCompression:
		return c.socket.Attach(c.server.loop, c.receiveCommand) == nil
	default:
		return isAttached
	}
}

// peekOrRelease releases the socket unless a command has arrived. payload is nil for a large or unreadable command.
func (c *connection) peekOrRelease() (payload []byte, isReleased bool) {
	for {
		c.socket.IsNonblocking = true
		payload, err := c.reader.PeekPacket()
		c.socket.IsNonblocking = false
		if !errors.Is(err, eventloop.ErrWouldBlock) {
			return payload, false
		}
		if c.socket.Release() {
			return nil, true
		}
	}
}

// receiveCommand is the socket's handler.
func (c *connection) receiveCommand() {
	switch payload, isReleased := c.peekOrRelease(); {
	case isReleased:
	case c.ctx.Err() == nil && c.looksLikeRead(payload):
		c.server.config.Cluster.RequestRead(&c.pendingRead, c.serveReadTask)
	default:
		c.resumed <- true
	}
}

// looksLikeRead predicts, without parsing, whether a command is an autocommit read. A mistake costs only time.
func (c *connection) looksLikeRead(payload []byte) bool {
	if len(payload) == 0 || c.inTransaction() {
		return false
	}
	switch arguments := payload[1:]; payload[0] {
	case mysql.COM_STMT_EXECUTE:
		decoder := wire.NewDecoder(arguments)
		prepared, err := c.prepared.find(&decoder)
		return err == nil && c.isAutocommitRead(&prepared.statement)
	case mysql.COM_QUERY:
		scanner := lexer.NewLexer(string(arguments[:min(len(arguments), maxKeywordOffset)]), lexer.Mode{})
		return scanner.Next().Is("SELECT")
	}
	return false
}

func (c *connection) isAutocommitRead(parsed *statement) bool {
	return parsed.engine != nil && c.session.engine.IsAutocommitRead(parsed.engine) && !c.isPinnedToLeader() && !c.session.engine.HoldsLocks()
}

// serveRead is the task that follows RequestRead.
func (c *connection) serveRead() {
	defer func() {
		if cause := recover(); cause != nil {
			c.server.logPanic(cause)
			c.resumed <- false
		}
	}()
	switch {
	case !c.pendingRead.IsDone():
		c.resumed <- true // There the wait shows in the process list, and KILL or a timeout can end it.
	case !c.serveCommandOnLoop():
		c.resumed <- false
	case !c.updateScore(true):
		c.resumed <- true
	default:
		c.receiveCommand()
	}
}

func (c *connection) serveCommandOnLoop() bool {
	c.holdsWorker = true
	defer func() { c.holdsWorker = false }()
	return c.serveCommand()
}

// releaseWorker precedes a statement that looksLikeRead mistook, and that can wait for a lock or for another node.
func (c *connection) releaseWorker(parsed *statement) {
	if c.holdsWorker && (c.session.needsLeader(parsed) || c.isPinnedToLeader() || c.session.engine.HoldsLocks()) {
		c.holdsWorker = false
		c.server.loop.ReplaceWorkers()
	}
}
