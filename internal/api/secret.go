package api

import (
	"context"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/api/apiv1"
	"github.com/forktree/forktree/internal/catalog"
	"github.com/forktree/forktree/internal/manifest"
)

// SetSecret implements AuthorService.
func (s *Server) SetSecret(ctx context.Context, request *apiv1.SetSecretRequest) (*apiv1.SetSecretResponse, error) {
	if err := manifest.CheckSecret(request.Name, request.Value); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	var secret catalog.Secret
	err := write(ctx, func(ctx context.Context) (err error) {
		secret, err = s.config.Catalog.PutSecret(ctx, request.Name, s.config.Sealer.Seal(request.Name, request.Value))
		return err
	})
	if err != nil {
		return nil, err
	}
	return &apiv1.SetSecretResponse{Secret: describeSecret(s.config.Catalog.View(), request.Name, secret), Unreachable: s.spread(ctx)}, nil
}

// DeleteSecret implements AuthorService.
func (s *Server) DeleteSecret(ctx context.Context, request *apiv1.DeleteSecretRequest) (*apiv1.DeleteSecretResponse, error) {
	view := s.config.Catalog.View()
	_, exists := view.Secrets[request.Name]
	if users := usersOf(view, request.Name); exists && len(users) > 0 && !request.Force {
		return nil, errorf(connect.CodeFailedPrecondition, "%s is used by %s; add --force to delete it all the same", request.Name, strings.Join(users, ", "))
	}
	err := write(ctx, func(ctx context.Context) error { return s.config.Catalog.DeleteSecret(ctx, request.Name) })
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil, errorf(connect.CodeNotFound, "no secret is named %q; `forktree secret list` shows those that are", request.Name)
	} else if err != nil {
		return nil, err
	}
	return &apiv1.DeleteSecretResponse{Name: request.Name, Unreachable: s.spread(ctx)}, nil
}

// Secrets implements AuthorService.
func (s *Server) Secrets(context.Context, *apiv1.SecretsRequest) (*apiv1.SecretsResponse, error) {
	view, response := s.config.Catalog.View(), &apiv1.SecretsResponse{}
	for _, name := range slices.Sorted(maps.Keys(view.Secrets)) {
		response.Secrets = append(response.Secrets, describeSecret(view, name, view.Secrets[name]))
	}
	return response, nil
}

func describeSecret(view *catalog.View, name string, secret catalog.Secret) *apiv1.Secret {
	return &apiv1.Secret{Name: name, Version: secret.Version, Updated: timestamppb.New(secret.Updated), UsedBy: usersOf(view, name)}
}

func usersOf(view *catalog.View, secret string) (functions []string) {
	for _, name := range slices.Sorted(maps.Keys(view.Functions)) {
		if slices.ContainsFunc(view.Functions[name].Revisions(), func(r catalog.Revision) bool { return slices.Contains(r.Spec.SecretsUsed(), secret) }) {
			functions = append(functions, name)
		}
	}
	return functions
}

// checkSecrets fails a deploy whose requests would fail for want of a secret.
func (s *Server) checkSecrets(fn manifest.Function) error {
	for _, name := range fn.SecretsUsed() {
		if _, ok := s.config.Catalog.View().Secrets[name]; !ok {
			return errorf(connect.CodeFailedPrecondition, "the manifest names the secret %s, which is not set; run `forktree secret set %[1]s` first", name)
		}
	}
	return nil
}
