package manifest

import (
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/forktree/forktree/internal/abi"
)

// MetricsRequest asks an instance for its own metrics, in Prometheus's text format.
func (f Function) MetricsRequest() []byte {
	header := http.Header{"Accept": {"text/plain;version=0.0.4"}}
	return abi.AppendRequest(nil, http.MethodGet, f.Metrics, f.ProbeHost(), header, nil)
}

// CanonicalPath gives one spelling to the URIs that common routers take for the same path. Compare the results with strings.EqualFold.
func CanonicalPath(uri string) string {
	if end := strings.IndexAny(uri, "?#"); end >= 0 {
		uri = uri[:end]
	}
	if !strings.ContainsAny(uri, `%;\`) {
		return path.Clean(uri)
	}
	segments := strings.Split(strings.ReplaceAll(uri, `\`, "/"), "/")
	for i, segment := range segments {
		segments[i], _, _ = strings.Cut(segment, ";")
		if unescaped, err := url.PathUnescape(segments[i]); err == nil {
			segments[i] = unescaped
		}
	}
	return path.Clean(strings.Join(segments, "/"))
}

func (f Function) validateMetrics(require func(ok bool, key, advice string, args ...any)) {
	if f.Metrics == "" {
		return
	}
	_, err := url.ParseRequestURI(f.Metrics)
	isPath := err == nil && strings.HasPrefix(f.Metrics, "/") && !strings.Contains(f.Metrics, " ")
	require(isPath && CanonicalPath(f.Metrics) != "/", "metrics", "%q is not a path of its own, such as /metrics", f.Metrics)
}
