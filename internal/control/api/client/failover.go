package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/sys/poll"
)

// ErrUnreachable means that no node answered, so nothing was asked of any.
var ErrUnreachable = errors.New("no node of the cluster answers")

// errNodeLost means that a node died or fell silent while it had a call.
var errNodeLost = errors.New("the node stopped answering")

const (
	// stagger is a node's head start over the next in the list.
	stagger = 150 * time.Millisecond
	// patience is how long a node may take over a ping before it counts as frozen.
	patience   = 4 * time.Second
	pingPeriod = time.Second
	attempts   = 3
)

// pick returns the first node to answer a ping. Unless they are slow or dead,
// nodes early in the list win. One that is stopping is the last resort.
func (c *Client) pick(ctx context.Context) (*Node, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		node     *Node
		stopping bool
		err      error
	}
	replies := make(chan reply, len(c.nodes))
	failure := errors.New("no address is known")
	var lastResort *Node
	var refusals []reply
	for asked, failed := 0, 0; failed < len(c.nodes); {
		if asked < len(c.nodes) {
			node := c.nodes[asked]
			asked++
			go func() {
				stopping, err := node.ping(ctx, patience)
				replies <- reply{node, stopping, err}
			}()
		}
		select {
		case r := <-replies:
			switch {
			case r.stopping:
				lastResort = r.node
			case r.err == nil || errors.Is(r.err, ErrNotAToken):
				return r.node, r.err
			case connect.CodeOf(r.err) == connect.CodeUnauthenticated: // one that is cut off has not heard of a new token
				if refusals = append(refusals, r); len(refusals) == attempts {
					return r.node, r.err
				}
			default:
				failure = fmt.Errorf("%s: %w", r.node.URL, r.err)
			}
			failed++
		case <-time.After(stagger):
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", ErrUnreachable, ctx.Err())
		}
	}
	if lastResort != nil {
		return lastResort, nil
	}
	if len(refusals) > 0 {
		return refusals[0].node, refusals[0].err
	}
	return nil, fmt.Errorf("%w (%v)", ErrUnreachable, failure)
}

// watched makes a call that may rightly take long, and abandons it if the node
// ignores a ping: a frozen node keeps its connections open.
func watched[T any](ctx context.Context, node *Node, patience time.Duration, call func(context.Context, *Node) (T, error)) (T, error) {
	callCtx, abandon := context.WithCancel(ctx)
	defer abandon()
	go func() {
		defer abandon()
		for poll.Sleep(callCtx, pingPeriod) {
			// A node that refuses the ping's token is there, and ends the call itself.
			if _, err := node.ping(callCtx, patience); err != nil && !refusesToken(err) {
				return
			}
		}
	}()
	result, err := call(callCtx, node)
	switch {
	case connect.CodeOf(err) == connect.CodeUnimplemented: // of a 404 too, which is no wire error
		err = connect.NewWireError(connect.CodeUnimplemented, fmt.Errorf("%s runs an older version of forktree; upgrade the nodes first", node.URL))
	case err != nil && ctx.Err() == nil && !connect.IsWireError(err):
		err = fmt.Errorf("%w: %s: %v", errNodeLost, node.URL, err)
	}
	return result, err
}

func refusesToken(err error) bool {
	code := connect.CodeOf(err)
	return connect.IsWireError(err) && (code == connect.CodeUnauthenticated || code == connect.CodeUnavailable)
}

// anyNode makes a call that is safe to repeat, moving on when a node is lost.
func anyNode[T any](ctx context.Context, c *Client, call func(context.Context, *Node) (T, error)) (result T, err error) {
	for range attempts {
		var node *Node
		if node, err = c.pick(ctx); err != nil {
			break
		}
		if result, err = watched(ctx, node, patience, call); !errors.Is(err, errNodeLost) {
			break
		}
	}
	return result, err
}
