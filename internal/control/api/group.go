package api

import (
	"fmt"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// A group runs the parts of one request at the same time. It passes a panic on to
// the request's own goroutine, where package http ends the request and not the node.
type group struct {
	parts errgroup.Group
	bug   atomic.Pointer[string]
}

func newGroup() *group {
	g := new(group)
	g.parts.SetLimit(fanOutWidth)
	return g
}

func (g *group) Go(part func()) {
	g.parts.Go(func() error {
		defer func() {
			if bug := recover(); bug != nil {
				g.bug.Store(new(fmt.Sprintf("%v\n%s", bug, debug.Stack())))
			}
		}()
		part()
		return nil
	})
}

func (g *group) Wait() {
	g.parts.Wait()
	if bug := g.bug.Load(); bug != nil {
		panic(*bug)
	}
}
