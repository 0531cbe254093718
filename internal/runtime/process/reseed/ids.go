package reseed

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/reseed/uses"
)

// An id that a server makes once, as it starts, cannot be renewed: it is an ordinary string
// by then. But the agents of Node.js, Python, Java and Ruby see it made. In a parent they note each
// site, which is a stack of the program's own code or begins in a library for locks, the first two times
// that it makes an id. In a trial clone they say, on a signal, which of those ids the program can still reach.

const (
	// WatchIDs is the note that has a parent's agents do so.
	WatchIDs = "ids"
	// AskKept is the signal. Only a process that has noted an id may be sent it.
	AskKept = unix.SIGSTKFLT

	// These are in the server's /tmp. A line of the first has a process, a kind and a site. A line of
	// the second, which is a process's answer, has the start of an id and a site. The last says "end".
	idsFile, keptFile = ".forktree-ids", ".forktree-kept-"
)

// An ID is one that a site has made once in a process.
type ID struct {
	PID      int
	HostName bool   // it was read, or taken from nanoid's stock, so no search can find it
	Site     string // for each frame a file and line, and the source before the call; tabs part them
}

// IDsMadeOnce leaves out each site that has made several in any process, as that of a request's id has.
func IDsMadeOnce(tmp *os.Root) (ids []ID) {
	const most = 4096
	repeats := map[string]bool{}
	for line := range strings.Lines(readNotes(tmp, idsFile)) {
		if fields := strings.SplitN(strings.TrimSpace(line), "\t", 3); len(fields) == 3 && len(ids) < most {
			pid, _ := strconv.Atoi(fields[0])
			id := ID{pid, fields[1] == "host", fields[2]}
			repeats[id.Site] = repeats[id.Site] || slices.Contains(ids, id)
			ids = append(ids, id)
		}
	}
	return slices.DeleteFunc(ids, func(id ID) bool { return repeats[id.Site] })
}

// ForgetIDs removes the agents' notes.
func ForgetIDs(tmp *os.Root) { _ = tmp.Remove(idsFile) } // there may be none

// Kept returns the first characters of the id, or "" if its process no longer holds it.
func (id ID) Kept(tmp *os.Root) (start string, answered bool) {
	answer := readNotes(tmp, fmt.Sprint(keptFile, id.PID))
	for line := range strings.Lines(answer) {
		if text, site, _ := strings.Cut(strings.TrimSpace(line), "\t"); site == id.Site {
			start = text
		}
	}
	return start, strings.HasSuffix("\n"+answer, "\nend\n")
}

var (
	frameParts = regexp.MustCompile(`^(.*?):(\d+)(?: (.*))?$`)
	// assignment matches the name that a value is given, in Python with a type between.
	assignment = regexp.MustCompile(`(\w+)(?:["']]?)?\s*(?::\s*[\w.\[\]]+\s*=|\|\|=|\?\?=|[:=])(?:[^=>:]|$)`)
	// definition matches a line that only says how ids are made.
	definition = regexp.MustCompile(`=>|\b(lambda|def|function|return)\b`)

	ownerUse  = regexp.MustCompile(`(?i)owner|(^|[^e])(holder|lease)|(^|[^bc])lock|\bnx\b`)
	ownerName = regexp.MustCompile(ownerUse.String() + `|worker|consumer`)
	// Clones do well to share a secret. A label names a release, a start, or one call or file.
	secretName = regexp.MustCompile(`(?i)secret|key|salt|pepper|passw|[cx]srf|jwt|hmac|signing|cookie|dummy`)
	labelName  = regexp.MustCompile(`(?i)nonce|etag|version|build|release|deploy|bust|asset|boundary|boot|trace|request|correlation|te?mp`)
)

// A frame is a line of the program's own on the way to an id.
type frame struct {
	file, line, source string
	name               string // that the line gives a value, if it does
}

// frames returns at least one, and the innermost first.
func (id ID) frames() (frames []frame) {
	for text := range strings.SplitSeq(id.Site, "\t") {
		var f frame
		if parts := frameParts.FindStringSubmatch(text); parts != nil {
			f = frame{file: parts[1], line: parts[2], source: parts[3]}
		}
		if names := assignment.FindAllStringSubmatch(f.source, -1); names != nil && !definition.MatchString(f.source) {
			f.name = names[len(names)-1][1]
		}
		frames = append(frames, f)
	}
	return frames
}

// Place returns the name that the program gives the id, or else that of its file or class, and where that is.
func (id ID) Place() (name, where string) {
	frames := id.frames()
	f := frames[max(slices.IndexFunc(frames, func(f frame) bool { return f.name != "" }), 0)]
	return cmp.Or(f.name, path.Base(f.file)), f.file + ":" + f.line
}

// MayBeAnOwner reports false for an id that the program's source shows to reach no host. Of another, only
// names can say. One that a request has made must also look meant for later ones, and be called an owner.
func (id ID) MayBeAnOwner(program *uses.Program, byRequest bool) bool {
	frames := id.frames()
	var stack []uses.Line
	names := cmp.Or(frames[0].name, frames[0].source)
	for _, f := range frames {
		number, _ := strconv.Atoi(f.line)
		stack, names = append(stack, uses.Line{File: f.file, Number: number}), names+" "+f.name
	}
	fate := program.Follow(stack)
	name, _ := id.Place()
	usedAsOwner := slices.ContainsFunc(fate.Exits, func(line string) bool { return strings.Contains(line, name) && ownerUse.MatchString(line) })
	switch {
	case fate.Stays, byRequest && !fate.Shared:
		return false
	case ownerName.MatchString(names):
		return true
	case id.HostName, secretName.MatchString(names): // the host's name is mostly read for logs
		return false
	}
	return usedAsOwner || !byRequest && !labelName.MatchString(names)
}
