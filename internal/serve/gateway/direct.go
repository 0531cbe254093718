package gateway

import (
	"crypto/rand"
	"net/http"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/calls"
	"github.com/forktree/forktree/internal/serve/dispatch"
)

// A direct request comes by the control port and passes no gateway, but its headers keep a gateway's rules.

// EncodeDirect returns a direct request in package abi's format.
func EncodeDirect(caller, method, uri, host string, sent http.Header, body []byte) []byte {
	header := http.Header{requestIDHeader: {rand.Text()}, calls.CallerHeader: {caller}, abi.ClientAddrHeader: {"0.0.0.0:0"}}
	for name, values := range sent {
		if passesThrough(name) && (sender{}).maySend([]byte(name)) {
			header[name] = values
		}
	}
	return abi.AppendRequest(nil, method, uri, host, header, body)
}

// WriteDirect passes on the whole answer to a direct request. After an error it has written nothing.
func WriteDirect(w http.ResponseWriter, answer dispatch.Answer) error {
	response, err := abi.ParseResponse(answer.Response)
	if err != nil {
		return err
	}
	for _, field := range response.Header {
		if passesThrough(field.Name) {
			w.Header().Add(field.Name, field.Value)
		}
	}
	w.Header().Set(InstanceHeader, answer.Instance)
	w.Header().Set(snapshotHeader, answer.Snapshot)
	w.WriteHeader(response.Status)
	_, _ = w.Write(response.Body)
	return nil
}
