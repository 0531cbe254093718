package preflight

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/outbound"
)

// The checks in this file compare clones with a second cold start. What differs between
// two replicas, and is the same in all clones, is state that only one of them should have.

var (
	// An owner's id is often followed by a thread's number, or a counter.
	embeddedID = regexp.MustCompile(`(?i)[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-z]{16,}`)
	// A driver counts its prepared statements, and a clone has counted further than a second start.
	statementName = regexp.MustCompile(`__asyncpg_(stmt|portal|cursor)_[0-9a-f]{1,8}__`)
	ownerName     = regexp.MustCompile(`(?i)owner|lock|lease|holder`)
)

// spelt returns the words of calls, without those that stand for binary data. Where these
// begin depends on all that a connection has carried.
func spelt(calls []Call) []word {
	var sent []byte
	for _, call := range calls {
		sent = append(sent, call.Bytes...)
	}
	return slices.DeleteFunc(exchange{calls: calls}.words(), func(w word) bool {
		const leastPiece = 40 // characters; a shorter one is taken for text, which saves the search
		return w.kind == sentBytes && len(w.text) > leastPiece && strings.Trim(w.text, "0123456789abcdef") == "" && !bytes.Contains(sent, []byte(w.text))
	})
}

// sentIDs counts the random-looking values in calls. A login's token is left out, since
// clones may well share one.
func sentIDs(fn manifest.Function, calls []Call) map[word]int {
	const leastLength = 16
	counts := map[word]int{}
	for _, w := range spelt(calls) {
		login := w.kind != sentBytes && (w.kind == "cookie" || credentialName.MatchString(w.name)) && !ownerName.MatchString(w.name)
		if login || statementName.MatchString(w.text) || tracingName.MatchString(w.name) || excused(fn, w.field) {
			continue
		}
		for _, text := range appendNew(embeddedID.FindAllString(w.text, -1), w.text) {
			if len(text) >= leastLength && randomBits([]string{text}) >= leastBits && !readsAsWords(text) {
				counts[word{w.field, text}]++
			}
		}
	}
	return counts
}

// CheckOwners refuses a snapshot whose clones all act under an id that each replica makes
// for itself, as the owner of a lock does. first and second are what two clones sent while they
// answered the sample, and replica gives the same for a second cold start.
func CheckOwners(fn manifest.Function, first, second []Call, replica func() ([]Call, error), constant func(string) bool) error {
	const mostCompared = 64 // each costs a search of the function's files
	const leastUses = 2     // a name that a connection is given once is no owner's
	a, b := sentIDs(fn, first), sentIDs(fn, second)
	var suspects []word
	for w, uses := range a {
		if min(uses, b[w]) >= leastUses {
			suspects = append(suspects, w)
		}
	}
	slices.SortFunc(suspects, func(v, w word) int { return strings.Compare(v.text, w.text) })
	suspects = slices.DeleteFunc(suspects[:min(len(suspects), mostCompared)], func(w word) bool { return constant(w.text) })
	if len(suspects) == 0 {
		return nil
	}
	calls, err := replica()
	if err != nil {
		return err
	}
	theirs := sentIDs(fn, calls)
	for _, w := range suspects {
		for other, uses := range theirs {
			if theirs[w] == 0 && other.field == w.field && uses >= leastUses && a[other] == 0 {
				return errors.New(strings.Join([]string{
					fmt.Sprintf("two trial clones sent the same id with every request, in %s, and a second start of the server sent another.", w.field),
					"Each replica would have its own, and all clones share one. If it names the owner of a lock or a lease, every clone holds that at once. " +
						"Make it anew for each use, or in the after_clone hook.",
					"If clones may share the value, put this line in " + manifest.FileName + ":",
					manifestLine("repeating_ids", fn.RepeatingIDs, []string{w.name}),
				}, "\n"))
			}
		}
	}
	return nil
}

// A place tells a word from its equals in the same field of a call.
type place struct {
	word
	ordinal int
}

// payload returns what calls carry, with the host of each word. Headers are left out.
func payload(calls []Call) map[place]string {
	places := map[place]string{}
	for _, call := range calls {
		counts := map[field]int{}
		for _, w := range spelt([]Call{call}) {
			if w.kind != "header" && w.kind != "cookie" {
				counts[w.field]++
				places[place{w, counts[w.field]}] = call.To
			}
		}
	}
	return places
}

