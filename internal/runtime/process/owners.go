package process

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/poll"
	"github.com/forktree/forktree/internal/runtime/preflight"
	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/reseed"
	"github.com/forktree/forktree/internal/runtime/process/reseed/uses"
)

// Each replica of a server has its own of an id that start-up makes, and all clones have one.
// No sample shows what buyers' requests do with it, so a server that keeps such an id and may
// call a host is refused, unless its source shows that the id reaches none.
// preflight.CheckOwners finds those of libraries, if the sample sends them.

// keptLimit is how long a trial clone may take to search its heap.
const keptLimit = time.Minute

// startUpIDs is for a parent that has just become ready.
func (w *warmup) startUpIDs(parent *instance) []reseed.ID {
	const mostAsked = 64
	ids := idsMadeOnce(parent)
	if len(ids) > 0 { // An id for each request is thus made twice in some process.
		for range min(len(parent.cell.PIDs())+1, mostAsked) {
			parent.readyStatus()
		}
	}
	return ids
}

func idsMadeOnce(in *instance) []reseed.ID {
	tmp, err := os.OpenRoot(in.cell.Path("/tmp"))
	if err != nil {
		return nil // the cell has ended
	}
	defer tmp.Close()
	return reseed.IDsMadeOnce(tmp)
}

// possibleOwners returns those of start-up's ids whose sites have made no other since. It
// also looks at later ones, if some process has had each sample twice.
func (w *warmup) possibleOwners(parent *instance, startUp []reseed.ID) []reseed.ID {
	repeated := w.answered > len(w.fn.WarmupSamples())*len(parent.cell.PIDs())
	program := sync.OnceValue(w.ownSource)
	return slices.DeleteFunc(idsMadeOnce(parent), func(id reseed.ID) bool {
		name, _ := id.Place()
		byRequest := !slices.Contains(startUp, id)
		return w.isExcused(name) || byRequest && !repeated || !id.MayBeAnOwner(program(), byRequest)
	})
}

func (w *warmup) ownSource() *uses.Program {
	var program uses.Program
	w.eachOwnFile(program.Add)
	return &program
}

func (w *warmup) eachOwnFile(use func(name string, size int64, contents io.Reader)) {
	if c := w.container; c != nil {
		c.index.Tree(c.contents, nil).EachFile(func(name string, contents *io.SectionReader) { use(name, contents.Size(), contents) })
		return
	}
	for files := tar.NewReader(bytes.NewReader(w.artifact)); ; {
		header, err := files.Next()
		if err != nil { // it has been unpacked, so that is its end
			return
		}
		use(path.Join("/", appPath, header.Name), header.Size, files)
	}
}

// judgeScriptOwners refuses what reseed.ScriptOwners finds in the scripts that a trial clone's processes run.
func (w *warmup) judgeScriptOwners(cell *jail.Cell) error {
	const mostBytes = 1 << 20
	scripts := map[string]bool{}
	for _, pid := range cell.PIDs() {
		folder := cell.Path(fmt.Sprint("/proc/", pid))
		arguments, _ := os.ReadFile(folder + "/cmdline") // it may just have ended
		if script := reseed.ScriptOf(strings.Split(string(arguments), "\x00")); script != "" {
			scripts[path.Join("/", script)] = true
		}
	}
	if len(scripts) == 0 || len(w.fn.AllowHosts) == 0 {
		return nil
	}
	var lines, names []string
	w.eachOwnFile(func(file string, _ int64, contents io.Reader) {
		for script := range scripts {
			if !strings.HasSuffix(path.Join("/", file), script) {
				continue
			}
			source, _ := io.ReadAll(io.LimitReader(contents, mostBytes)) // what cannot be read has no owner
			for _, name := range slices.DeleteFunc(reseed.ScriptOwners(string(source)), w.isExcused) {
				lines, names = append(lines, fmt.Sprintf("the server makes an id as it starts (%s, in %s), and every clone has the same.", name, file)), append(names, name)
			}
		}
	})
	return w.refuseOwners(lines, names)
}

// goOwners returns what the variables of reseed.GoOwners hold, by their names. It leaves out those that are excused.
func (w *warmup) goOwners(cell *jail.Cell) map[string]string {
	values := map[string]string{}
	if len(w.fn.AllowHosts) == 0 {
		return values
	}
	known := map[string][]reseed.GoVariable{}
	for _, inner := range cell.PIDs() {
		link := cell.Path(fmt.Sprint("/proc/", inner, "/exe"))
		program, _ := os.Readlink(link) // it may just have ended
		if _, read := known[program]; !read {
			known[program] = reseed.GoOwners(link)
		}
		for _, variable := range known[program] {
			if pid, err := cell.OuterPID(inner); err == nil && !w.isExcused(variable.Name) {
				values[variable.Name] += variable.Read(pid)
			}
		}
	}
	return values
}

