package server

import (
	"context"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
)

// handshakeSlot holds a slot of limiter from each read of a socket until its next read or write, and so never while it waits for the
// client. It belongs to the connection's goroutine.
type handshakeSlot struct {
	ctx     context.Context
	limiter *admission.LoginLimiter
	socket  *watchedSocket
	stage   admission.LoginStage
	isHeld  bool
}

func (h *handshakeSlot) acquire() error {
	err := h.limiter.AcquireSlot(h.ctx, h.stage, h.socket.isClosedByPeer)
	h.isHeld = err == nil
	return err
}

func (h *handshakeSlot) release() {
	if h.isHeld {
		h.isHeld = false
		h.limiter.ReleaseSlot()
	}
}

// readSocket returns once the caller may process the bytes.
func (h *handshakeSlot) readSocket(buffer []byte) (int, error) {
	h.release()
	count, err := h.socket.Socket.Read(buffer)
	if err == nil {
		err = h.acquire()
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

// endStage precedes each write.
func (h *handshakeSlot) endStage() {
	h.release()
	h.stage = min(h.stage+1, admission.StageCompletion)
}

// runAdmittedHandshake is runHandshake under the server's LoginLimiter.
func (c *connection) runAdmittedHandshake() (wire.Login, error) {
	slot := &handshakeSlot{ctx: c.ctx, limiter: c.server.config.LoginLimiter, socket: c.socket}
	if err := slot.acquire(); err != nil {
		return wire.Login{}, err
	}
	c.socket.handshakeSlot = slot
	defer func() {
		slot.release()
		c.socket.handshakeSlot = nil
	}()
	return c.runHandshake()
}

// runAdmitted calls compute, which must not block, with a slot of the server's LoginLimiter.
func (c *connection) runAdmitted(compute func()) error {
	limiter := c.server.config.LoginLimiter
	if err := limiter.AcquireSlot(c.ctx, admission.StageCompletion, c.socket.isClosedByPeer); err != nil {
		return err
	}
	defer limiter.ReleaseSlot()
	compute()
	return nil
}

// verifyPassword runs the full exchange of caching_sha2_password, whose hash takes milliseconds.
func (c *connection) verifyPassword(account *accounts.Account) (password string, isValid bool, err error) {
	password, isComplete, err := c.requestPassword()
	if isComplete {
		err = c.runAdmitted(func() { isValid = c.server.config.Accounts.VerifyPassword(account, password) })
	}
	return password, isValid, err
}
