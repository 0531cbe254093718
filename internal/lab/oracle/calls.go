package oracle

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
)

// CallFailed is what SplitCalls leaves of the answer of a checkout whose last call failed.
const CallFailed = `{"error":"a call failed"}`

// A Reply is what a checkout says that one of its calls got back.
type Reply struct {
	Status      int    `json:"status"` // 0 if there was no response
	RequestID   string `json:"request_id"`
	Instance    string `json:"instance"`
	Snapshot    string `json:"snapshot"`
	ContentType string `json:"content_type"`
	RetryAfter  string `json:"retry_after"`
	Body        Body   `json:"body"`
}

// A Body is a reply's bytes. They are written as they are if they are JSON, and otherwise as a string.
type Body []byte

func (b *Body) UnmarshalJSON(data []byte) error {
	if data[0] != '"' {
		*b = slices.Clone(data)
		return nil
	}
	var text string
	err := json.Unmarshal(data, &text)
	*b = Body(text)
	return err
}

// SplitCalls returns a caller's answer as it would be with no calls, and the replies, each of which is for its own function's oracle.
func SplitCalls(body []byte) (own []byte, replies []Reply, err error) {
	own, list, found := bytes.Cut(body, []byte(`,"calls":`))
	list, closed := bytes.CutSuffix(bytes.TrimSuffix(list, []byte("\n")), []byte("}"))
	if !found || !closed || json.Unmarshal(list, &replies) != nil {
		return nil, nil, fmt.Errorf("%w: no list of calls in %.200q", ErrMalformed, body)
	}
	return append(slices.Clip(own), '}'), replies, nil
}
