package egress

import (
	"regexp"
	"strconv"
	"strings"
)

// maxCommands is how many may await their replies before a connection is no longer followed.
const maxCommands = 4096

var (
	redisCommand = regexp.MustCompile(`^\*\d+\r\n\$`)
	// These errors say nothing of the data that was asked for.
	redisFailure = regexp.MustCompile(`^-(MASTERDOWN|LOADING|NOAUTH|WRONGPASS|NOPERM|DENIED|BUSY|CLUSTERDOWN|TRYAGAIN|READONLY|OOM|MISCONF|NOREPLICAS|ERR max number of clients)\b`)
	// After these, replies no longer pair with commands.
	redisUnpaired = regexp.MustCompile(`^([PS]?SUBSCRIBE|MONITOR|CLIENT REPLY)\b`)
)

// A redisStream splits one direction into values.
type redisStream struct {
	framer
	missing int64  // parts of the present value
	start   []byte // of that value
}

func (r *redisStream) read(data []byte, each func(start string)) {
	for len(data) > 0 {
		taken, line, whole := r.next(data)
		r.start, data = appendBounded(r.start, data[:taken]), data[taken:]
		if line != "" {
			r.missing = max(r.missing-1, 0)
			count, _ := strconv.ParseInt(line[1:], 10, 32)
			switch kind := line[:1]; {
			case count < 0:
			case strings.Contains("$=!", kind):
				r.skip = count + int64(len("\r\n"))
			case strings.Contains("*~>", kind):
				r.missing += count
			case kind == "%":
				r.missing += 2 * count
			}
		}
		if whole && r.skip == 0 && r.missing == 0 {
			each(string(r.start))
			r.start = r.start[:0]
		}
	}
}

// A redisDialogue pairs replies with commands.
type redisDialogue struct {
	commands, replies redisStream
	waiting           []string // each command's name and first argument
	unpaired          bool
}

func (r *redisDialogue) sent(data []byte) {
	r.commands.read(data, func(start string) {
		const name, argument = 2, 4 // lines, each after its length
		lines := append(strings.Split(strings.ToUpper(start), "\r\n"), make([]string, argument)...)
		subject := lines[name] + " " + lines[argument]
		if r.unpaired = r.unpaired || len(r.waiting) == maxCommands || redisUnpaired.MatchString(subject); !r.unpaired {
			r.waiting = append(r.waiting, subject)
		}
	})
}

func (r *redisDialogue) received(data []byte, report reporter) {
	r.replies.read(data, func(start string) {
		if len(r.waiting) == 0 || start[0] == '>' { // a push answers nothing
			return
		}
		subject, failure := r.waiting[0], ""
		r.waiting = r.waiting[1:]
		// Clients go on without a name, and some greet before they log in.
		optional := strings.HasPrefix(subject, "CLIENT ") || strings.HasPrefix(subject, "HELLO ") && strings.HasPrefix(start, "-NOAUTH")
		if found := redisFailure.FindStringSubmatch(start); found != nil && !optional {
			failure = "was answered with " + found[1]
		}
		report(subject, failure)
	})
}
