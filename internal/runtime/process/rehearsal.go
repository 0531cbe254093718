package process

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/forktree/forktree/internal/abi"
)

// A compiler bets on what it has seen, and throws its code away at the first surprise. This
// file shows the parent all that its clones will meet, so that they do not compile again in a spike.

const (
	// A start is rehearsed often in the first earlyRequests, before any compiler has made its bets, and then now and again.
	earlyRequests, earlyStartEvery, startEvery = 400, 5, 101
	// plainEvery is how often a sample goes as the manifest has it, which is how a new clone gets it.
	plainEvery = 7
)

// rehearse sends the parent its nth sample. Only the sample as the manifest has it must be answered without an error.
func (in *instance) rehearse(sample []byte, n int) error {
	if n%startEvery == 0 || n < earlyRequests && n%earlyStartEvery == 0 {
		in.rehearseStart()
	}
	if n%plainEvery != 0 {
		answer, _, err := in.ask(asFromGateway(sample, n))
		if err != nil {
			return fmt.Errorf("the sample request failed: %w", err)
		}
		if answer.Status < 500 {
			return nil
		}
	}
	return in.sample(sample)
}

// rehearseStart does what start does to a clone: a connection with no request, a request at the ready path, and new connections.
func (in *instance) rehearseStart() {
	in.wakeLoop()
	in.askReady()
	in.kept.closeIdle()
}

// usualFields are some that clients send. V8 makes a type for each order of a header's
// fields, and gives up betting on them once it has seen a few.
var usualFields = []abi.Field{
	{Name: "User-Agent", Value: "Mozilla/5.0 (X11; Linux x86_64) forktree"},
	{Name: "Accept", Value: "*/*"},
	{Name: "Accept-Language", Value: "en-GB,en;q=0.9"},
	{Name: "Accept-Encoding", Value: "gzip, deflate"},
	{Name: "Cookie", Value: "forktree-sample=1"},
}

// asFromGateway gives a sample the fields that a gateway adds to each request, and by chance some of usualFields. Its own win.
func asFromGateway(sample []byte, n int) []byte {
	r, _ := abi.ParseRequest(sample) // package manifest wrote it
	own := r.Header
	fields := slices.Clone(own)
	add := func(name, value string) {
		if !slices.ContainsFunc(own, func(f abi.Field) bool { return strings.EqualFold(f.Name, name) }) {
			fields = append(fields, abi.Field{Name: name, Value: value})
		}
	}
	for _, f := range usualFields {
		if rand.N(2) == 0 {
			add(f.Name, f.Value)
		}
	}
	if rand.N(2) == 0 {
		fields = slices.Concat(fields[len(own):], own)
	}
	client, scheme := fmt.Sprint("192.0.2.", 1+rand.N(254)), []string{"http", "https"}[rand.N(2)] // addresses for documents
	add("Via", "1.1 forktree")
	add("X-Forwarded-Host", r.Host)
	add("Forwarded", fmt.Sprintf("for=%s;host=%q;proto=%s", client, r.Host, scheme))
	add("X-Forwarded-For", client)
	add("X-Forwarded-Proto", scheme)
	add(abi.ClientAddrHeader, fmt.Sprint(client, ":", 1024+rand.N(64000)))
	add("Forktree-Request-Id", fmt.Sprint("warm-up-", n))
	b := abi.BeginRequest(nil, r.Method, r.URI, r.Host)
	for _, f := range fields {
		b.AddField([]byte(f.Name), []byte(f.Value))
	}
	return b.End(r.Body)
}
