// Stall is a function whose requests sleep, compute, call or fail as their query says.
package main

import (
	"crypto/sha256"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/forktree/forktree/sdk"
)

func init() { sdk.Handle(http.HandlerFunc(handle)) }

func main() {}

func handle(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	pause, _ := time.ParseDuration(query.Get("sleep"))
	time.Sleep(pause)
	var sum [32]byte
	hashes, _ := strconv.Atoi(query.Get("hashes"))
	for range hashes {
		sum = sha256.Sum256(sum[:])
	}
	status, _ := strconv.Atoi(query.Get("status"))
	switch {
	case query.Has("marks") && query.Get("marks") != marksOf(r),
		query.Has("rehearsed_marks") && marksOf(r) != "sample" && query.Get("rehearsed_marks") != marksOf(r):
		status = http.StatusTeapot
	case query.Has("call"):
		status = call(r, query.Get("call"), query.Get("copy"))
	case status == 0:
		status = http.StatusOK
	}
	w.WriteHeader(status)
	_, _ = w.Write(sum[:])
}

func marksOf(r *http.Request) (marks string) {
	if sdk.IsRehearsal(r) {
		marks += "rehearsal"
	}
	if r.Header.Get("Forktree-Maybe-Rehearsal") != "" {
		marks += "maybe"
	}
	if sdk.IsSample(r) {
		marks += "sample"
	}
	return marks
}

func call(r *http.Request, url, copied string) (status int) {
	request, _ := http.NewRequest(http.MethodGet, url, nil)
	if copied != "" {
		request.Header.Set(copied, r.Header.Get(copied))
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return http.StatusBadGateway
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}
