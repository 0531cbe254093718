// Package reseed gives each clone of a server random numbers of its own.
//
// Nothing is done when a clone starts, so nothing races with its timers. Instead
// a library is preloaded into each of the server's processes. It makes OpenSSL
// draw from the kernel, and brings in an agent for Node.js, Python, Java, Ruby or Perl. An
// agent has generators look, before every draw, at a page marked MADV_WIPEONFORK.
// Snapshots leave such pages out, so in a new clone they read as zeros.
//
// The library also keeps the device numbers that stat shows from changing; see agents/devices.c.
// It renews the generators of the C library, SQLite and PHP itself, keeps CPU time from running
// backwards (agents/usage.c), and runs a Java program's callbacks for org.crac.
package reseed

import (
	"embed"
	"errors"
	"fmt"
	"os"
	"path"
	"runtime"
	"strings"
)

const (
	// Dir holds the agents, in a server's root folder. It must travel with the snapshot.
	Dir = "forktree"
	// Switch is the variable that leaves the agents out if it is "off".
	Switch = "FORKTREE_RESEED"

	// PreloadList names the libraries that glibc loads into every program.
	PreloadList = "etc/ld.so.preload"

	library = "/" + Dir + "/preload.so"
	// activeMark is mapped by every process whose language's agent is at work.
	activeMark = "/" + Dir + "/active"
)

// The folder built is made from the sources beside it, by `make generate-agents`.
//
//go:embed agents/*.cjs agents/*.rb agents/perl/*.pm agents/python/*.py agents/built/*.so agents/built/*.jar
var agents embed.FS

// Install puts the agents in the root folder of a server that has yet to start,
// and adds them to its environment.
func Install(root *os.Root, env map[string]string) error {
	files := map[string][]byte{activeMark: {'\n'}}
	sources := map[string]string{"preload.so": "built/preload-" + runtime.GOARCH + ".so", "java.jar": "built/java.jar"}
	const scripts = "node.cjs echo.cjs uploads.cjs heaps.cjs generators.cjs makers.cjs drivers.cjs ruby.rb peer.rb " +
		"perl/Forktree.pm python/sitecustomize.py python/forktree_answers.py python/forktree_imports.py " +
		"python/forktree_exits.py python/forktree_generators.py"
	for name := range strings.FieldsSeq(scripts) {
		sources[name] = name
	}
	for name, source := range sources {
		content, err := agents.ReadFile("agents/" + source)
		if err != nil {
			return fmt.Errorf("this build of forktree cannot renew a clone's random numbers: %w", err)
		}
		files["/"+Dir+"/"+name] = content
	}
	if env[Switch] != "off" {
		// The file survives a script that overwrites the variable, but musl does not read it.
		files["/"+PreloadList] = []byte(library + "\n")
		env["LD_PRELOAD"] = strings.TrimSpace(library + " " + env["LD_PRELOAD"])
	}
	for name, content := range files {
		if err := writeForAll(root, name[1:], content); err != nil {
			return err
		}
	}
	return nil
}

// writeForAll makes a file that anybody can read, whatever the node's umask.
func writeForAll(root *os.Root, name string, content []byte) error {
	err := errors.Join(root.MkdirAll(path.Dir(name), 0o755), root.WriteFile(name, content, 0o644), root.Chmod(name, 0o644))
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		err = errors.Join(err, root.Chmod(dir, 0o755))
	}
	return err
}
