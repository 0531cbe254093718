package warden

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/forktree/forktree/internal/sys/seccomp"
)

// launcherName is the argv[0] of the process that becomes the server. Some settings
// survive exec but not fork, so the warden cannot make them on the server's behalf.
const launcherName = "forktree-launcher"

// launcherFD is a socket that brings the launcher its order. It takes back an error, or
// closes at a successful exec.
const launcherFD = AnchorFD + 1

func init() {
	if len(os.Args) == 1 && os.Args[0] == launcherName && os.Getppid() == 1 {
		runtime.LockOSThread() // the filter is the thread's
		warden := os.NewFile(launcherFD, "warden")
		syscall.CloseOnExec(launcherFD)
		var order Order
		err := json.NewDecoder(warden).Decode(&order)
		if err == nil {
			err = become(order)
		}
		fmt.Fprint(warden, err)
		os.Exit(1)
	}
}

// launch starts the server with the given descriptors, of which the last is AnchorFD.
func launch(order Order, files []uintptr) (int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	launcher := os.NewFile(uintptr(pair[0]), launcherName)
	defer launcher.Close()
	attr := &syscall.SysProcAttr{Setsid: true} // CRIU wants a session that lies wholly inside what it saves
	hideFromNamesakes(order, attr)
	pid, err := firstPID(order)
	if err == nil {
		err = os.WriteFile("/proc/sys/kernel/ns_last_pid", fmt.Append(nil, pid-1), 0)
	}
	if err == nil {
		pid, err = syscall.ForkExec("/proc/self/exe", []string{launcherName}, &syscall.ProcAttr{
			Env: []string{"GOMAXPROCS=1"}, Files: append(files, uintptr(pair[1])), Sys: attr,
		})
	}
	if unix.Close(pair[1]); err != nil {
		return 0, err
	}
	text, _ := json.Marshal(order) // it came as JSON
	_, err = launcher.Write(text)
	if complaint, _ := io.ReadAll(launcher); len(complaint) > 0 {
		err = errors.New(string(complaint))
	}
	return pid, err
}

// become returns only if the server cannot be started.
func become(order Order) error {
	if order.Account.UID == 0 {
		return errors.New("a server may not run as root")
	}
	var rules []seccomp.Rule
	if order.Replica != nil {
		syscall.CloseOnExec(AnchorFD)
	} else {
		// In a container the first process adopts daemons, and CRIU saves only its descendants.
		if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
			return err
		}
		rules = cloningRefusals()
	}
	inImage := hasImage()
	if inImage {
		if IsFunctionUser(order.Account.UID) {
			rules = append(rules, standInRules(order.Account)...)
		}
		if err := errors.Join(unix.Chroot(ImageRoot), unix.Chdir("/")); err != nil {
			return err
		}
	}
	account := order.Account
	var groups []int
	for _, group := range account.Groups {
		groups = append(groups, int(group))
	}
	badged := order.Replica == nil && account.Capabilities() != 0
	if badged {
		if err := unix.Prctl(unix.PR_SET_SECUREBITS, BadgeBits, 0, 0, 0); err != nil {
			return err
		}
	}
	err := errors.Join(syscall.Setgroups(groups), syscall.Setgid(int(account.GID)), syscall.Setuid(int(account.UID)))
	if err == nil && badged {
		err = keepBadge()
	}
	if err = errors.Join(err, installFilter(rules)); err != nil {
		return err
	}
	// As root this could leave an image, by way of /proc.
	if err := os.Chdir(cmp.Or(order.Dir, App)); err != nil {
		return err
	}
	program, err := findProgram(order, inImage)
	if err != nil {
		return err
	}
	return fmt.Errorf("starting %s: %w", program, syscall.Exec(program, order.Argv, order.Env))
}

func findProgram(order Order, inImage bool) (string, error) {
	for _, pair := range order.Env {
		if path, ok := strings.CutPrefix(pair, "PATH="); ok {
			os.Setenv("PATH", path)
		}
	}
	program, err := exec.LookPath(order.Argv[0])
	if err != nil && inImage {
		return "", fmt.Errorf("%w; correct the image's Entrypoint and Cmd, or the manifest's command", err)
	}
	if err != nil {
		return "", fmt.Errorf("%w; a function sees only its own folder and the node's /usr and /opt, so install it there on every node, or correct the manifest's command", err)
	}
	return program, nil
}
