//go:build calls

// This tag adds calls to other functions. It is off because an HTTP client makes the image larger, and benchmarks must compare
// with earlier ones. A scenario with calls turns it on. See journal/decisions/scoring-calls.md in forktree's source.

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/forktree/forktree/sdk"
)

var (
	callees = strings.Fields(os.Getenv("CALLS"))
	caller  = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
)

func init() { extras = append(extras, callAll) }

// A reply is what one call got back.
type reply struct {
	Status      int    `json:"status"`
	RequestID   string `json:"request_id,omitempty"`
	Instance    string `json:"instance,omitempty"`
	Snapshot    string `json:"snapshot,omitempty"`
	ContentType string `json:"content_type,omitempty"`
	RetryAfter  string `json:"retry_after,omitempty"`
	Body        any    `json:"body"`
}

// callAll stops at the first call that fails, and never repeats one.
func callAll(_ *shop, r *http.Request, o *order) error {
	if len(callees) == 0 {
		return nil
	}
	began := now()
	var replies []reply
	var failure error
	for n, url := range callees {
		got, err := call(r, url, fmt.Sprintf("%s/%d", r.Header.Get("Buyer"), n), o)
		if err != nil {
			got = reply{Body: err.Error()}
		}
		replies = append(replies, got)
		if got.Status != http.StatusOK {
			failure = errCall
			break
		}
	}
	list, err := json.Marshal(replies)
	if err != nil {
		return err
	}
	o.replies = list
	o.waiting += now() - began
	return failure
}

func call(r *http.Request, url, buyer string, o *order) (reply, error) {
	body := fmt.Appendf(nil, `{"key":%d,"quantity":%d}`, o.Key, o.Quantity)
	request, err := http.NewRequestWithContext(r.Context(), http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return reply{}, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Buyer", buyer)
	if sdk.IsSample(r) {
		request.Header.Set("Forktree-Sample", "1")
	}
	response, err := caller.Do(request)
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return reply{}, err
	}
	header := response.Header.Get
	got := reply{
		Status: response.StatusCode, ContentType: header("Content-Type"), RetryAfter: header("Retry-After"), Body: json.RawMessage(body),
		RequestID: header("Forktree-Request-Id"), Instance: header("Forktree-Instance"), Snapshot: header("Forktree-Snapshot"),
	}
	if !strings.Contains(got.ContentType, "json") {
		got.Body = string(body)
	}
	return got, nil
}
