package proxy

import (
	"context"
	"sync"
	"time"

	"github.com/transload/transload/internal/sql/engine"
)

const inspectionTimeout = 5 * time.Second

// What keeps a session from moving.
const (
	PinReasonNamedLock       = "a named lock"
	PinReasonTemporaryTable  = "a temporary table"
	PinReasonNamedStatement  = "a PREPARE statement whose text or settings are unknown"
	PinReasonUnknownState    = "state that the source does not report, because instruments or session tracking are disabled"
	PinReasonVariableName    = "a user variable whose name the source does not report exactly"
	pinReasonFormerSource    = "a connection to a server that is no longer the source"
	pinReasonRandomSeed      = "a seed of RAND()"
	pinReasonDroppedDatabase = "no database, which cannot be restored"
	PinReasonTableLock       = "a table lock or HANDLER"
	pinReasonTransaction     = "a transaction that is older than the drain timeout"
)

// Inventory lists the state of a session, including what stored programs have created.
type Inventory struct {
	UserVariables   []string
	SystemVariables []string
	// NamedStatements has the text of each PREPARE statement.
	NamedStatements map[string]string
	// NamedSettings has the settings of those statements. It may omit one that the client has prepared itself.
	NamedSettings map[string]engine.ParsingSettings
	// PinReason names state that cannot move, or is empty.
	PinReason string
}

// inspector lets the sessions of a node share one inspection of the source.
type inspector struct {
	mutex       sync.Mutex
	startTime   time.Time
	failureTime time.Time
	inventories map[uint32]Inventory
	serverUUID  string
	err         error
}

// getInventory returns the result of an inspection that began after minimumTime, for a connection to the server serverUUID.
func (p *Proxy) getInventory(source SessionInspector, serverUUID string, connectionID uint32, minimumTime time.Time) (Inventory, error) {
	const retryDelay = 100 * time.Millisecond
	i := &p.inspector
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.err == nil && !i.startTime.After(minimumTime) || i.err != nil && time.Since(i.failureTime) > retryDelay {
		ctx, cancel := context.WithTimeout(context.Background(), inspectionTimeout)
		defer cancel()
		i.startTime = time.Now()
		if i.inventories, i.serverUUID, i.err = source.InspectSourceSessions(ctx); i.err != nil {
			i.failureTime = time.Now()
		} else {
			p.observeSource(i.serverUUID, i.startTime)
		}
	}
	if i.err == nil && i.serverUUID != serverUUID {
		return Inventory{PinReason: pinReasonFormerSource}, nil
	}
	return i.inventories[connectionID], i.err
}
