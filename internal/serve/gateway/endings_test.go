package gateway

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

func TestHandlersTimeCrossesAHopAndAnOldGatewayDropsIt(t *testing.T) {
	forged := http.Header{"Forktree-Ran": {"\x01\x00\x00\x00\x00\x00\x00\x00"}}
	response := abi.AppendResponse(nil, http.StatusOK, forged, []byte("body"))
	sent := handBack{answer: dispatch.Answer{Instance: "i", Snapshot: "s", Response: response, Ran: 7 * time.Millisecond}}.encode()

	var instance, snapshot string
	_, _, asOld, _ := parseHeader(sent, &instance, &snapshot)
	if head, err := abi.ParseHead(asOld); err != nil || string(head.Body) != "body" || passesThrough(head.Header[0].Name) {
		t.Errorf("a gateway that does not know the field reads %+v (%v)", head, err)
	}
	if got, ok := parseHandBack(sent); !ok || got.answer.Ran != 7*time.Millisecond || !bytes.Equal(got.answer.Response, response) {
		t.Errorf("got %+v", got)
	}
}
