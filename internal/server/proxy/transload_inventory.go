package proxy

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/sql/engine"
)

// SessionStateQuery returns the encoded SessionState of its own session on a Transload server, which has no performance_schema.
const SessionStateQuery = "TRANSLOAD SESSION STATE"

// ProxiedSessionsQuery lists the sessions on a Transload server that have NodeAttribute.
const ProxiedSessionsQuery = "TRANSLOAD PROXIED SESSIONS"

// SessionState describes a session on a Transload server, including what stored programs have created.
type SessionState struct {
	UserVariables []string
	// SystemVariables has a non-empty text, for comparison only, for each variable that may differ from its built-in default.
	SystemVariables map[string]string
	NamedStatements map[string]string
	NamedSettings   map[string]engine.ParsingSettings
	// HasNextTransaction says that SET TRANSACTION has not taken effect yet.
	HasNextTransaction bool
	// Obstacle is Inventory.PinReason. Its name is part of the encoding.
	Obstacle string
}

// Encode uses gob, which unlike JSON preserves text that is not UTF-8.
func (s SessionState) Encode() ([]byte, error) {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(s)
	return encoded.Bytes(), err
}

// BuildInventory lists only the system variables that differ from initialVariables, an earlier value of s.SystemVariables.
func (s SessionState) BuildInventory(initialVariables map[string]string) Inventory {
	inventory := Inventory{UserVariables: s.UserVariables, NamedStatements: s.NamedStatements, NamedSettings: s.NamedSettings, PinReason: s.Obstacle}
	if s.HasNextTransaction {
		inventory.PinReason = pinReasonTransaction
	}
	for _, variables := range []map[string]string{s.SystemVariables, initialVariables} {
		for name := range variables {
			if s.SystemVariables[name] != initialVariables[name] {
				inventory.SystemVariables = append(inventory.SystemVariables, name)
			}
		}
	}
	return inventory
}

func (c *sourceConn) readSessionState(ctx context.Context) (state SessionState, err error) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	var result resultSet
	if err := c.exchange(ctx, encodeCommand(mysql.COM_QUERY, SessionStateQuery), result.addPacket); err != nil {
		return state, err
	}
	if len(result.rows) != 1 {
		return state, fmt.Errorf("%s returned %d rows, expected 1", SessionStateQuery, len(result.rows))
	}
	err = gob.NewDecoder(bytes.NewReader(result.rows[0][0])).Decode(&state)
	return state, err
}
