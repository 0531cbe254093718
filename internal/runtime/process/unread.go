package process

import (
	"bytes"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
)

// blanks are the bytes at which the most lenient of servers divide a request line.
const blanks = "\t\n\v\f\r\x1c\x1d\x1e\x1f \x85\xa0"

// spoiler follows a body that endsOpen, once it has been answered. No request line ends so.
const spoiler = " - - -"

// mayHideRequest reports whether a server that left some or all of a body unread could
// find a request in it. One names its version, or else is HTTP/0.9's: GET, one word, and a newline.
func mayHideRequest(body []byte) bool {
	if bytes.Contains(body, []byte("HTTP/")) {
		return true
	}
	if !bytes.Contains(body, []byte("GET")) {
		return false
	}
	for line := range bytes.Lines(body) {
		beforeTarget := trimEnd(trimEnd(trimEnd(line, true), false), true)
		if bytes.HasSuffix(line, []byte("\n")) && bytes.HasSuffix(beforeTarget, []byte("GET")) {
			return true
		}
	}
	return false
}

// endsOpen reports whether the connection's end, which ends a line too, could make a request of
// HTTP/0.9 out of a body that hides none. So the server must read the spoiler before that end.
func endsOpen(body []byte) bool { return bytes.Contains(body, []byte("GET")) && !mayHideRequest(body) }

// trimEnd drops the blanks at the end of text, or else what follows its last blank.
func trimEnd(text []byte, blank bool) []byte {
	for len(text) > 0 && (strings.IndexByte(blanks, text[len(text)-1]) >= 0) == blank {
		text = text[:len(text)-1]
	}
	return text
}

// rejections are the statuses with which servers refuse a request that they cannot parse.
var rejections = []int{http.StatusBadRequest, http.StatusRequestURITooLong, http.StatusRequestHeaderFieldsTooLarge}

// A framing is what an answer's header says of its end, and of its connection.
type framing struct {
	echoed     bool // it has the request's id
	promises   bool // and says that a receipt may follow
	foreign    bool // it has another id
	goesOn     bool // the connection can carry another request
	rejection  int  // the status, if it is among rejections and ends the connection
	unframed   bool // only the connection's end ends the body
	couldChunk bool // the server speaks HTTP/1.1
}

// noteEcho takes a value of echoHeader, and the request's id, which may be empty.
func (f *framing) noteEcho(value, id string) {
	returned, promises := strings.CutSuffix(value, promise)
	if id != "" && returned == id {
		f.echoed, f.promises = true, promises
	} else {
		f.foreign = true
	}
}

// readsOneRequest reports whether the server is known to take one request from a connection, with all of
// its body, and no more. That is so of PHP's own, which also never states a length. What a server
// has answered so far cannot show it, since its next handler may have other habits.
func (in *instance) readsOneRequest() bool { return in.workersAre(&in.isPHP, isPHPsOwnServer) }

// skipsBodies reports whether the server is Node.js's, Jetty, Tomcat or the JDK's, with no proxy before it. Those pass over what a handler
// leaves unread. If it were told that the connection ends, Jetty would not frame its answer, and Node.js would not read on after its own.
func (in *instance) skipsBodies() bool {
	return in.kept.serverEchoes() && in.workersAre(&in.skips, runs("java", "node"))
}

func runs(programs ...string) func(argv []string) bool {
	return func(argv []string) bool { return slices.Contains(programs, path.Base(argv[0])) }
}

// workersAre reports whether the command of each process that holds the port passes a test, and remembers that.
func (in *instance) workersAre(remembered *atomic.Pointer[bool], passes func(argv []string) bool) bool {
	if known := remembered.Load(); known != nil {
		return *known
	}
	holders, all := in.listeners().onPort, true
	for pid := range holders {
		argv := in.cell.CommandLine(pid)
		if len(argv) == 0 { // it has ended
			return false
		}
		all = all && (passes(argv) || passes([]string{in.cell.Program(pid)})) // a title overwrites the command
	}
	if len(holders) == 0 {
		return false
	}
	remembered.Store(&all)
	return all
}

var phpProgram = regexp.MustCompile(`^php[\d.]*$`)

// isPHPsOwnServer reports whether a command is `php -S`.
func isPHPsOwnServer(argv []string) bool {
	if len(argv) == 0 || !phpProgram.MatchString(path.Base(argv[0])) {
		return false
	}
	for i := 1; i < len(argv); i++ {
		switch arg := argv[i]; {
		case strings.HasPrefix(arg, "-S") || arg == "--server":
			return true
		case slices.Contains([]string{"-c", "-d", "-t", "-z", "--php-ini", "--define", "--docroot"}, arg):
			i++ // its value
		case arg == "--" || !strings.HasPrefix(arg, "-"):
			return false // the rest is a script's
		}
	}
	return false
}
