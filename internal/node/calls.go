package node

import (
	"context"
	"sync"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/plan/chain"
)

// shutDownPools ends callers before the functions that they call, as far as that leaves each its own grace within manifest.MaxGrace.
func (n *node) shutDownPools() {
	functions, records := *n.loop.functions.Load(), n.catalog.View().Functions
	graph, ended := chain.Graph{}, map[string]chan struct{}{}
	for _, f := range functions {
		graph[f.name], ended[f.name] = records[f.name].Spec.Calls, make(chan struct{})
	}
	var pools sync.WaitGroup
	for _, f := range functions {
		pools.Go(func() {
			defer close(ended[f.name])
			ctx, cancel := context.WithTimeout(context.Background(), manifest.MaxGrace-records[f.name].Spec.Grace)
			defer cancel()
			for _, caller := range graph.Upstream(f.name) {
				select {
				case <-ended[caller]:
				case <-ctx.Done():
				}
			}
			f.pool.Shutdown()
		})
	}
	pools.Wait()
}
