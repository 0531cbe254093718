package wasm

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/forktree/forktree/internal/outbound"
	"github.com/forktree/forktree/internal/runtime/wasm/wire"
)

// tellSecret answers a guest that asks for a secret.
func (in *instance) tellSecret(name string) error {
	if in.imageLost() {
		return errImageLost
	}
	return in.reply(in.lookUpSecret(name))
}

func (in *instance) lookUpSecret(name string) ([]byte, error) {
	switch {
	case !slices.Contains(in.fn.Secrets, name):
		return nil, fmt.Errorf("the secret %.100q is not allowed; add it to secrets in the manifest", name)
	case !in.serves:
		return nil, errors.New("a secret read now would be in the snapshot; read it in the handler, unless sdk.IsSample, or in sdk.AfterClone")
	case in.services.Secret == nil:
		return nil, errors.New("this node has no secrets")
	}
	value, err := in.services.Secret(name)
	in.output.Hide(value)
	return value, err
}

// fetch makes an outbound call for the guest, which waits for it.
func (in *instance) fetch(deadline time.Time, question []byte) error {
	if in.imageLost() {
		return errImageLost
	}
	timeout, request := splitTimeout(question, time.Until(deadline))
	ctx, cancel := context.WithTimeout(in.ctx, timeout)
	defer cancel()
	return in.reply(in.outbound.Do(ctx, outbound.Rules{AllowHosts: in.fn.AllowHosts, MaxBodyBytes: in.fn.MaxBodyBytes}, request))
}

// runSQL makes a call to a database for the guest, which waits for it.
func (in *instance) runSQL(deadline time.Time, question []byte) error {
	if in.imageLost() {
		return errImageLost
	}
	if in.services.Databases == nil {
		return in.reply(nil, errors.New("this node has no databases"))
	}
	left := time.Until(deadline)
	timeout, call := splitTimeout(question, left)
	ctx, cancel := context.WithTimeout(in.ctx, timeout)
	defer cancel()
	return in.reply(in.sql.DoLegacy(ctx, left, call))
}

// timeoutBytes is the length of the timeout that begins a wire.Fetch or wire.SQL.
const timeoutBytes = 4

// splitTimeout takes a question's timeout off it. A guest gets no more time than
// its request has left, and all of that if it names none.
func splitTimeout(question []byte, left time.Duration) (timeout time.Duration, rest []byte) {
	timeout = left
	if asked := time.Duration(binary.LittleEndian.Uint32(question)) * time.Millisecond; asked > 0 {
		timeout = min(left, asked)
	}
	return timeout, question[timeoutBytes:]
}

func (in *instance) reply(answer []byte, err error) error {
	if err != nil {
		return in.conn.Send(wire.NoAnswer, []byte(err.Error()))
	}
	return in.conn.Send(wire.Answer, answer)
}
