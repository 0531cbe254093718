package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net/http"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

var errEndedEarly = errors.New("the answer ended early")

func (n *Node) backups() apiv1.BackupServiceClient {
	uncompressed := connect.WithAcceptCompression("gzip", nil, nil) // an archive is encrypted
	return apiv1.NewBackupServiceClient(n.http, n.URL, uncompressed)
}

// Backup writes an archive of the cluster. After an error, what it has written is of no use.
func (c *Client) Backup(ctx context.Context, archive io.Writer, progress func(step string, done, total int64)) (*apiv1.ArchiveSummary, error) {
	node, err := c.pick(ctx)
	if err != nil {
		return nil, err
	}
	var unwritten error
	summary, err := watched(ctx, node, deployPatience, func(ctx context.Context, node *Node) (*apiv1.ArchiveSummary, error) {
		stream, err := node.backups().Backup(ctx, &apiv1.BackupRequest{})
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		for stream.Receive() {
			msg := stream.Msg()
			if _, unwritten = archive.Write(msg.Piece); unwritten != nil || msg.Summary != nil {
				return msg.Summary, nil
			}
			if msg.Step != "" {
				progress(msg.Step, msg.Done, msg.Total)
			}
		}
		return nil, cmp.Or(stream.Err(), errEndedEarly)
	})
	return summary, cmp.Or(unwritten, err)
}

// Restore gives an empty cluster what an archive has. key is nil unless the archive is from under another join token.
func (c *Client) Restore(ctx context.Context, archive io.Reader, key []byte, progress func(step string, done, total int64)) (*apiv1.ArchiveSummary, error) {
	node, err := c.pick(ctx)
	if err != nil {
		return nil, err
	}
	return watched(ctx, node, deployPatience, func(ctx context.Context, node *Node) (*apiv1.ArchiveSummary, error) {
		upload, err := node.post(ctx, apiv1.ArchivePath, archive, -1, http.Header{apiv1.ArchiveKeyHeader: {hex.EncodeToString(key)}}, "nothing was restored")
		if err != nil {
			return nil, err
		}
		stream, err := node.backups().Restore(ctx, &apiv1.RestoreRequest{Upload: upload})
		if err != nil {
			return nil, err
		}
		defer stream.Close()
		for stream.Receive() {
			if stream.Msg().Summary != nil {
				return stream.Msg().Summary, nil
			}
			progress(stream.Msg().Step, 0, 0)
		}
		return nil, cmp.Or(stream.Err(), errEndedEarly)
	})
}
