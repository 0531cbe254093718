package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/access"
	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/peer/identity"
)

// CreateToken implements AccessService.
func (s *Server) CreateToken(ctx context.Context, request *apiv1.CreateTokenRequest) (*apiv1.CreateTokenResponse, error) {
	kept := access.Token{
		Name: request.Name, Grant: request.Grant.Native(), Created: s.config.Clock.Now().UTC(), CreatedBy: callerOf(ctx).name,
	}
	if err := cmp.Or(access.CheckName(kept.Name), kept.Validate()); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if request.Expires != nil {
		if request.Expires.AsDuration() <= 0 {
			return nil, errorf(connect.CodeInvalidArgument, "a token must expire in the future")
		}
		kept.Expires = kept.Created.Add(request.Expires.AsDuration())
	}
	// Every copy of the request makes the same token, and nothing that is stored tells which.
	seed := fmt.Sprintf("%q %q %q", request.Name, request.Command.GetId(), cmp.Or(string(request.Seed), rand.Text()))
	token, err := identity.NamedToken(s.config.Token, seed)
	if err != nil {
		return nil, err
	}
	err = s.write(ctx, request.Command, func(ctx context.Context, cmd catalog.Command) error {
		view := s.config.Catalog.View()
		if !view.AllTakeTokens() {
			return errors.New("some nodes run an older version of forktree, and would refuse the token; upgrade them first")
		}
		kept.Hash, kept.Issuer = s.keyring.issuer(view).Hash(token), s.keyring.issuer(view).ID()
		valid := func(other access.Token) bool { return s.keyring.state(view, other) == access.Valid }
		if err := s.config.Catalog.PutToken(ctx, cmd, kept, valid); err != nil {
			return err
		}
		if s.config.Catalog.View().Tokens[kept.Name].Hash != kept.Hash { // a copy with no seed came first
			return errors.New("the token was created, but the answer that held it was lost; revoke it, and create it again")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &apiv1.CreateTokenResponse{Token: token, Unreachable: s.spread(ctx)}, nil
}

// RevokeToken implements AccessService.
func (s *Server) RevokeToken(ctx context.Context, request *apiv1.RevokeTokenRequest) (*apiv1.RevokeTokenResponse, error) {
	if request.Name == callerOf(ctx).name {
		outliveToken(ctx)
	}
	err := s.write(ctx, request.Command, func(ctx context.Context, cmd catalog.Command) error {
		return s.config.Catalog.RevokeToken(ctx, cmd, request.Name)
	})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, errorf(connect.CodeNotFound, "no token is named %q; `forktree token list` shows those that are", request.Name)
	} else if err != nil {
		return nil, err
	}
	// The nodes are told even if the caller has left.
	unreachable := s.spread(context.WithoutCancel(ctx))
	if unaware := unawareMajority(s.config.Catalog.View().Members, unreachable); unaware != nil {
		return nil, errorf(connect.CodeFailedPrecondition, "the revocation is recorded, but the token may still work on %s, which have not "+
			"confirmed it and are enough to vouch for each other; reconnect them, or stop and remove them, and revoke it again",
			strings.Join(unaware, ", "))
	}
	return &apiv1.RevokeTokenResponse{Name: request.Name, Unreachable: unreachable}, nil
}

// Tokens implements AccessService.
func (s *Server) Tokens(ctx context.Context, _ *apiv1.TokensRequest) (*apiv1.TokensResponse, error) {
	response := &apiv1.TokensResponse{CatalogError: s.catchUp(ctx)}
	view := s.config.Catalog.View()
	for _, name := range slices.Sorted(maps.Keys(view.Tokens)) {
		token := view.Tokens[name]
		described := &apiv1.Token{
			Name: name, Grant: apiv1.NewGrant(token.Grant), State: string(s.keyring.state(view, token)),
			Created: timestamppb.New(token.Created), CreatedBy: token.CreatedBy,
		}
		if !token.Expires.IsZero() {
			described.Expires = timestamppb.New(token.Expires)
		}
		response.Tokens = append(response.Tokens, described)
	}
	return response, nil
}
