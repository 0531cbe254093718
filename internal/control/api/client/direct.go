package client

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/forktree/forktree/internal/control/api/apiv1"
)

// Direct returns the URL under which one instance or revision is served, and a transport that has the token for it.
func (c *Client) Direct(ctx context.Context, function, target string) (_ http.RoundTripper, baseURL string, _ error) {
	node, err := c.pick(ctx)
	if err != nil {
		return nil, "", err
	}
	return node.http.Transport, strings.TrimSuffix(node.URL, "/") + apiv1.DirectPath + function + "/" + url.PathEscape(target), nil
}
