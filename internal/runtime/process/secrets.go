package process

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forktree/forktree/internal/manifest"
	"github.com/forktree/forktree/internal/runtime/output"
	"github.com/forktree/forktree/internal/runtime/process/criu"
)

const (
	// secretsDir is where container runtimes put secrets, and so where servers look.
	secretsDir = "run/secrets"
	// startSecretsPath has the values that the server starts with, for root alone.
	startSecretsPath = criu.Images + "/secrets.json"
)

// ErrNoSecret says that a secret was never set, or has been deleted.
var ErrNoSecret = errors.New("there is no secret")

// Secrets is a node's way to the cluster's secrets.
type Secrets interface {
	// Read returns a secret as it is now, or ErrNoSecret, or why it cannot be opened.
	Read(name string) ([]byte, error)
	// Changed returns a channel that is closed once Read may give something else. From then on it returns another.
	Changed() <-chan struct{}
}

type noSecrets struct{}

func (noSecrets) Read(string) ([]byte, error) { return nil, errors.New("this node has no secrets") }
func (noSecrets) Changed() <-chan struct{}    { return nil }

// startSecrets are the values that a server gets as it starts. The snapshot has them, so a wrong
// value that is set later fails a new revision, and not the replicas of this one.
type startSecrets struct {
	Files map[string][]byte // by the secret's name
	Env   map[string][]byte // by the variable's
}

// readSecrets returns all of a function's secrets by name, and what its server gets as it starts. It has the redactor hide them.
func (r *processRuntime) readSecrets(fn manifest.Function, redactor *output.Redactor) (
	all map[string][]byte, given startSecrets, err error) {
	all, given = map[string][]byte{}, startSecrets{Files: map[string][]byte{}, Env: map[string][]byte{}}
	for _, name := range fn.SecretsUsed() {
		if all[name], err = r.secrets.Read(name); err != nil {
			return nil, given, err
		}
		redactor.Hide(all[name])
	}
	for _, name := range fn.StartSecrets {
		given.Files[name] = all[name]
	}
	for variable, name := range fn.SecretEnv {
		if bytes.IndexByte(all[name], 0) >= 0 {
			return nil, given, fmt.Errorf("the secret %s holds a zero byte, so it cannot be the variable %s; "+
				"list it under start_secrets, which gives it as a file", name, variable)
		}
		given.Env[variable] = all[name]
	}
	return all, given, nil
}

func (w *warmup) readSecrets() (err error) {
	w.secrets, w.given, err = w.runtime.readSecrets(w.fn, &w.redactor)
	return err
}

// withoutReplaced returns a replica's variables, and the files that must be brought up to date for it. A value that
// a later revision has replaced may be revoked, so it gets today's in its place.
func (s startSecrets) withoutReplaced(from Secrets, fn manifest.Function, out *output.Writer) (_ startSecrets, files []string, err error) {
	if fn.Holds == nil {
		return s, nil, nil
	}
	for name := range fn.Holds.SetAt {
		if _, err := from.Read(name); errors.Is(err, ErrNoSecret) && fn.Holds.Needs(name) { // it may have been deleted because it leaked
			return s, nil, err
		}
	}
	s.Env = maps.Clone(s.Env)
	for variable, name := range fn.SecretEnv {
		if slices.Contains(fn.Holds.Replaced, name) {
			if s.Env[variable], err = from.Read(name); err != nil {
				return s, nil, err
			}
			out.Hide(s.Env[variable])
		}
	}
	return s, slices.DeleteFunc(slices.Clone(fn.Holds.Replaced), func(name string) bool { return s.Files[name] == nil }), nil
}

// save leaves the values where the snapshot's code will have them.
func (s startSecrets) save(root *os.Root) error { return writeJSON(root, startSecretsPath, s) }

// adviseOnSecrets adds to the error of a parent that may have looked for a secret too early.
func (w *warmup) adviseOnSecrets(err error) error {
	late := slices.DeleteFunc(slices.Clone(w.fn.Secrets), func(name string) bool { return w.given.Files[name] != nil })
	if len(late) == 0 {
		return err
	}
	return fmt.Errorf("%w\nOnly clones have %s in /%s. If start-up or the sample needs a secret, list it under start_secrets or secret_env", err, strings.Join(late, ", "), secretsDir)
}

