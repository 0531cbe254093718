package faults_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/forktree/forktree/internal/cli/local"
	"github.com/forktree/forktree/internal/peer/identity"
)

// changes names the calls that change something.
var changes = []string{
	"Deploy", "Refresh", "SetTraffic", "DeleteFunction", "SetSecret", "DeleteSecret",
	"AddWindow", "RemoveWindow", "Scale", "Drain", "Resume", "RemoveNode",
}

// A delayedCall is a change whose client has lost its connection.
type delayedCall struct {
	method string
	header http.Header
	node   *local.Node
	path   string
	body   []byte
}

// startRelay stands before a node's control port, and can keep a change from it as a
// frozen node's socket does. If intercept returns true it has taken the call: the
// client is cut off, and the node never learns of that.
func startRelay(t *testing.T, cluster *local.Cluster, node *local.Node, intercept func(delayedCall) bool) string {
	config, err := identity.APIServerTLS(cluster.JoinToken())
	must(t, err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		call := delayedCall{path.Base(r.URL.Path), r.Header.Clone(), node, r.URL.Path, body}
		if err != nil || slices.Contains(changes, call.method) && intercept(call) {
			panic(http.ErrAbortHandler)
		}
		response, err := call.send(t)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer response.Body.Close()
		maps.Copy(w.Header(), response.Header)
		w.WriteHeader(response.StatusCode)
		io.Copy(w, response.Body)
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Listener = tls.NewListener(server.Listener, config)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func (c delayedCall) send(t *testing.T) (*http.Response, error) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.node.ControlURL()+c.path, bytes.NewReader(c.body))
	if err != nil {
		return nil, err
	}
	request.Header = c.header
	return http.DefaultClient.Do(request)
}

// deliver returns when the node has dealt with the call.
func (c delayedCall) deliver(t *testing.T) error {
	response, err := c.send(t)
	if err == nil {
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
	}
	return err
}

// bare takes from a call its command or its order, so that the node takes it for a
// new one. That is the flaw which the tests must be able to see.
func (c delayedCall) bare() delayedCall {
	const command, order, envelope = 15, 8, 5
	streamed := c.method == "Deploy" || c.method == "Refresh"
	fields, kept := c.body, []byte(nil)
	if streamed {
		fields = fields[envelope:]
	}
	for len(fields) > 0 {
		number, _, size := protowire.ConsumeField(fields)
		if number != command && (number != order || c.method != "Scale") {
			kept = append(kept, fields[:size]...)
		}
		fields = fields[size:]
	}
	if c.body = kept; streamed {
		c.body = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(kept))), kept...)
	}
	return c
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
