package client

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// Invoker returns a transport that brings requests to a function, private or not, and the control port by which it does.
func (c *Client) Invoker(ctx context.Context, function string) (_ http.RoundTripper, controlURL string, _ error) {
	node, err := c.pick(ctx)
	if err != nil {
		return nil, "", err
	}
	return invoker{node, function}, strings.TrimSuffix(node.URL, "/"), nil
}

type invoker struct {
	node     *Node
	function string
}

func (in invoker) RoundTrip(request *http.Request) (*http.Response, error) {
	last := *request
	last.Close = true
	var written bytes.Buffer
	if err := last.Write(&written); err != nil {
		return nil, err
	}
	address := strings.TrimSuffix(in.node.URL, "/") + apiv1.InvokePath + in.function
	outer, err := http.NewRequestWithContext(request.Context(), http.MethodPost, address, &written)
	if err != nil {
		return nil, err
	}
	carrier, err := in.node.http.Do(outer)
	if err != nil {
		return nil, err
	}
	defer carrier.Body.Close()
	answer, err := io.ReadAll(carrier.Body)
	if err != nil {
		return nil, err
	}
	if carrier.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %.200s", carrier.Status, bytes.TrimSpace(answer))
	}
	return http.ReadResponse(bufio.NewReader(bytes.NewReader(answer)), request)
}