// SharingValues returns those of calls that carry a number or an id which one of others does too.
func SharingValues(calls, others []Call) []Call {
	values := map[string]bool{}
	for p := range payload(others) {
		values[p.text] = strings.ContainsAny(p.text, "0123456789")
	}
	return slices.DeleteFunc(slices.Clone(calls), func(c Call) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(payload([]Call{c}))), func(p place) bool { return values[p.text] })
	})
}

// Lookups are the reads of a clone that had no request, and the answers that its parent got to calls with effects.
type Lookups struct{ Reads, Taken []Call }

var (
	timeOfDay    = regexp.MustCompile(`(?i)[\w-]*\d\d((:|%3A)\d\d){1,2}[\w.+-]*`)
	answerHeader = regexp.MustCompile(`(?s)^HTTP/1\.\d .*?\r\n\r\n`)
)

// ofTaken returns the numbers and ids in the reads that stand in those answers too, as a job's does.
// A reload's cursor comes from the clock or from a read, and a login's token may well be shared.
func (l Lookups) ofTaken(now time.Time) map[place]string {
	const mostCompared, unixDigits, eraDigits = 256, 10, 4 // the first digits of the time last for days
	var answers []byte
	for _, call := range l.Taken {
		answers = append(append(answers, answerHeader.ReplaceAll(call.Bytes, nil)...), 0)
	}
	var times []string
	for _, call := range l.Reads {
		for _, text := range timeOfDay.FindAllString(string(call.Bytes), mostCompared) {
			times = append(times, wordPattern.FindAllString(strings.ReplaceAll(strings.ToUpper(text), "%3A", ":"), -1)...)
		}
	}
	places, compared := payload(l.Reads), 0
	maps.DeleteFunc(places, func(p place, _ string) bool {
		isTime := slices.Contains(times, p.text) ||
			len(p.text) >= unixDigits && strings.Trim(p.text, "0123456789") == "" && strings.HasPrefix(p.text, fmt.Sprint(now.Unix())[:eraDigits])
		if isTime || !strings.ContainsAny(p.text, "0123456789") || p.kind != sentBytes && credentialName.MatchString(p.name) {
			return true
		}
		compared++
		// In PostgreSQL's protocol a capital letter may follow, which begins the next message.
		return compared > mostCompared || !regexp.MustCompile(`(^|[^0-9A-Za-z])`+regexp.QuoteMeta(p.text)+`[^0-9a-z]`).Match(answers)
	})
	return places
}

// CheckLeftovers refuses a snapshot whose clones would each finish a job that the parent had
// taken, or report what it had counted. first are the calls with effects of a clone that had
// no request. again gives those of a further one, and replica those of a clone of a second cold
// start that had no warm-up. That runs between the two, so what follows the time cannot differ in it alone.
func CheckLeftovers(fn manifest.Function, first []Call, lookups Lookups, replica func() ([]Call, error), again func() []Call) error {
	suspects := payload(first)
	maps.Copy(suspects, lookups.ofTaken(time.Now()))
	maps.DeleteFunc(suspects, func(_ place, host string) bool { return outbound.Lists(fn.RepeatingJobs, host) })
	if len(suspects) == 0 {
		return nil
	}
	calls, err := replica()
	if err != nil {
		return err
	}
	theirs := map[word]bool{}
	for p := range payload(calls) {
		theirs[p.word] = true
	}
	var second map[place]string
	for p, host := range suspects {
		if theirs[p.word] {
			continue
		}
		if second == nil {
			second = payload(again())
		}
		if second[p] != "" {
			return errors.New(strings.Join([]string{
				fmt.Sprintf("with no request open, two trial clones sent %s the same, and a second start of the server did not. The calls were held back.", host),
				"That is left over from the parent, such as a job that it had taken or what it counted while it warmed up, and every clone would send it again. " +
					"Start workers in the after_clone hook, or once the file $FORKTREE_WARMUP is gone. Count no request that has the header Forktree-Sample, or flush in the before_checkpoint hook.",
				RepeatingJobsAdvice(fn, host),
			}, "\n"))
		}
	}
	return nil
}

// RepeatingJobsAdvice ends a refusal that repeating_jobs can lift for a host.
func RepeatingJobsAdvice(fn manifest.Function, host string) string {
	return Excuse("If every clone may do that again", "repeating_jobs", fn.RepeatingJobs, host)
}

// Excuse words the line of the manifest that lifts a refusal, given the key's present values.
func Excuse(condition, key string, present []string, further ...string) string {
	return condition + ", put this line in " + manifest.FileName + ":\n" + manifestLine(key, present, further)
}
