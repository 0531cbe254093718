package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"

	"connectrpc.com/connect"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// maxInlineBytes is the largest artifact that travels inside its deploy's call. A node
// copies such a call several times, and can show no progress until it has all of it.
const maxInlineBytes = 32 << 20

// upload returns the name by which a deploy on this node finds the artifact. progress may be nil.
func (n *Node) upload(ctx context.Context, artifact []byte, progress func(step string, done, total int64)) (string, error) {
	body := &uploadBody{rest: bytes.NewReader(artifact), progress: progress}
	defer body.Close()
	return n.post(ctx, apiv1.UploadPath, body, int64(len(artifact)), http.Header{}, "uploading")
}

// post returns the node's short answer. Its refusal is worded after the preface. A size of -1 is unknown.
func (n *Node) post(ctx context.Context, path string, body io.Reader, size int64, header http.Header, preface string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(n.URL, "/")+path, body)
	if err != nil {
		return "", err
	}
	request.ContentLength, request.Header = size, header
	response, err := n.http.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, 4<<10))
	if err == nil && response.StatusCode != http.StatusOK {
		code := connect.CodeFailedPrecondition
		if response.StatusCode == http.StatusNotFound {
			code = connect.CodeUnimplemented
		}
		err = connect.NewWireError(code, errors.New(preface+": "+strings.TrimSpace(string(answer))))
	}
	return string(answer), err
}

// An uploadBody reports nothing once it is closed, though the transport may read on.
type uploadBody struct {
	mu       sync.Mutex // guards the rest
	rest     *bytes.Reader
	progress func(step string, done, total int64)
}

func (b *uploadBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	const every = 4 << 20 // bytes
	before := b.rest.Len()
	n, err := b.rest.Read(p)
	if b.progress != nil && before/every != b.rest.Len()/every {
		b.progress("uploading", b.rest.Size()-int64(b.rest.Len()), b.rest.Size())
	}
	return n, err
}

func (b *uploadBody) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.progress = nil
	return nil
}
