package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forktree/forktree/internal/control/access"
)

// maxTokens bounds what every node holds. Those that no longer work are kept until their place is needed, so that their use has a name.
const maxTokens = 1024

// maxFormer bounds access.Token.Former.
const maxFormer = 8

// PutToken adds a token. It replaces one of the same name only if that is no longer valid.
func (c *Catalog) PutToken(ctx context.Context, cmd Command, token access.Token, valid func(access.Token) bool) error {
	return c.changeToken(ctx, cmd, token.Name, func(tokens map[string]access.Token) ([]clientv3.Op, error) {
		old, exists := tokens[token.Name]
		if exists && valid(old) {
			return nil, fmt.Errorf("a token is named %s already; revoke it first, or choose another name", token.Name)
		}
		if token.Former = nil; exists {
			token.Former = append([]string{old.Hash}, old.Former[:min(len(old.Former), maxFormer-1)]...)
		}
		writes := []clientv3.Op{put(tokensPrefix+token.Name, token)}
		if exists || len(tokens) < maxTokens {
			return writes, nil
		}
		ended := slices.DeleteFunc(slices.Collect(maps.Values(tokens)), valid)
		if len(ended) == 0 {
			return nil, fmt.Errorf("the cluster has %d valid tokens already; revoke one first", maxTokens)
		}
		oldest := slices.MinFunc(ended, func(a, b access.Token) int { return a.Created.Compare(b.Created) })
		return append(writes, clientv3.OpDelete(tokensPrefix+oldest.Name)), nil
	})
}

// RevokeToken returns ErrNotFound if there is no such token.
func (c *Catalog) RevokeToken(ctx context.Context, cmd Command, name string) error {
	return c.changeToken(ctx, cmd, name, func(tokens map[string]access.Token) ([]clientv3.Op, error) {
		token, exists := tokens[name]
		if !exists {
			return nil, fmt.Errorf("token %s: %w", name, ErrNotFound)
		}
		token.Revoked = true
		return []clientv3.Op{put(tokensPrefix+name, token)}, nil
	})
}

func (c *Catalog) changeToken(ctx context.Context, cmd Command, name string,
	edit func(map[string]access.Token) ([]clientv3.Op, error),
) error {
	if err := access.CheckName(name); err != nil {
		return err
	}
	return c.apply(ctx, cmd, change{
		what: "token " + name, subjects: []string{tokenSubject(name)}, reads: []string{lastCommandKey},
		decide: func(*reading) ([]clientv3.Op, error) { return edit(c.View().Tokens) },
	})
}