// judgeGoOwners refuses a value that the parent and its trial clone have, and a second start has another of.
func (w *warmup) judgeGoOwners(clone *instance, sent []*transcript, second func() (replica, error)) error {
	if len(w.goValues) == 0 {
		return nil
	}
	var lines, names []string
	clones := w.goOwners(clone.cell)
	for _, name := range slices.Sorted(maps.Keys(w.goValues)) {
		if value := w.goValues[name]; value == "" || clones[name] != value || w.cameWith(value) || w.isExcusedAsSent(value, sent) {
			continue
		} else if r, err := second(); err != nil {
			return err
		} else if other := r.goValues[name]; other != "" && other != value {
			lines, names = append(lines, fmt.Sprintf("the server makes an id as it starts (%s), and every clone has the same.", name)), append(names, name)
		}
	}
	return w.refuseOwners(lines, names)
}

func (w *warmup) isExcused(name string) bool {
	return slices.ContainsFunc(w.fn.RepeatingIDs, func(listed string) bool { return strings.EqualFold(listed, name) })
}

// judgeOwners takes a trial clone that has had its hook and is of no further use, and what others have sent.
func (w *warmup) judgeOwners(ctx context.Context, clone *instance, sent []*transcript) error {
	// A supervisor gets no hook, and so keeps an id that its workers have replaced.
	pids := clone.cell.PIDs()
	hooked := w.fn.AfterClone != ""
	ids := slices.DeleteFunc(slices.Clone(w.owners), func(id reseed.ID) bool {
		supervises := slices.ContainsFunc(pids, func(pid int) bool { return clone.cell.Process(pid).Parent == id.PID })
		return !slices.Contains(pids, id.PID) || hooked && (supervises || id.HostName)
	})
	if len(ids) == 0 {
		return nil
	}
	tmp, err := os.OpenRoot(clone.cell.Path("/tmp"))
	if err != nil {
		return err
	}
	defer tmp.Close()
	ctx, cancel := context.WithTimeout(ctx, keptLimit)
	defer cancel()
	var lines, names []string
	asked := map[int]bool{}
	for _, id := range ids {
		name, where := id.Place()
		if slices.Contains(names, name) {
			continue
		}
		verdict := "every clone has the same"
		if !id.HostName {
			if !asked[id.PID] {
				asked[id.PID] = true
				clone.cell.Signal(clone.cell.Process(id.PID), reseed.AskKept)
			}
			start, answered := id.Kept(tmp)
			for !answered && clone.cell.Err() == nil && poll.Sleep(ctx, readyPeriod) {
				start, answered = id.Kept(tmp)
			}
			if !answered && hooked {
				w.warn(fmt.Sprintf("a trial clone could not search its heap for an id from start-up (%s, at %s); see that the after_clone hook replaces it", name, where))
				continue
			} else if !answered {
				verdict = "a trial clone could not search its heap for it, so every clone may have the same"
			} else if start == "" || w.isLoginToken(start) || w.isExcusedAsSent(start, sent) {
				continue
			}
		}
		lines, names = append(lines, fmt.Sprintf("the server makes an id as it starts (%s, at %s), and %s.", name, where, verdict)), append(names, name)
	}
	return w.refuseOwners(lines, names)
}

func (w *warmup) refuseOwners(lines, names []string) error {
	if len(names) == 0 {
		return nil
	}
	return errors.New(strings.Join(append(lines,
		"If a request takes a lock or a lease under it, every clone holds that at once. Draw a random one for each use, or replace it in the after_clone hook.",
		preflight.Excuse("If clones may share the value", "repeating_ids", w.fn.RepeatingIDs, names...)), "\n"))
}

// isLoginToken reports whether the parent has sent an id as one. Clones may well share that, and preflight.CheckLogout sees to its end.
func (w *warmup) isLoginToken(start string) bool {
	header := regexp.MustCompile(`(?i)\nauthorization: \w+ ` + regexp.QuoteMeta(strings.ToValidUTF8(start, "")))
	return slices.ContainsFunc(slices.Concat(w.sent.all(), w.lastSent.all()), func(c preflight.Call) bool { return header.Match(c.Bytes) })
}

// isExcusedAsSent reports whether the sample sends an id, which has then been excused by the name under which it went.
func (w *warmup) isExcusedAsSent(start string, sent []*transcript) bool {
	return len(w.fn.RepeatingIDs) > 0 && len(sent) > 0 &&
		slices.ContainsFunc(sent[0].all(), func(c preflight.Call) bool { return bytes.Contains(c.Bytes, []byte(start)) })
}
