package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/catalog"
)

const (
	// catalogPatience is the wait for etcd in calls that can do without it.
	catalogPatience = 2 * time.Second
	// writePatience is the wait in those that cannot.
	writePatience = 15 * time.Second
)

// Begin implements FleetService.
func (s *Server) Begin(ctx context.Context, _ *apiv1.BeginRequest) (*apiv1.BeginResponse, error) {
	cmd, err := s.command(ctx, nil)
	return &apiv1.BeginResponse{Since: cmd.Since}, err
}

// command returns a request's command. One that the client has not begun begins now.
func (s *Server) command(ctx context.Context, given *apiv1.Command) (catalog.Command, error) {
	if err := given.Validate(); err != nil {
		return catalog.Command{}, connect.NewError(connect.CodeInvalidArgument, err)
	}
	ctx, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	cmd, err := s.config.Catalog.Complete(ctx, catalog.Command{ID: given.GetId(), Since: given.GetSince()})
	if err != nil {
		return cmd, errorf(connect.CodeUnavailable, "nothing was changed, because %w: %w", catalog.ErrNoQuorum, err)
	}
	if s.finishing.Load() {
		return cmd, errorf(connect.CodeUnavailable, "nothing was changed, because %s is about to exit; ask another node", s.config.Name)
	}
	return cmd, nil
}

// write applies a request's command to the catalog, and words what went wrong with it.
func (s *Server) write(ctx context.Context, given *apiv1.Command, apply func(context.Context, catalog.Command) error) error {
	s.writes.Add(1)
	defer s.writes.Add(-1)
	cmd, err := s.command(ctx, given)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	if err = apply(ctx, cmd); err != nil && ctx.Err() != nil {
		return errorf(connect.CodeUnavailable, "etcd did not confirm the change, which may yet take effect; see `forktree status`, and look whether it has before you repeat it: %w", err)
	}
	return commandError(err)
}

// commandError gives a command's error its code.
func commandError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, catalog.ErrNotFound):
		return connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, catalog.ErrOvertaken), connect.CodeOf(err) == connect.CodeAborted:
		return connect.NewError(connect.CodeAborted, plainError(err))
	}
	return connect.NewError(connect.CodeFailedPrecondition, plainError(err))
}

// catchUp makes View show every command that was confirmed before the call. It
// returns why it could not, or else nothing.
func (s *Server) catchUp(ctx context.Context) (catalogError string) {
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	if _, err := s.config.Catalog.Begin(ctx); err != nil {
		return err.Error()
	}
	return ""
}

// currentViewWith is viewWith after catchUp. Without etcd it does not say that a
// function does not exist.
func (s *Server) currentViewWith(ctx context.Context, function string) (view *catalog.View, catalogError string, err error) {
	catalogError = s.catchUp(ctx)
	view = s.config.Catalog.View()
	if _, ok := view.Functions[function]; ok {
		return view, catalogError, nil
	} else if catalogError == "" {
		return nil, "", noSuchFunction(function)
	}
	return nil, catalogError, errorf(connect.CodeUnavailable, "this node knows of no function named %q, but etcd does not answer it: %s", function, catalogError)
}