// packSecrets leaves the parent's secrets where the snapshot's code will have them.
func (w *warmup) packSecrets(root *os.Root, checkpoint criu.Checkpoint) error {
	for _, name := range w.fn.Secrets {
		// CRIU opens a file again by its name, and would find another after a rotation.
		if path := "/" + secretsDir + "/" + name; slices.ContainsFunc(checkpoint.Files, func(open string) bool { return serversName(open) == path }) {
			return fmt.Errorf("the server keeps %s open, which a rotation replaces; close it before reporting ready, or list the secret under start_secrets alone", path)
		}
	}
	return w.given.save(root)
}

// secretFiles keeps the folder of secrets in one jail, which all its instances see.
type secretFiles struct {
	root  *os.Root
	given startSecrets

	mu      sync.Mutex        // guards the rest
	current map[string][]byte // the secrets that follow rotations; nil for one that has been deleted
	asOf    <-chan struct{}   // what Secrets.Changed gave before all were last brought up to date
	readers map[*output.Writer]bool
}

func newSecretFiles(root *os.Root, given startSecrets) (*secretFiles, error) {
	s := &secretFiles{root: root, given: given, current: map[string][]byte{}, readers: map[*output.Writer]bool{}}
	err := errors.Join(root.MkdirAll(secretsDir, 0o755), root.Chmod(secretsDir, 0o755))
	for name, value := range given.Files {
		err = errors.Join(err, s.write(name, value))
	}
	return s, err
}

// restoreSecretFiles is for a jail with a snapshot's code. An older snapshot has no secrets.
func restoreSecretFiles(root *os.Root) (*secretFiles, error) {
	var given startSecrets
	if err := ignoreMissing(readJSON(root, startSecretsPath, &given)); err != nil {
		return nil, err
	}
	return newSecretFiles(root, given)
}

// write replaces a file in one step, so that a reader gets the old value or the new.
func (s *secretFiles) write(name string, value []byte) error {
	const staging = "run/secret-staging"
	err := errors.Join(s.root.WriteFile(staging, value, 0o400), s.root.Chmod(staging, 0o444))
	if err != nil {
		return err
	}
	return s.root.Rename(staging, secretsDir+"/"+name)
}

// admit brings the named secrets up to date for an instance that is about to start.
// Until leave is called, its output is searched for every value that it could have read.
func (s *secretFiles) admit(from Secrets, names []string, out *output.Writer) (leave func(), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := errors.Join(s.putBack(names), s.update(from, names)); err != nil {
		return nil, fmt.Errorf("putting the secrets in place: %w", err)
	}
	for _, values := range []map[string][]byte{s.given.Files, s.given.Env, s.current} {
		for _, value := range values {
			out.Hide(value)
		}
	}
	s.readers[out] = true
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.readers, out)
	}, nil
}

// putBack needs the lock. It gives the snapshot's value to each of its files that no longer follows rotations.
func (s *secretFiles) putBack(following []string) error {
	for name, value := range s.given.Files {
		if _, followed := s.current[name]; followed && !slices.Contains(following, name) {
			if err := s.write(name, value); err != nil {
				return err
			}
			delete(s.current, name)
		}
	}
	return nil
}

// rotate brings up to date the secrets that any instance has asked for. It is cheap if nothing has changed.
func (s *secretFiles) rotate(from Secrets) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	changed := from.Changed()
	if changed == s.asOf {
		return nil
	}
	err := s.update(from, slices.Collect(maps.Keys(s.current)))
	if err == nil {
		s.asOf = changed
	}
	return err
}

// update needs the lock. A secret that has been deleted loses its file.
func (s *secretFiles) update(from Secrets, names []string) error {
	for _, name := range names {
		value, err := from.Read(name)
		if err != nil && !errors.Is(err, ErrNoSecret) {
			return err
		}
		if old, known := s.current[name]; known && bytes.Equal(old, value) {
			continue
		}
		if err != nil {
			err = s.root.RemoveAll(secretsDir + "/" + name)
		} else {
			for out := range s.readers {
				out.Hide(value)
			}
			err = s.write(name, value)
		}
		if err != nil {
			return err
		}
		s.current[name] = value
	}
	return nil
}

// followSecrets keeps a template's files current until lost is closed, or the runtime is.
func (r *processRuntime) followSecrets(files *secretFiles, lost <-chan struct{}) {
	for {
		changed := r.secrets.Changed()
		var retry <-chan time.Time
		if err := files.rotate(r.secrets); err != nil {
			r.log.Warn("a secret's file cannot be replaced, so the servers that have it take no requests", "err", err)
			retry = time.After(time.Second)
		}
		select {
		case <-retry:
		case <-changed:
		case <-lost:
			return
		case <-r.ctx.Done():
			return
		}
	}
}
