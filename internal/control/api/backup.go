package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forktree/forktree/internal/control/api/apiv1"
	"github.com/forktree/forktree/internal/control/backup"
	"github.com/forktree/forktree/internal/control/catalog"
	"github.com/forktree/forktree/internal/control/publish"
	"github.com/forktree/forktree/internal/runtime"
)

// maxArchives bounds the backups and uploads of archives that a node has under way.
const maxArchives = 2

// archives serves BackupService and apiv1.ArchivePath.
type archives struct {
	server   *Server
	underWay turnstile
	waiting  sync.Map // of *publish.Staged, by the upload's name, for uploadLife
}

// Backup implements BackupService.
func (a *archives) Backup(ctx context.Context, _ *apiv1.BackupRequest, stream *connect.ServerStream[apiv1.BackupResponse]) error {
	if err := a.underWay.enter("backups or restores"); err != nil {
		return err
	}
	defer a.underWay.leave()
	config, pieces := &a.server.config, &pieceStream{stream: stream}
	summary, err := config.Publisher.Backup(ctx, backup.NewWriter(pieces, config.BackupKey), config.Sealer, pieces.note)
	if err != nil {
		return commandError(err)
	}
	return stream.Send(&apiv1.BackupResponse{Summary: describeArchive(summary)})
}

// A pieceStream sends the latest note with each piece.
type pieceStream struct {
	stream *connect.ServerStream[apiv1.BackupResponse]
	latest atomic.Pointer[runtime.Note]
}

func (p *pieceStream) note(note runtime.Note) { p.latest.Store(&note) }

func (p *pieceStream) Write(piece []byte) (int, error) {
	response := &apiv1.BackupResponse{Piece: piece}
	if note := p.latest.Load(); note != nil {
		response.Step, response.Done, response.Total = note.Text, note.Done, note.Total
	}
	return len(piece), p.stream.Send(response)
}

func (a *archives) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	staged, err := a.stage(r)
	if err != nil {
		refuseUpload(w, r, plainError(err).Error())
		return
	}
	name := rand.Text()
	a.waiting.Store(name, staged)
	time.AfterFunc(uploadLife, func() {
		if _, forgotten := a.waiting.LoadAndDelete(name); forgotten {
			staged.Release()
		}
	})
	_, _ = io.WriteString(w, name) // a client that has gone never asks for it
}

func (a *archives) stage(r *http.Request) (*publish.Staged, error) {
	if err := a.underWay.enter("backups or restores"); err != nil {
		return nil, err
	}
	defer a.underWay.leave()
	key := a.server.config.BackupKey
	if given, err := hex.DecodeString(r.Header.Get(apiv1.ArchiveKeyHeader)); err == nil && len(given) == len(key) {
		key = backup.Key(given)
	}
	archive, err := backup.NewReader(r.Body, key)
	if err != nil {
		return nil, err
	}
	return a.server.config.Publisher.Stage(r.Context(), archive)
}

// refuseUpload answers at once, and reads on until the client has stopped, so that no reset overtakes the answer.
func refuseUpload(w http.ResponseWriter, r *http.Request, reason string) {
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex() // all of these fail only if the client has gone
	_ = control.SetReadDeadline(time.Now().Add(nodePatience))
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Content-Length", strconv.Itoa(len(reason)))
	w.Header().Set("Connection", "close")
	w.WriteHeader(http.StatusUnprocessableEntity)
	_, _ = io.WriteString(w, reason)
	_ = control.Flush()
	_, _ = io.Copy(io.Discard, r.Body)
}

// Restore implements BackupService.
func (a *archives) Restore(ctx context.Context, request *apiv1.RestoreRequest, stream *connect.ServerStream[apiv1.RestoreResponse]) error {
	found, ok := a.waiting.LoadAndDelete(request.Upload)
	if !ok {
		return errorf(connect.CodeNotFound, "this node no longer has the archive; restore it again")
	}
	s, staged := a.server, found.(*publish.Staged)
	defer staged.Release()
	err := s.config.Publisher.Restore(ctx, staged, s.config.Sealer, func(note runtime.Note) {
		_ = stream.Send(&apiv1.RestoreResponse{Step: note.Text}) // a client that has gone ends the context
	})
	if err != nil {
		return commandError(err)
	}
	if functions := slices.Collect(maps.Values(s.config.Catalog.View().Functions)); len(functions) > 0 {
		s.awaitHeard(ctx, slices.MaxFunc(functions, func(a, b catalog.Function) int { return cmp.Compare(a.Written, b.Written) }))
	}
	return stream.Send(&apiv1.RestoreResponse{Summary: describeArchive(staged.Summary)})
}

func describeArchive(s backup.Summary) *apiv1.ArchiveSummary {
	return &apiv1.ArchiveSummary{
		Taken: timestamppb.New(s.Taken), Functions: int32(s.Functions), Revisions: int32(s.Revisions), Secrets: int32(s.Secrets), Lacks: s.Lacks,
	}
}
