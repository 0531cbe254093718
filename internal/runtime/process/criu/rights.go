package criu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	seccompimage "github.com/checkpoint-restore/go-criu/v8/crit/images/seccomp"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/runtime/process/jail"
	"github.com/forktree/forktree/internal/runtime/process/warden"
	"github.com/forktree/forktree/internal/sys/procfile"
	"github.com/forktree/forktree/internal/sys/seccomp"
)

// CRIU gives each thread its seccomp filters while it is still root, and cannot suspend them under
// the pager's. A filter that faked the calls that follow would leave the thread root. It could
// also divert CRIU's code, so it is not enough to look at the result.

type systemCall struct {
	name   string
	number uint32
}

// restorersCalls are those that CRIU makes in a thread after its last filter.
var restorersCalls = []systemCall{
	{"setresuid", unix.SYS_SETRESUID}, {"setresgid", unix.SYS_SETRESGID}, {"setfsuid", unix.SYS_SETFSUID}, {"setfsgid", unix.SYS_SETFSGID},
	{"setgroups", unix.SYS_SETGROUPS}, {"getgroups", unix.SYS_GETGROUPS}, {"capset", unix.SYS_CAPSET}, {"prctl", unix.SYS_PRCTL},
	{"getresuid", unix.SYS_GETRESUID}, {"getresgid", unix.SYS_GETRESGID},
	{"futex", unix.SYS_FUTEX}, {"close", unix.SYS_CLOSE}, {"munmap", unix.SYS_MUNMAP}, {"rt_sigreturn", unix.SYS_RT_SIGRETURN},
}

// checkFilters refuses a checkpoint with a filter of the server's own that may act on one of those.
func (s *splitter) checkFilters() error {
	image, err := s.decode("seccomp.img", &seccompimage.SeccompEntry{})
	if errors.Is(err, fs.ErrNotExist) {
		return nil // checkRights finds it if its threads should have one
	} else if err != nil {
		return err
	}
	for _, entry := range image.Entries {
		// A thread's chain begins with the warden's filter, and Prev leads to the one that was added next.
		filters := entry.Message.(*seccompimage.SeccompEntry).SeccompFilters
		added := map[int]bool{}
		for _, filter := range filters {
			if filter.Prev != nil {
				added[int(filter.GetPrev())] = true
			}
		}
		for i, filter := range filters {
			if !added[i] {
				continue
			}
			program := make([]bpf.RawInstruction, len(filter.Filter)/binary.Size(bpf.RawInstruction{}))
			if _, err := binary.Decode(filter.Filter, binary.NativeEndian, program); err != nil {
				return err
			}
			calls := restorersCalls
			if filter.Prev != nil { // the next is added under this one
				calls = append(slices.Clip(calls), systemCall{"seccomp", unix.SYS_SECCOMP})
			}
			for _, call := range calls {
				if !seccomp.AlwaysAllows(program, call.number) {
					return fmt.Errorf("the server has a seccomp filter of its own that does not always allow %s, which each clone needs to give up root; "+
						"allow that call, or install the filter in the after_clone hook", call.name)
				}
			}
		}
	}
	return nil
}

// checkRights looks at every thread of a clone that has not run yet.
func checkRights(cell *jail.Cell, account warden.Account, paged bool) error {
	set := fmt.Sprintf("%016x", account.Capabilities())
	ids := func(id uint32) string { return fmt.Sprint(id, id, id, id) }
	want := map[string]string{
		"Uid": ids(account.UID), "Gid": ids(account.GID),
		"Groups": strings.Trim(fmt.Sprint(slices.Sorted(slices.Values(account.Groups))), "[]"),
		"CapInh": set, "CapPrm": set, "CapEff": set, "CapAmb": set, "NoNewPrivs": "1", "Seccomp": "2",
	}
	checked := 0
	for _, pid := range cell.PIDs() {
		threads, err := checkThreads(cell.Path(fmt.Sprintf("/proc/%d/task", pid)), want, paged)
		if checked += threads; err != nil && !hasGone(err) {
			return err
		}
	}
	if checked == 0 {
		return errors.New("the clone's threads cannot be seen")
	}
	return nil
}

func checkThreads(folder string, want map[string]string, paged bool) (checked int, err error) {
	tasks, err := procfile.Anywhere.Open(folder)
	if err != nil {
		return 0, err
	}
	defer tasks.Close()
	threads, listErr := tasks.Names()
	for _, thread := range threads {
		status, err := tasks.Read(thread + "/status")
		if hasGone(err) {
			continue // one of CRIU's helpers
		}
		if err == nil {
			err = checkStatus(status, want, paged)
		}
		if err != nil {
			return checked, fmt.Errorf("thread %s of the clone: %w", thread, err)
		}
		checked++
	}
	return checked, listErr
}

func hasGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) }

func checkStatus(status string, want map[string]string, paged bool) error {
	got := map[string]string{}
	for line := range strings.Lines(status) {
		name, value, _ := strings.Cut(line, ":")
		if _, wanted := want[name]; wanted || name == "State" || name == "Seccomp_filters" {
			got[name] = strings.Join(strings.Fields(value), " ")
		}
	}
	if strings.HasPrefix(got["State"], "Z") || strings.HasPrefix(got["State"], "X") {
		return nil // CRIU leaves zombies root's, and they never run
	}
	for _, name := range slices.Sorted(maps.Keys(want)) {
		if got[name] != want[name] {
			return fmt.Errorf("its %s is %q, and should be %q", name, got[name], want[name])
		}
	}
	if paged && got["Seccomp_filters"] == "1" {
		return errors.New("it has only the pager's seccomp filter")
	}
	return nil
}
