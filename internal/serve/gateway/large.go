package gateway

import (
	"hash/maphash"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/exchange"
)

// An answer of over smallRequest bytes is large. It stays in memory for as long as its
// reader or a link takes, and nothing in a request says that it will have one. So a gateway
// remembers which paths and clients have had them lately, and a link knows whose it has. When too many wait, it refuses
// those before they run. An answer that still finds no room gives way to an error.

// The sixteenths of the budget that large answers may hold before more are refused,
// and before they are dropped. A hog leaves room for the others.
const (
	refuseAnswersAt, dropAnswersAt       = 10, 14
	refuseHogAnswersAt, dropHogAnswersAt = 6, 9
)

// The same for what waits for the link to one peer, in bytes. Soon beyond, the mesh turns every call away.
const refuseRepliesAt, dropRepliesAt = 32 << 20, 64 << 20

// crowdedAt is a backlog that very many clients can cause with one answer each.
const crowdedAt = 48 << 20

// markTime is how long a large answer is remembered.
const markTime = writeTimeout

// marks is a set of hashes that forgets. An entry is the upper half of a hash, and the second at which it ends.
type marks [4096]atomic.Uint64

func (m *marks) add(now time.Duration, hash uint64) {
	m[hash%uint64(len(m))].Store(hash>>32<<32 | uint64((now+markTime)/time.Second))
}

func (m *marks) has(now time.Duration, hash uint64) bool {
	entry := m[hash%uint64(len(m))].Load()
	return entry>>32 == hash>>32 && uint32(now/time.Second) < uint32(entry)
}

// pathOf is a hash of the function and the path. A part with a digit is taken for an id, and all ids are alike.
func (f *Function) pathOf(uri string) uint64 {
	var hash maphash.Hash
	hash.SetSeed(clientSeed)
	hash.WriteString(f.spec.Load().Name)
	path, _, _ := strings.Cut(uri, "?")
	for part := range strings.SplitSeq(path, "/") {
		if strings.ContainsAny(part, "0123456789") {
			part = "0"
		}
		hash.WriteString(part)
		hash.WriteByte('/')
	}
	return hash.Sum64()
}

func (b *Budget) answersOver(sixteenths int64) bool {
	return b.answers.Load() > b.limit.Load()/16*sixteenths
}

// expectsRoom reports whether there will probably be room for the answer to a request.
func (f *Function) expectsRoom(x *Exchange, uri string) bool {
	g, b := f.gateway, x.account.budget
	if !b.answersOver(refuseHogAnswersAt) {
		return true
	}
	b.shedStalledReaders()
	return !g.largePaths.has(g.now(), f.pathOf(uri)) || !b.answersOver(refuseAnswersAt) && !x.account.ofHog()
}

// holdAnswer reports whether there is room for an answer. If so, call releaseAnswer once it is sent, and use it no more.
func (f *Function) holdAnswer(x *Exchange, uri string, answer []byte) bool {
	if len(answer) <= smallRequest {
		return true
	}
	g, b := f.gateway, x.account.budget
	g.largePaths.add(g.now(), f.pathOf(uri))
	if b.answersOver(dropAnswersAt) || b.answersOver(dropHogAnswersAt) && x.account.ofHog() {
		b.discard(int64(cap(answer)))
		return false
	}
	b.answers.Add(int64(cap(answer)))
	return true
}

func (b *Budget) releaseAnswer(answer []byte) {
	if len(answer) > smallRequest {
		b.answers.Add(-int64(cap(answer)))
	}
	if !b.tight() { // the budget does not count what waits to be used again
		exchange.Recycle(answer)
	}
}

// shedStalledReaders ends the large answers that are no longer being read.
func (b *Budget) shedStalledReaders() {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if now.Before(b.readersAt) {
		return
	}
	b.readersAt = now.Add(readingCredit / 16)
	for a := range b.accounts {
		a.mu.Lock()
		reader := a.credit > 0 && a.blocked == unix.POLLOUT
		a.mu.Unlock()
		if reader {
			a.shedIfStalled(now)
		}
	}
}

// callerOf is a hash of a call's client and function.
func callerOf(call handOver) uint64 {
	return uint64(clientOf(call.request)) ^ maphash.String(clientSeed, call.function)
}

// CallerOf tells whose a request is that another node has handed over, so that a link can give its clients turns.
func CallerOf(payload []byte) uint64 {
	call, _ := parseHandOver(payload)
	return callerOf(call)
}

// fillsLink reports whether more than that many bytes wait to go to the peer, and a large answer of the caller's is among them.
// On a crowded link it is enough to have had one lately.
func (g *Gateway) fillsLink(caller uint64, peer string, bytes int) bool {
	backlog := g.peers.Backlog(peer)
	return backlog > bytes && (backlog > crowdedAt && g.largeCallers.has(g.now(), caller) || g.peers.Owes(peer, caller))
}
