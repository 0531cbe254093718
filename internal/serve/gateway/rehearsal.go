package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/abi"
	"github.com/forktree/forktree/internal/runtime/calls"
)

// badPass keeps a rehearsal's request from ever running unmarked, as it keeps a buyer's from running marked.
var badPass = &problem{"bad_rehearsal_pass", http.StatusForbidden, false,
	"Only `forktree rehearse` may send " + abi.RehearsalHeader + ", and this pass is not for this function, has run out, or has ended with its token."}

// Passes let a client's requests to one function be marked as a rehearsal's, for a time. The control API issues them, so that
// no token ever comes to a gateway. The zero value accepts none.
type Passes struct {
	Key []byte // the same on all nodes
	Now func() time.Time
	// Valid reports whether the token that a pass names still works.
	Valid func(holder string) bool
}

// Issue returns a pass, which ends with its holder's token unless that is "". With samples, requests are also marked as the manifest's samples.
func (p Passes) Issue(function, holder string, samples bool, validFor time.Duration) string {
	return p.sign(function, holder, samples, p.Now().Add(validFor).Unix())
}

func (p Passes) sign(function, holder string, samples bool, expiry int64) string {
	mac := hmac.New(sha256.New, p.Key)
	claims := fmt.Sprintf("%d.%t.%s.", expiry, samples, holder)
	mac.Write([]byte(claims + function))
	return fmt.Sprintf("%s%x", claims, mac.Sum(nil))
}

func (p Passes) check(pass, function string) (samples, ok bool) {
	digits, rest, _ := strings.Cut(pass, ".")
	expiry, _ := strconv.ParseInt(digits, 10, 64) // what is no number fails the comparison
	flag, rest, _ := strings.Cut(rest, ".")
	holder, _, _ := strings.Cut(rest, ".")
	samples = flag == "true"
	return samples, len(p.Key) > 0 && hmac.Equal([]byte(pass), []byte(p.sign(function, holder, samples, expiry))) &&
		p.Now().Unix() <= expiry && (holder == "" || p.Valid(holder))
}

// admitRehearsal looks at a client's pass, if it shows one. Each request of a rehearsal counts as a buyer of its own.
func (f *Function) admitRehearsal(x *Exchange, from *sender, requestID string) *problem {
	pass := x.request.Header.Peek(abi.RehearsalHeader)
	if len(pass) == 0 || x.from != nil {
		return nil
	}
	from.sample, from.rehearsal = f.gateway.options.Passes.check(string(pass), f.spec.Load().Name)
	if !from.rehearsal {
		return badPass
	}
	from.key = []byte(requestID)
	x.account.assign(nil)
	return nil
}

func (s sender) addMarks(request *abi.Builder) {
	if s.rehearsal {
		calls.Rehearsal.AddTo(request)
	}
	if s.sample {
		request.AddField([]byte(abi.SampleHeader), []byte("1"))
	}
}

// Leaves returns the certificates that the gateway may show, in DER. The receiver may be nil.
func (c *Certificates) Leaves() (leaves [][]byte) {
	if c != nil {
		for _, pair := range c.pairs() {
			leaves = append(leaves, pair.Certificate[0])
		}
	}
	return leaves
}
